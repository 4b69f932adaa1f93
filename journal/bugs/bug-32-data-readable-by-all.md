# Bug 32: data folders and exports were readable by every user

The other half of this bug is [the Python client's](bug-32-python-error-shows-token.md).

**How it showed.** Under the usual umask, any user of the machine could read the log and the snapshots, with every balance and each shard's secret, and
the files of `export`.

**Cause.** Only backups and `secrets/` were given a mode.

**Fix.** A server closes its folder to other users whenever it takes the folder's lock, which also repairs old and copied folders. The files of an export have mode 0600.

**Test.** `no_other_user_can_read_data_secrets_backups_or_exports`.

**Cost.** A server whose folder is open to others, and belongs to another user, stops with an error. Whatever copies data folders must run as their owner.

**A second reading.** It went through every place where the servers and the commands create a file, and found no secret outside a closed folder. It did find two more errors that quoted a token ([bug 54](bug-54-errors-quote-a-token.md)).
