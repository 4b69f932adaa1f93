# A status that showed no leader for 4 s

## The problem

A check from outside, with eight shards on five shared servers, once reported that payments had waited for a dead shard. It takes a shard for dead while every status shows it without a leader.
Five statuses in a row showed shard 2 so, over eight seconds. The last was asked for 4.1 s after that shard's election. We blamed the machine, which was short of CPU, and did not look further.

## What the record shows

Times are seconds after 16:40, from the servers' logs and the recorded answers.

| asked, answered | why it showed no leader | right? |
|---|---|---|
| 58.50, 59.67 | The leader had been cut off, and its successor won at 59.12 | yes |
| 60.21, 60.39 | That successor's server had just been killed | yes |
| 61.20, 62.31 | Two servers did not answer, and two had just restarted | yes |
| 62.81, **66.97** | The replicas were asked at 63.02, and seat 3 won at 63.35 | right when taken, and 4 s old when it arrived |
| 67.47, 68.71 | Seat 3 "does not answer", although the seven other replicas of its server did | **no** |

Seat 3 led from 63.35 to 70.64 in one term, and over 700 payments from its wallets that were sent between 63 and 67 got a status. So the shard was not dead, and nothing waited for a dead shard.
Its payments were slow because every shard's were: a median of 1 to 3 s, with turns of up to 244 ms. The lack of CPU explains that, but it does not excuse the last two statuses.

- **A status waited behind payments.** The gateway asked on the stream that carries its payments, and a replica takes a stream's calls in order. That queue was 1 to 3 s long, and a replica gets 1 s.
  So the busiest leader was the one replica that seemed to be down, and the advice was to check its machine.
- **A survey waited for a sum that could not come.** The gateway had restarted, so it had no sum of the latest checkpoint. After the survey it asked shard 0 and then all others for their cuts, though seven had no leader.
  By reading, that is up to 2 s, after the second that the survey waited for a stopped server. The record cannot show how the 4 s divide between this and the recorder's own wait for a core.

## Options

| option | verdict |
|---|---|
| Name the leader that a majority of followers name | It would not have helped. Two followers had timed out on its long turns |
| Let a status overtake the queue in the server | A stream's token changes in order with its calls, so the status would be judged by another caller's token |
| Wait longer | Every status would be slow while a machine is off, and a queue can be longer still |
| **Give surveys their own connections, and sum only if every shard has a leader** | Chosen |

A gateway that has been asked for a status or for metrics now holds one more connection to each event loop that it also sends payments to.
`a_leader_with_a_queue_of_the_gateways_payments_is_not_shown_as_missing` fails without the first change. The second has no test of its own.
