# Bug 50: two rules did not know of the client's own resends, and two seeds were untraced

**How it showed.** By reading, and in runs of the simulator with faults concentrated on moves and power cuts, at commit `22038bf`.

**The rules.** The history checker took one call for one sending, but the client library resends by itself. So it could call a true `superseded` a violation.
The exposure drill excused every silent downgrade if there had been any election, and none after a mere reconnection.
Now each outcome says whether the library resent, and the history records that. Only such a call is excused, and the drill's excuse for elections is gone.
A gateway does not say whether it resent, so a history that is taken over HTTP is judged as before.
Since the fix of [bug 274](bug-274-held-up-sending-completes.md) such a call gets no ticket, so the checker excuses it no longer. The drill still does.

**Seed 720007328** was the simulator's fault. An empty replica knew only one running peer, which had been replaced and knew no present holder either. It reported `missed_move`, as it should,
but the simulated operator gave the latest file only to a replica that knew no running peer at all. It now follows the files of replaced holders. With that change, on the old commit, it acts at 2.6 s and the seed passes.

**Seed 730013045** was [bug 4](bug-04-rejected-without-every-word.md). A new leader that had not yet met the other shard's leader counted that shard as absent, and rejected two payments
3 ms after they came, while the first relayed frames from that shard were arriving. The story `a_new_leader_that_has_met_no_other_looks_for_a_route_before_it_rejects_anything` covers it.

**Tests.** `only_a_callers_resend_can_supersede`, `an_instant_transfer_that_is_first_answered_as_committed_is_unannounced_unless_resent`
and `an_outcome_says_whether_an_earlier_sending_may_have_had_an_effect`. The change to the operator has no test of its own, since its seed needs that concentration of faults.

**Cost.** A history has a new optional field, `resent`.

**Second reading.** Each of the three tests fails when its rule is put back. The new excuse is for a call that was resent in doubt, and a mere redirect earns none.
