# Bug 491: `up` opened an unfinalized folder of one replica without the flag

**Found by** an independent tester (a model). It was never released.

**How it showed.** With `--process-per-replica`, `up` raised folders of version 17 to format 15 without `--leave-version-17`, so their own release then refused them.

**Cause.** The check passes a folder without replicas, and looked for them only in subfolders. A server of one replica shares its folder with that replica.

**Fix.** It looks there too. That at first refused a machine for good if `d3b4137` had left it the folder of a replica that had moved. So `up` now checks only the servers that it will run.

**Test.** `test_a_folder_opens_in_place_with_no_word_about_its_disks` had that case. Its author had run only the shared layout.
