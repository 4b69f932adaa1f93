# Bug 309: after a fork, Python clients read each other's answers

**How it showed.** A client made one call and then forked, as under `gunicorn --preload`. Both children wrote to the idle connection that they had inherited, and each read
whichever answer came first. A payment from an empty wallet came back `completed`.

**Cause.** The pool did not know which process had opened a connection, and nothing compared an answer with its request.

**Fix.** There are two defences, and either stops the wrong answer.

- A pool belongs to one process ID, and a child starts with an empty one. The ID is compared at each call, and not in an `os.register_at_fork` hook, because a server
  that forks in C need not run those hooks. An event stream that a child inherits reconnects from its cursor.
- Every answer is compared with its request: a transfer's key, wallets and amount, each row of a batch, a lookup's ID, a wallet's ID, the count of an opening, and the wallets in a page of history.
  One that differs counts as lost, so the request is sent again and `may_have_happened` becomes true. This also covers a proxy that mixes up answers.
  A problem that names no transfer, such as a 404 for a wallet, has nothing to compare.

Of the same kind, `TollgateError` could not be unpickled, which broke the whole `ProcessPoolExecutor` that raised one, and `Client` could not be pickled. Both now can.

**Tests.** `tests/test_python_answers.py`. Those for a shared client in threads and for an interrupt passed before the fix too, and guard against a later pool getting them wrong. The others failed without it.
