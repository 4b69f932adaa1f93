# Ten servers, doubled twice

**The question.** On ten real servers, `fc1cbfc0` filled five healthy disks in a `replace`, and could not restore from its store. Do the fixes of bugs 552 to 554 and 560 hold at that size? Ten servers with 160 million wallets need about 60 GB of disk and 90 GB of memory after doublings, and separate volumes that can each fill, so one machine cannot answer that.

**The plan.** Ten servers and one machine for the load and the store. Double twice under load, destroy a server and replace it, and then lose every disk and restore from the store. Check every answer throughout.
