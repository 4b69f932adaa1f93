# Bug 51: the documents contradicted each other in thirteen places

**How it showed.** Whoever made [the list of promises](../../outside/promises/list.md#where-two-pages-disagree) from the documents found C1 to C13.

**Cause.** Each fact was told on several pages, and a change reached only some of them.

**Fix.** Nine were settled against the code in `8bafafc`: C4 to C7, and C9 to C13. The other four went with a bug.

| | |
|---|---|
| C1 | P11 now says that [the lineage's growth](bug-45-lineage-grows.md) misses it, and what bounds the books |
| C2 | The gaps, whether two or three, were closed with [bug 7](bug-07-two-histories.md) |
| C3 | Old copies of a majority wait for the operator since [bug 3](bug-03-old-copies.md) |
| C8 | A restore revokes every token since [bug 29](bug-29-restore-revives-token.md), and both pages name `--keep-tokens` |

**Test.** None, since no test can hold one page's prose against another's.

**Cost.** None.
