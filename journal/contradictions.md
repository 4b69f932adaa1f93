# Where the documents contradicted each other

A reader (a model) listed every promise of `fc1cbfc0`, and found nineteen places in which two documents disagreed. Each was compared with the product of today. Where the product was wrong, the promise kept its words, and the case became [a known issue](../docs/known-issues.md).
Only X17 was tried on a running cluster. X10 and X15 were read in the code, and the rest were settled from the reference pages and the bugs' entries.

| | the disagreement | how it was settled |
|---|---|---|
| X1 | No balance is below zero, but debts are | P8's exact wording now speaks of the floor, as its short one did |
| X2 | A frozen wallet pays and holds nothing, but `force` pays and a hold can be lowered | Both are meant. F28 and the guide to freezes now name them |
| X3 | A disaster costs at most 5 s, or more | **The promise is missed** if the store lags, or a shard had lost its majority ([bug 501](bugs/bug-501-last-commits-without-a-majority.md)). Both are known issues |
| X4 | A resend is harmless, but after a failover it is a new attempt | It never pays twice, which the README now says. A lost payment is remembered once its ticket is shown |
| X5 | A cascade's revert names its cause, but some say only `leader_lost` | Those died with their own leader, which is their cause. Limits now says so |
| X6 | No later payment takes awaited money, but one may | **The product is wrong.** P8 is marked as missed, and the rest of [bug 339](bugs/bug-339-later-payment-takes-the-money.md) is an open bug. A refund that waits for the store was [fixed](bugs/bug-533-sweep-and-old-refund-were-overtaken.md) |
| X7 | Memory and escrow are bounded, but the budget is soft and a split can exceed `window` | The bounds are the settings, and not the budget. A split that is larger than the window goes alone. Limits and Settings say so |
| X8 | Wrong clocks break F30, or complete periods hold | Periods hold, but an event can fall into the wrong one. F30's result now says that |
| X9 | Revoked and expired tokens stay refused, but `--keep-tokens` revives them and streams outlast them | F12 names the flag, which is the operator's choice. **F34 is missed** under a slow clock, which is now a known issue |
| X10 | Moves never give a region a majority, but a zone may hold one | A cluster with homes refuses such a plan, and one without allows it. Limits now says which |
| X11 | A removal needs no new authority, but Java and older clusters do | The changelog was wrong, and names both |
| X12 | Shards double only on shared servers, or in both layouts | Both layouts. Limits was wrong |
| X13 | A doubling pauses for under a second, or without limit | The changelog now says "usually". The pause without limit is [open bug 498](bugs/bug-498-pause-without-shard-zero.md) |
| X14 | A restored cluster has its backup's version, or a least one | The pages already agreed: its backup's, or at least 19 |
| X15 | A group can refund several legs, but members may not name one payment | Different legs may. The guide to groups was wrong |
| X16 | Only an unknown or closed payee or another asset refunds, but a ceiling does too | P5's exact wording now has the ceiling |
| X17 | An instant payment to a dead shard gets the usual answer, or is downgraded | It is downgraded, as `allowance`. The API's page was wrong |
| X18 | Revoking `issue` and `transfer` stops money leaving, but `redeem` does not stop | The runbook already named all four scopes |
| X19 | A store is encrypted, but its history is not | Security now says both |
