# Bug 530: two owners' runs of one name shared a payer's holds and keys

**Found by** an independent tester (a model).

**How it showed.** A bureau paid two firms from one wallet, each under `2027-01`. The second took over the first's hold and released its money. A row that both had was reported as paid earlier, and never paid.

**Cause.** Keys came from the run's name alone, and are unique only within the payer's wallet.

**Fix.** The key of the first hold can be used only once, so it decides which run has the name in that wallet. Any other derives its keys from `NAME.ofOWNER`. Each hold says whose it is, so a run also finds its own among those that fc1cbfc0 has mixed. A row whose key was paid from another owner's hold is a conflict.

The shared keys had also kept a forgotten `--owner` from paying twice. So a new run still asks for `--again` if the run that has the name has paid one of its rows, or if one of the two has no owner.

| Option not taken | Why |
|---|---|
| Always put the owner in the keys | It changes every documented ID, and the two releases would not see each other's holds during an upgrade |
| Number the stems, so that each run sees all the others | A bureau's thousandth firm would make a thousand lookups in a row |

**Tests.** `payroll/owners.rs`.

**Cost.** One more lookup for each hold that has paid a row. A like row that fc1cbfc0 has already recorded for both runs still counts as paid for both, because that cannot be told from a forgotten `--owner`.
