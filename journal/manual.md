# Making the documents a manual

## The problem

The 24 guides and reference pages for applications and operators had 37,700 words, by `wc -w`. They were long and hard to read at once.
Each fix had added its corner case beside the ordinary one, with the same weight, and earlier attempts to shorten them had removed words from sentences and kept every fact.
The rule that no payment is declined while a shard is down stood in full on three pages. `limits.md` still said that every backup is a full one.

## The options

| option | result |
|---|---|
| Shorten the sentences again | Not tried, since that had caused the problem |
| Merge the pages into a few long ones | Not done. The overlap was between paragraphs and not between topics, and tests, messages and the journal point at the pages by name |
| Keep a fact only if a user would act on it, and say it once | Chosen |

Fields are left to `/openapi.json`, options to `--help`, the meaning of each metric to `/metrics`, and the long remedies to `tollgate status`.
Those come from the code, so they cannot fall behind it as easily. Internal budgets and rare corners went to [fine-print](fine-print.md).

## The result

The pages have about 23,300 words. The aim was 17,000, and was missed.
The same treatment took `disks.md` and `known-issues.md` from 6,000 words to 3,600.
Examples and the bars of tables count as words, and the lists of routes, codes, settings, metrics and alerts are required by tests.
Going further would have meant dropping steps and limits that users need, or compressing the sentences again.
