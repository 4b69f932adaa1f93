# Parts for the replica

**The problem.** Fifteen files had an `impl Replica`, and each could reach all of its fields. Eleven of those were about seats that change hands, and were written from four files.

**The decision.** Five files implement it: the poll, the term, applying, peers' messages and clients' calls. Its fields are private to those. `Succession`, `Doubling`, `Recovery`, `Versioning` and `Shipping` own their state, and 36 fields are left.

A part borrows a `Local` for one call. That has the books, the history and the cluster file to read, and consensus, the leader and the output to act through. No part can reach another. Where one needs the others' opinion, as a doubling does, the replica hands it a value (`Fitness`), and where one must stop the replica it returns that.

| other design | why not |
|---|---|
| One struct of the shared fields, lent whole, as the leader's `Commons` is | Every part could then write the books |
| Passing each borrow by itself | Testimony needs nine, through four levels of calls |
| A method that builds the `Local` | It would borrow the part too. So a macro names the fields |

Closing and freezing left `leader.rs` at the same time, for `admin/closing.rs` and `freezes.rs`.

**Behaviour.** The simulator's digests were equal before and after for 200 seeds: 60 plain, 30 each with `--reshard --assets`, `--upgrades`, `--lost` and `--forks`, and 20 with `--rollbacks`.

**What is still ugly.** `replica.rs` has many small setters for its host. Some tests set fields of `Succession` directly, which keeps those public within the crate.
