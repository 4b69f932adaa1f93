# Bug 419: four small faults of the tools

**Found by** independent testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `set --reset a b` said "write NAME=VALUE" | Each `--reset` takes one name | The error offers `--reset b` too | None |
| `drill cascade --small` printed a p99 of 0.0 | It made its fault before any usual traffic | It waits 3 s first | `the_cascade_reverts_every_dependent` |
| `compare/machines.py` hung if a machine died | Its connections had no keepalive | They fail after two minutes of silence | None |
| A bad greeting was told "version 17, not 17" | A range that ran backward was printed as its first end | Both ends are printed | `another_version_of_the_protocol_or_of_the_folder_is_named` |
