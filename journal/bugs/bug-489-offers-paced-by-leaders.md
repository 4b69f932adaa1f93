# Bug 489: with one leader on a loop, onward spends waited

**Found by** independent testers (models).

**How it showed.** With 15 shards on five servers of three loops, 91% of onward spends were on time at 20,000/s, and 99.96% were without pacing.

**Cause.** A leader's budget was `offer_frames_per_s` times the leaders on its loop. So the layout with the most time to spare had the least: 600 frames a second for 14 links, or one in 23 ms for each.

**Fix.** [Gathering](../gathered-offers.md) had gained on forty servers, and only delayed onward spends on ten. So where a leader pays at most 16 shared servers, its budget is the setting times its links. By default an offer then waits 1.7 ms at most if all links are busy, and the spend is itself a trip behind it. A saturated loop falls back to the plain setting, as before. The 16 lies between two measured sizes, and was not itself measured.

| what we considered | why not |
|---|---|
| No pacing unless saturated | Frames would have no bound but the turns, and forty servers would lose what gathering gained |
| Count the server's leaders, and not the loop's | Three times the budget still leaves 8 ms for a link |
| Raise the number of frames that share a packet | That also brought rounds closer together. The two are now apart in `Sharing` |

**Figures.** [The comparison](../late-at-any-rate.md) has the gain, the cost, and one load that got worse.

**What remains.** Many servers, and a process for each replica, keep the old budget and rely on the client's hurry.

**Tests.** A story in `promptness.rs`, and `each_link_has_a_budget_of_offers_among_few_servers_that_keep_up`.
