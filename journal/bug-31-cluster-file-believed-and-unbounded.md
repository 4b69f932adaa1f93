# Bug 31: a removed machine undid its removal, and the cluster file's fields had no bounds

**How it showed.** A wiped machine, started with its first cluster file, asked a removed machine for the latest one. That named itself with the highest
version, and the wiped machine passed this on to all. Separately, an admin's zone of 3,000 bytes made every greeting too large for good, a long name
panicked `status`, and port 0 and an edited `root_token_hash` were taken in silence.

**Cause.** A removal was only a version, which a higher one outranked. `up` merged every answer. `Cluster::check` bounded no text.

**Fix.** A removal outranks every version. `up` and the commands that move seats leave out the copy of a machine that any other copy has removed, and stop
if two machines each say that of the other. `bounds.rs` bounds every field, and takes the structs apart so that a new field needs a bound. A restart refuses
another `root_token_hash` or `restored_from`.

**Tests.** `no_version_undoes_a_removal`, `the_copy_of_a_machine_that_another_knows_to_be_removed_is_not_believed`,
`a_field_beyond_its_bound_is_refused_with_a_short_error` and `the_root_token_cannot_be_changed_with_an_editor`.

**Still open.** A machine with an old file that reaches the removed machine, and none that knows of the removal, still believes it. If the lie gives the removed
machine a seat, the others take that too, because a merge keeps a machine that has a seat: an operator may honestly move one there just as another removes it.
Checking the seal would not help, since the machine knows the keys. That needs new keys at each removal, or a removal that every shard commits.
`a_removed_machine_cannot_return_by_sealing_itself_a_seat` is expected to fail.

**Cost.** A removed machine's name cannot be used again. Names and zones have at most 64 bytes, and there are at most 2,048 machines, removed ones included; an existing
file beyond that is refused. The digest that replicas exchange has changed (protocol 13).
