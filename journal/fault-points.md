# Planted bugs as fault points

The 65 planted bugs were patches. Each needed a release build of its own, and a rename or a move broke many at once.
One had also gone on applying after it had stopped planting anything.

| option | verdict |
|---|---|
| A cargo feature | Not built. Cargo unifies features, so a build of the workspace would put the bugs into `tollgate` |
| A macro under a `cfg` | Not built. Code under a `cfg` rots between hunts, and a function does the same job |
| `planted::bug("name")`, a function that is `cfg!(planted_bugs) && ...` | Chosen. Every build type-checks the buggy branch, and the optimiser removes it. `tollgate` refuses to compile with the flag |

The cost is about 70 conditions in the product's source that a reader must pass over.

At `adfe1972` one build caught all 65: 61 by seeds and 4 by stories. With `ORACLE_ONLY=1` that took under seven minutes on four cores, the build included.
The latest catches were `vote-before-catching-up` at seed 1545 and `newcomer-turned-away` at seed 1229.
`hunt --check` proved its use at once: the first conversion had left out `settle-before-refund`.

Two points differ a little from their patches. `offers-before-receipts` sends the offers early and again in their place.
`one-clock-reading-a-poll` freezes only the monotonic clock.
