# Open: a corrupt value blocks a range whose two other voters died in turn

**Found by** the tester of restarts, a model, on real processes.

**How it shows.** Two voters die for good, 8 s apart, and the survivor has one corrupt value. No learner catches up, and `recover` says that no range needs recovery.

**Cause.** The second dead node is still a voter, so the survivor is no [sole voter](bug-corrupt-value-blocks-recover.md), and lists no unreadable key.

**Not fixed.** The survivor may delete the key only once the dead voter can never return with it. So `recover` must abandon that voter, which changes what the command gives up. No fix was tried.

**Workaround.** Start an empty node at the second dead node's address, and run `recover --accept-data-loss` again.

**Test.** `TestLastLiveVoterOfTwoListsItsUnreadableKey`, expected to fail.
