# Narrow tokens, and which token did what

## The problem

A `transfer` token could empty any wallet for ever, and nothing recorded whose it was. A trial moved 5,000,000 out of the treasury that way. [The guide](../docs/tokens.md) says what was built.

## Where the token goes in the log

These options were compared on paper. Only the last was built.

| option | cost | verdict |
|---|---|---|
| A variant that wraps any op | 7 bytes for each op, a box or a larger op in memory, and every match on ops must look inside | No |
| A token for each entry | Nothing, but several applications would split every round into many entries | No |
| **An op that names the token whenever it changes** | Nothing with one token, and at worst 7 bytes and one op for a transfer | Chosen |

The books keep that token, so that a snapshot may fall anywhere, and each term clears it. Old logs have no such op, and so yield the events that they always did.
The trap is an op that is proposed later than its request: a dependent debit, and a freeze that waits for those. Each keeps its own token, and one test covers both.

An event has the 6 bytes of the token's ID and a tag, which is about 7% more disk for a transfer. A name would have cost 15 or more. A leader sends the names once with each page.
Six bytes are few enough to search for, so a leader refuses a new token whose ID is taken. Otherwise an `admin` could make a token whose payments were blamed on another.

A receipt does not carry the token, since plain receipts keep their bytes. So the payee's `credited` on another shard has none.

## Administrative acts are not events

The first design made each an event. That breaks readers of `d3b4137` either way, and they need not even use a new feature to meet it: creating a token would do.
If the stream shows the new type, a reader that takes everything but `term` for a transfer fails. If it hides it, a reader that checks for gaps in `number` fails. Our own judge of that release does both.

So acts are a list in the books, which is bounded at 10,000. An `admin` can push its earlier acts out of that list, and only the leader's log then has them.

## Limits are beside the grant

A grant's stored form is released, so limits are an op of their own. That op comes first, so a token never works without them, even if a leader fails between the two.

Transfers are served in blocks behind one check of the token. A block ends at the first transfer whose payer is out of range, which is then checked alone.
Gateways used to find the ends of a feed without naming the reader's wallet. They now name it, so that a tied token needs no request about a whole shard.
