# Bug 386: output that nobody read stopped payments

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With `--log-to-stdout` and a stalled collector, no payment succeeded once the pipes were full.

**Cause.** Log lines were written on the calling thread, which may be an event loop.

**Fix.** Output that has a reader is written by a thread of `tracing-appender`. Up to 16,384 lines wait, and later ones are dropped. A regular file is still written at once, so that it has the last lines before a crash.

**Tests.** `tests/test_logs.py`.

**Still open.** An independent tester of this fix (a model) found that a server which fails while the reader is stalled is not restarted. By the code, it blocks as it prints its last error. No fix has been tried.
