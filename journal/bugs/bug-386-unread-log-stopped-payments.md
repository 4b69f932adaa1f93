# Bug 386: output that nobody read stopped payments

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With `--log-to-stdout` and a stalled collector, no payment succeeded once the pipes were full.

**Cause.** Log lines were written on the calling thread, which may be an event loop.

**Fix.** Output that has a reader is written by a thread of `tracing-appender`. Up to 16,384 lines wait, and later ones are dropped. A regular file is still written at once, so that it has the last lines before a crash.

An independent tester of this fix (a model) found that a server which failed while the reader was stalled was not restarted, because it blocked on its last error. A command that keeps running now gives that line, or a panic's message, one second.

**Tests.** `tests/test_logs.py`.
