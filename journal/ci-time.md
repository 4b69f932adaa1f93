# CI in 25 minutes

**The problem.** `.ci/run` took 46 minutes on 32 cores, because its steps ran in series, and most of them wait for real processes rather than compute.

**What was tried.** The last two rows are single runs from a fresh clone on 32 cores, each with some other work beside it.

| arrangement | time | what held it up |
|---|---|---|
| In series | 2,749 s | |
| Each suite on a fixed share of the cores, with the quick and slow Rust tests in turn | not timed, on a busy machine | The Rust tests took 1,100 s, and the simulator 1,281 s on its four cores |
| All builds first, then the suites side by side, with the simulator in idle time | 1,806 s | The builds took 567 s before any test began |
| The Rust tests' build first, and all other builds in idle time | 1,484 s | That build 244 s, the slow tests 828 s, and the fault checks 412 s |

Python's modules now run side by side, each worker with a loopback of its own, so that the saved samples' fixed addresses do not clash. They take 300 s. `tests/run` builds with the features of `cargo test`, so it shares that build.

**What failed.** TypeScript's tests cannot have a network of their own, because one installs the package. It waited ten minutes for the registry.

**Left alone.** The simulator keeps its debug assertions, and the Rust tests their real disk. The fault checks have the machine to themselves. The slow tests are the next thing to shorten: they leave half of the cores idle.
