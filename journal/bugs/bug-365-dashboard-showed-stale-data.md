# Bug 365: the dashboard paid twice, and showed old data as current

**Found by** an independent tester of the clients (a model).

**How it showed.** A double click on Pay paid twice. The page said "healthy" for 9 s beside a stopped gateway, and for good after an error in drawing. It kept old balances, old refunds and another cluster's reverts. A wrong token changed no text. Smaller faults were raw errors, a page made too wide by a reference, a capture that came back and looked paid, and reverts of different assets added together.

**Cause.** The first answer renewed the key before the second click. Each part of the page changed only when an answer came, and an exception ended its loop. A payment that had ended was never read again.

**Fix.** A button rests for a second after a click. A timer marks the page as stale 3 s after the last status, and a lookup that takes 2 s gives way to a note. An exception is shown, and the loop goes on. A new cluster ID reloads the page, which spares each part its own reset. What has ended is read again every 5 s, at the cost of up to 1,000 events of each of its wallets. A refused token is given the reason. The smaller faults are fixed where they are drawn, and keys no longer need `crypto.randomUUID`, which plain HTTP lacks.

**Tests.** The eight tests from `test_a_double_click_pays_once` on, in `tests/test_dashboard.py`, which run in Chromium.

Another such tester found that a lookup took a history that it could not read for an empty one, and so hid a refund while a shard was down. It now says what may be missing, and why: `test_a_history_that_cannot_be_read_is_not_taken_for_an_empty_one`.
