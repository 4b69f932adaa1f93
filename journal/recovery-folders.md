# Recovery in folders of its own

## The problem

Sixteen of the fields of `Consensus` belonged to recovery, and every file of the crate could reach them. A reader could not tell Raft from what we had added to it.
The role was three options, of which some combinations meant nothing.

## What was done

| crate | the folder | what the rest sees |
|---|---|---|
| `consensus` | `consensus/recovery/` has those fields, privately | `screen` for each message, `advance_recovery` in each poll, and about twenty small questions and hooks |
| `replica` | `recovery/` has the witnesses, split into their messages, one inquiry and the decisions | A poll, a handler of four messages, and two notes of evidence |

Seats, entries and positions moved to `entry.rs`, and the messages of an inquiry to a file of their own. That ended the circles of imports through `record.rs` and `witnesses.rs`.
A type and the files that extend it still name each other.

**The files in those folders still extend `Consensus` and `Replica`.** We considered parts that only return effects, as the [leader](leader-parts.md) has.
But taking a floor spends a vote, claims a seat and empties the outbox, in an order that several bugs were about. A list of effects would only have moved that order elsewhere.

**A candidate is not the paper's.** It goes on counting votes while it asks for pre-votes for the next term, so its variant has both tallies.

## The evidence

The simulator's digests of 760 seeds were the same before and after each of the two steps. They were 400 ordinary seeds, 150 of `--lost`, 60 of `--rollbacks` and 150 of `--forks`. We did not time either step.
