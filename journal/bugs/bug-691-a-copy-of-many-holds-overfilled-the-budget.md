# Bug 691: a copy of many holds overfilled the memory budget

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `replace` gave 1.3 million holds to a new machine with `--memory 1GiB`, and said "Done.". Every shard then refused new wallets.

**Cause.** The receiver counted only wallets, both in the books that were arriving and in its neighbours'.

**Fix.** It counts holds and bounds as the budget does. It accepts whatever a server with its budget could have come to hold by itself, so a full server can still be replaced by its like.

**Tests.** `holds_count_against_the_budget_beyond_the_part_that_a_full_server_gives_them`, and `their_size_is_known_from_the_books_and_from_the_first_pages_whatever_they_hold`.

**Cost.** Holds end, so a copy that waits fetches a sixteenth of the pages again each minute.
