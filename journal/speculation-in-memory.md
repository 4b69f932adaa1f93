# Speculation lives in the leader's memory, not in the log

**The problem.** A destination shows money before its debit has committed, and lets it be spent
onward. If the source's leader dies, all of that must unwind, over any number of shards, and no unit
may be lost or made on the way. Where should "this depends on that" be kept?

**In the log.** Write conditional entries, and later their verdicts. A chain of onward spends then
replicates in parallel, and survives the failover of a shard in its middle. But the replicated state
holds a dependency graph that snapshots, checkpoints and restores must all understand; each
speculative transfer costs a second entry; and a shard cannot finish an entry while a third is down.
Above all, undoing becomes something that the books do, so a bug in it loses money.

**In the leader's memory.** The log holds only what never needs undoing. A debit that spends pending
value is *held*, and is proposed only behind the credits that fund it. A revert is forgetting, plus one
op that records the ID as reverted. A chain of n spends becomes final in n commits, one after the
other, and a leader's death takes its held debits with it even if their funding was sound.

**Chosen: memory.** The wall is a crate boundary: `ledger` does not depend on `speculation`, and checks
each op itself. The executable model of this design, run beforehand, held conservation and whole
reverts over 30,000 random runs, and broke within 30 when any one of its eight rules was removed.
Conditional credits were later built and measured: see [early-credit.md](early-credit.md).

**Decided while building it.**

- *One copy of the books, not two.* The model keeps a second copy that runs ahead of the log. That
  would double a leader's memory and its work. Instead a wallet with something under way has a
  *purse*, holding its balance once everything proposed has committed. A wallet at rest has none.
- *Lots are named by attempt, not by ID.* Naming them by ID would save a few bytes in each receipt.
  But a lost transfer can be sent again, funded this time by what its first attempt had funded. The
  new offer would then keep the old lot alive, and the two would back each other.
- *An inherited receipt is never called `debited`.* The plan was for a new leader to say "unknown"
  until the channel's first report. But that report can come from a deposed leader of the
  destination, and be older than one that our own predecessor heard and acted on. So a new leader
  says nothing of an inherited receipt until a report covers it. It needs no extra state, and
  when the destination is up it costs one commit's wait.
- *Resends and lookups pass a read barrier.* A deposed leader would otherwise answer `tentative` for a
  transfer that its successor has already reverted. Only a terminal status, and the first answer to a
  new transfer, go without one.
- *A shortfall waits a moment.* A payee who is told of a payment can spend it before the offer
  arrives, since the acknowledgment and the offer race. Rejecting that spend would be wrong in the
  user's eyes and final in the books, so a shortfall waits a quarter of `funds_wait_ms` first. The
  price is that a real overdraft takes about 60 ms to be refused. (A [roll call](roll-call.md) has since replaced that wait.)
- *The ticket's secret is in the books.* The first leader proposes it. No key has to be handed out
  or kept in step, and a backup carries it.
