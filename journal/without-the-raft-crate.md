# Removing the `raft` crate

**Problem.** The crate had had no release since 2023, brought two advisories that we had to exempt, and broke the build beside a current `protoc`. We [used little of it](consensus-library.md): the rule for a vote, log matching, the commit index and a follower's progress. It also worked against us. Each entry was converted to its type and back, and it tried to send after every commit, so our log pretended that its entries were unavailable.

## Options

| option | verdict |
|---|---|
| Vendor the crate without protobuf | Keeps thousands of lines that we switch off |
| Another library | None is free of I/O and fast, as the first comparison found |
| Write those rules, and improve them on the way | A difference in a trace could then be a gain or a bug |
| **Write those rules, with exactly the old behaviour** | Chosen, because then any difference is a bug |

`node.rs` now holds the term, the vote, the commit index and the log itself, and `progress.rs` a follower's place. Fifteen packages left the lock file. A refusal's hint is a binary search, where the crate walked back one entry at a time.

## How it was compared

The plan was to run both side by side inside one node. But the writer and the evicted entries are changed from outside it, so the shadow would have needed its own copy of most of the crate. [A patch](patches/consensus-trace.patch) instead hashes what each replica has done at every poll: all messages as bytes, its term, vote, leader, commit index and synced and last positions, and the counts of its writes and dropped entries. Each process's life gives one line, and the old and new builds' sorted lines are compared.

| input | lives | lines that differ |
|---|---|---|
| The crate's 272 tests, with over 50,000 mangled messages | 171,383 | 0 |
| 1,100 seeds of the simulator, of six kinds. Their digests are equal too | 53,106 | 0 |
| The crate's random tests from seed 1000, stopped after ten minutes | 1,064,466 | 0 that the old build lacks |
| As a control, 40 seeds with a hint that is off by one | 2,887 | 1,676 |

The control passed its test, since that mistake only costs a message. So the tests alone would not have shown that the two are the same.
