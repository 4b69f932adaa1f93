# Bug 25: A revoked root token had an empty disk trusted, and a safe payment was lost

**How it showed.** The root token was revoked, and one replica then lost its disk. The revoked token sent it `TrustDisk`. It made a majority with a replica that had missed a safe payment, and the shard went on without that.

**The cause.** A replica checks tokens against its own books, and the only replica that has a use for `TrustDisk` is one whose books may be old or empty.

**The fix.** The request is gone from the protocol. `tollgate trust-disk` and the new `tollgate vouch` run on the machine, and leave their order in the server's data folder.
Whoever can write there could destroy the data anyway. A server discards any order that it finds at its start, so a volume that is rolled back cannot repeat one.

**The tests.** `no_token_has_a_disk_trusted_without_access_to_its_folder`. The stale order is in `marks::a_bare_majority_returns_after_kills_and_after_a_reboot_once_vouched_for`.

**The cost.** The override needs a shell on the machine, and takes `--dir` in place of a cluster and a token. The client protocol has one request fewer. Each server has one more thread, which looks for a file five times a second.

**A second reading.** Another user of the machine could neither run `vouch` nor leave an order, and root could vouch for a server of an ordinary user. No request reaches either order.
An order that is given while a server is still reading its log is discarded, and the command then says that no server answered.
