# Bug 32, in the Python client: an error showed the token

**How it showed.** A token that was read from `root.token` ends in a newline. Every call then failed with an error that quoted the whole token (D68).

**The cause.** The client put the token into a header as it was, and the HTTP library quotes a header that it refuses.

**The fix.** The client strips the token, as the Rust client does. It refuses one with any other character that is not printable ASCII, and does not quote it.

**The test** is `test_a_token_is_stripped_and_appears_in_no_error` in `tests/test_python_client.py`. The fix costs nothing.

**A second reading** ran the case again, and looked for other ways from the token into an error. It found none.
