# Bug 538: a store was not private

**Found by** an independent tester of the store (a model), on real processes. The last two faults were found by reading.

**How it showed.** Any user of the machine could read a folder store's unencrypted history. A password in `endpoint=` was accepted, and shown without a token. Half a set of `AWS_*` variables passed the guard against asking a metadata address. And `store fetch` of a copy sent signed requests to the original's URL, which also let a copy pass that lacked the history.

**Cause.** `object_store` creates files with the umask's mode. The URL's check looked only at the outer URL. The guard asked whether any one variable was set, while the library needs pairs. The check of the history used the readers' code, which asks every store that may have a piece.

**Fix.** Folders are 0700 and files 0600, unless the store's folder has the set-group-ID bit. An endpoint may have no user, query or fragment. A URL that a cluster has already recorded is still read. The guard asks the library's builder for a whole set, and ignores empty variables. `store fetch` reads the given store, and an earlier one only if that is a folder or at the same service.

**Tests.** `a_folder_is_private_unless_it_has_been_given_to_a_group`, `an_endpoint_holds_no_secret_either_unless_a_cluster_has_recorded_it`, `half_a_set_of_credentials_is_none`, which only builds a client, and `a_copy_is_checked_without_asking_the_original`.

**Cost.** Whoever read the history as another user needs a group now. Old files keep their modes, and a recorded password stays visible until it is replaced. A restored cluster's servers still ask the original URL for old history.
