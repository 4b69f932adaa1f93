# Bugs 484 and 486: what browsers met

**An `EventSource` never resumed after a 503 (484).** The standard has it give up for good after any status but 200, and connect again after a stream that ends. So a request with `Accept: text/event-stream` now gets a 200 with a `retry` field and nothing else, in place of a 429 or a 503. Our clients do not send that header, and still get the problem.

- An `error` event would have said why, but readers take that as final. And by the standard, any message without an `id` makes a new connection forget the last one, which would lose events. So the reason is a comment, and no message is sent.
- A success on that path proves a token, and so protects its connection from eviction. This answer can come before the token's check, so it does not count.
- A proxy's own 502 or 503 still ends an `EventSource`.

The test is `test_an_event_source_outlasts_an_outage`, in Chromium.

**The dashboard (486).** The tests are the last of `tests/test_dashboard.py`.

| what happened | fix |
|---|---|
| A reload made a new key, so paying again after a lost answer paid twice | The browser keeps the whole form from before it is sent until it is answered, or its key is known to be used |
| With every server down it blamed the gateway | It tells a gateway's `unavailable` from silence |
| Times had no dates | Those of other days have one |
| A long reference squeezed a history's columns | It has a line of its own |
| There was no way to sign out | A button forgets the token and reloads |
