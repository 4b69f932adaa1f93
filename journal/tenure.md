# A leader stops speculating before it can have a successor

**The problem.** An instant answer asks no other replica, so a leader that has been replaced goes on
giving them. For a new transfer that is the deal: it will be reverted. But the check from outside found
something worse. It paid at the safe tier through the new leader, heard `completed`, sent the same
transfer to the old leader as instant, and heard `tentative`. No money moved twice, but a terminal
status had gone backwards. It took a paused leader at first (7 tries in 11), and later only a partition.

The age cap does not help, since it counts from the first debit that the old leader proposes. Our own
checker missed it because it allows exactly this answer: we had reasoned that it could not be avoided.

| option | verdict |
|---|---|
| Document it | Cheap, but "a terminal status never changes" is what a retrying backend leans on |
| A barrier before each instant answer | That is the fast tier |
| Stop when no majority has been *heard* lately | A leader that wakes from a pause reads old answers, and believes them |
| **Stop when no majority has answered anything *sent* lately** | Chosen. Each follower's answer names what it answers, so this costs no packet |

**A wrong first guess.** We let that *tenure* run for one election timeout. But followers backed another
candidate after only three fifths of it, so a successor could exist sooner. Shortening the tenure to
150 ms would have downgraded payments on every hiccup. Instead followers now stay loyal for five sixths
of the timeout, the tenure is that same span, and the default timeout went from 250 to 300 ms.

**What it costs.** A paused leader's shard stalled for 265 ms on five machines before, and for 352 ms on
forty after. The aim is 500.

**Two ways round it, closed later.** Each let a test elect a successor with over 150 ms of tenure left.

- *A reset connection* ended a follower's loyalty, which is what makes the failover after a crash quick. But anything on
  the path can send a reset. A follower now dials again at once, and takes its leader for dead only if that is refused,
  which costs one round trip. Ten kills on a dev cluster at 2 ms stalled the shard for a median of 41 ms before and 39 after (at worst 54 and 82).
  A leader for its part stops counting on a follower whose connection is reset.
- *A handover that was given up* left its request on the way. A paused heir woke, stood, and was elected by followers who
  set loyalty aside for a handover, while the leader had gone back to speculating. Appends now carry the number of handovers
  given up, a ballot from an earlier one counts as ordinary, and the tenure resumes only once a majority has heard that number.

The simulator's oracle now has a rule for it. Seed 14,849 broke that: the tenure included its last instant, and ending a dev cluster's
hold on elections moves that instant to the present.

Seed 52,866 of the next hundred thousand broke it again. A leader's seat was given to an heir that died at once, and the followers took
the heir's refusal for the leader's death. A refusal now names its generation, and counts only against the process that was followed.

**What remained**, until [bug 59](bugs/bug-59-refusal-ended-the-lease.md). It rests on clocks, and on a refused dial meaning that the process has ended. A firewall that refuses the
followers' dials, and drops the leader's packets in silence, breaks that. Reads do not depend on it; they always pass a barrier.

The same check found that `caps.depth` did not count payments within one shard, where the order of the
log is the dependency and no lot is made. Proposed credits now carry their depth.
