# Bug 636: `bench` and `check` passed a lost fast payment

**Found by** an independent tester of the changes for speed (a model). The developer who fixed it (a model) found the native case by reading.

**How it showed.** A proxy answered one fast payment `debited`, and never passed it on. `bench --via http` and `check` both said "No violation", unless a read happened to touch one of its wallets. An answer with another `id` and `amount` than its request passed too.

**Cause.** The lookup's `not_found` was taken for a timeout, and every timeout was cleared up by a resend, which made the payment anew. Over the native protocol, the client library itself asks a later leader about a debited payment by sending it again. And nothing read the fields in which an answer repeats its request.

**Fix.**

- A payment that was acknowledged as committed is only ever looked up. For the native protocol, `bench` and the drills set the client's `Options::looks_up_debits`.
- It is a violation if that lookup finds nothing, finds another transfer, or finds it reverted or rejected. The load says so with or without a history. A tentative payment is still asked about by its ticket, and a key that is past the retention is still only `expired`.
- It is a violation if a gateway's answer names another ID, payer, payee, amount or leg than its request, or another wallet than a read. A field that the answer leaves out is not missed.

**Tests.** `a_debited_payment_is_looked_up_and_never_made_anew`, `a_gateways_answer_about_another_transfer_is_caught`, `the_balance_of_another_wallet_is_a_wrong_answer` and `a_resend_does_not_make_up_for_a_lost_debit_or_an_answer_about_another_transfer`.

**Cost.** Over HTTP/2, at 15,000/s on one thread of a crowded machine, a transfer took 31.5, 31.2 and 30.0 µs before, and in turns with those 32.6, 30.6 and 32.1 µs after. `bench` and the drills no longer exercise the library's resend of a debited payment.

**What remains.** A replay whose file repeats a row sends it again, as it is asked to. If that comes before the first row's lookup, it can still make a lost payment anew unseen.
