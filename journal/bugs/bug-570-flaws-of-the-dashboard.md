# Bug 570: smaller flaws of the dashboard

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| Amounts broke in mid-number at 1,280 px, and a long reference squeezed the holds | Columns had fixed shares of the width | Cells wrap whole, and a reference has its own line |
| A wrong token during an outage hid the sign-in form, and blamed the servers | Only a leader can refuse a token | The form stays until the token has been accepted, and the advice names both causes |
| Pay could wait for ever | Only reads had a time limit | Pay has the same 15 s, and keeps its key |
| Bad input showed a parser's text | The page sent anything | The forms check numbers and keys, and the lookup says what it takes |
| A split's steps were out of order | They were sorted by step alone | They are shown leg by leg |

**Tests.** In `tests/test_dashboard.py`, in Chromium: `test_a_payment_that_is_never_answered_ends` and the four after it.

**Cost.** None.
