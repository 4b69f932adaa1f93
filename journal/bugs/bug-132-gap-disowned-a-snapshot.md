# Bug 132: a gap in the lineage made a sound replica set its own data aside

**How it showed.** By reading, and then in a test of five replicas. While a seat is away through some hundred elections, A leaves a gap in its lineage. A goes down, the seat returns, and the others trim their lineages.
The seat is then replaced, so nobody may trim again, and A returns and leads. B adopts A's lineage, whose gap covers B's own old snapshot. At its next start B would have called that snapshot foreign, and moved it, its archive and its log aside.
Every replica with a snapshot from that time would have done so at once. No release had this bug.

**Cause.** The fix of [bug 109](bug-109-foreign-snapshot.md) took a position that the lineage excludes for one of another history. Since the lineage has been bounded, it also excludes whatever lies in a gap.
That is right for a peer's commit, which must not be trusted unchecked. It is no evidence against a replica's own disk.

**Fix.** A gap does not disown a snapshot.

**Test.** `forks::a_gap_in_an_adopted_lineage_does_not_disown_a_replicas_own_snapshot` in `consensus`, which fails without the fix.

**Cost.** A foreign snapshot that falls in a gap is known only if the log has an entry in its place, or does not continue it.

**Since then** the bound has been undone because of [bug 141](bug-141-unheard-commit-in-a-gap.md), and this fix with it, for a lineage has no gaps any more. The test stays, and passes.
