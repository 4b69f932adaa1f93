# A key is required, and the header counts

## The problem

Two identical requests for 100, each with `Idempotency-Key: order-9`, left the payee with 200. The gateway did not
know the header, saw no `key` in the body, and made one up each time. The caller had done what every other
payments API asks for, and got no hint that it meant nothing here.

## The options

| option | why or why not |
|---|---|
| Read the header, and still make a key up if there is none | It fixes this caller. One who spells it `X-Idempotency-Key`, or whose proxy strips it, still pays twice |
| Derive a missing key from the body | Two real coffees at the same price would become one |
| **Require a key, in either place** | Chosen. Every mistake is then a 422 on the first try, long before any retry |

Two keys that differ are refused, since either choice would ignore one that the caller relies on. The IETF draft
puts the key in double quotes and most payment APIs do not. Both are accepted as the same key, which is unambiguous
because a key cannot contain a quote.

**A batch refuses the header.** Nothing remembers a batch as a whole: its payments are decided on different shards. Giving row 7
the key `header.7` would pay twice as soon as a caller resent only the rows that failed, and such a key is not the UUIDv7 that
a retention needs. Ignoring the header when every row has a key would repeat the original defect for a caller who makes row keys afresh.

## What a resend says of a downgrade

A client sends again by itself when a connection breaks, so its caller may see only the answer to the resend. If the first attempt had been downgraded, that answer
said `instant` and named no cap, unless the cap was `amount`, which the leader worked out again. That broke P9, and the check from outside saw it once.
The cause was that the books did not keep how a transfer had been accepted.

| option | verdict |
|---|---|
| **Log the cap with the decision** | Chosen, because it alone is exact. We first turned it down for changing the log, the archive and backups, which no release yet depends on |
| Remember it in the leader | Answers are mostly lost together with their leader. Not built |
| Answer every such resend as `fast`, with `resend` in place of a cap (`37dae1d`) | Built and removed. Every harmless retry then reported a downgrade that had not happened, and counted as late. That is far commoner than a lost downgrade, and it changed the public API |

A debit's op already had a byte that said whether it was instant, and an event has one for its kind. A downgrade is a further value of each, followed by the cap.
So a transfer that is not downgraded takes no more bytes, except for one in the op of a rejection. A separate event for the downgrade would have doubled the events just when a shard is overloaded.

A rejection records the cap too, since a downgraded payment can wait for funds and then be rejected. Only a resend that is instant and allows a downgrade is told the cap:
any other request was not moved to a slower tier. Working out `amount` again is gone. It also named a downgrade that never happened if an operator had lowered the cap meanwhile.

The oracle does not trust the record. It demands that a payment which commits without an attempt or a cap was asked for at a slower tier, and then that every answer agrees with the op.
The history checker cannot know what a lost answer said. It demands that two answers agree, and that a payment above the cap on amounts is told some cap.

## The same trap elsewhere

- `tollgate transfer`, `issue` and `redeem` made a key up without `--key`. They printed it after an unknown outcome, but a person
  who presses Ctrl-C and the up arrow, or a script that retries, never uses it. The flag is now required, and `tollgate new-key` prints one.
- The dashboard's form sent no key. It now shows one, and keeps it until there is an outcome.
- The Rust and Python clients always required a key, but their first examples called `new_key()` inside the call, which teaches the same mistake.

## What it taught

The danger was known. The documents said in bold that a retry without a key is a second payment, and unknown *fields* were
refused for that very reason. But a warning protects only those who read it, and nobody asked about unknown *headers*.
Every check was written from our own documents, so each sent the key where those said. The check from outside now
puts it in either place at random. A default that is unsafe when a caller makes an ordinary mistake should not exist.
