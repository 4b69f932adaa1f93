# Bug 539: the dashboard paid twice, revived refused payments, and showed old searches

**Found by** an independent tester (a model).

**How it showed.** An answer was lost, another tab paid, and the first tab was reloaded. It then had a new key, and paid again. A refused payment came back after a reload as one of unknown outcome, even after signing out, and pressing Pay made it. A lookup by reference never refreshed.

**Cause.** All tabs shared one slot for the unanswered payment. Any answer cleared it, and no refusal but a conflict did. A search was never repeated, because it can read a whole history.

**Fix.** Each unanswered payment is kept under its cluster and key, both in its own tab and for all tabs. A refusal with `effect: none` forgets it, unless an earlier sending is in doubt, and so does signing out. A search repeats every 5 s. A slow one rests for 20 times as long as it took, and says how old it is.

**Tests.** In `tests/test_dashboard.py`, in Chromium: `test_another_tabs_payment_does_not_make_a_tab_forget_its_own` and the three after it.

**Cost.** A search that stays on screen reads its history again, for at most a twentieth of the time.
