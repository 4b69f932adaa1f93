# Bug 177: a replaced leader told a ticket `debited` after its successor had said `completed`

**How it showed.** By reading, and then in a story. An instant payment was lost with its leader, and was sent again as a safe one. The next leader's followers took that debit, but their answers were held up, and they elected a third leader, which completed the payment.
A client then showed the first ticket to the second leader. That one got its followers' late answers, and said `debited`. So a status went backwards. The debit was real, and no money was at risk.

**Cause.** A ticket waited for no barrier unless its ID was tentative or in the books, on the ground that any other answer would follow a commit. But a commit shows only that the leader still led when it proposed the entry, and the resend's debit had been proposed before the ticket came.
On a cluster with tokens the lease hid this, for as long as the clocks were right.

**Fix.** A ticket skips the barrier only if no payment has been accepted under its ID. Its answer is then terminal, and so cannot be stale.

**Test.** `a_replaced_leader_does_not_tell_a_ticket_less_than_its_successor_has`, in which the oracle finds the answer not linearizable without the fix.

**Cost.** A ticket that arrives while the debit of a fast or safe resend is being committed waits for a barrier too.

**A second reading**, with no new run, followed each state in which a ticket skips the barrier: an unknown ID, one that waits, one whose end has been proposed, a redemption, and a debit past the retention.
Each is told only a terminal status or a refusal, and so are the resends that the ticket interrupts.
