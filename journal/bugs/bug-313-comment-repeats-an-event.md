# Bug 313: Python's `events()` repeated an event after a comment

**How it showed.** A relay added `: still here` and an empty line to keep the stream open, and one deposit was reported as two `credited` events.

**Cause.** The client's own parser gave an event at every empty line, and never cleared its fields. It also wanted a space after each colon, kept only the last `data` line, and split lines at U+2028.

**Fix.** `httpx-sse` reads the stream. Two libraries were read for this:

| library | finding |
|---|---|
| `sseclient-py` 2.1.2 | It gives out a message that the end of the stream has cut off, which the specification drops. It has no asynchronous form |
| `httpx-sse` 0.4.3 | Chosen. Once it has seen an `id`, it reports a block without data as an empty event, so the client skips those. It drops a BOM only if told to decode as `utf-8-sig` |

An answer that is not `text/event-stream` is now an error, as the specification has it.

**Test.** `test_events_are_read_by_the_specification` sends eight spellings of one stream, a byte at a time, and cuts each off within a message. All eight failed without the fix.
