# Bug 262: a refused start left a cluster file that the earlier release could not read

**How it showed.** This release was started on a folder of `22038bf`. It refused the folder, and said to run the version that wrote it. That version's `dev` then failed with "unknown field `heard_of`",
so the backup for the upgrade could not be taken until the file was edited. Its `up` did start, but cannot have used what the saved file knew. The data was not touched.

**Cause.** The supervisor saves the cluster file before a server reads the folder's format, and it wrote `heard_of = []` for every shard.

**Fix.** An empty `heard_of` is left out, so the file stays as it was. Only a running cluster fills that field.
A later release that adds a field must do likewise, or check the format before it saves the file.

**Test.** `a_file_gains_no_field_that_an_earlier_release_refuses_until_it_has_something_to_say` fails without the fix. In a real folder of `22038bf`, only the logs change now.
The file of `56f1807` loses its empty lines for `heard_of`, which that release does not need. Each release then ran again on its folder.

**Cost.** None.

**Second reading.** It found no fault, by reading alone. The file's text is made in this one place, `heard_of` is the only field that it has gained since `22038bf`, and a missing one is read as empty.
The replacement is textual, but could match elsewhere only in a name that itself holds that line with its line break.
