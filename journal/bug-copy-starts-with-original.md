# Open: copies that start with their originals form a second cluster

**Found by** the tester of restarts, a model, on real processes.

**How it shows.** Three nodes stop, and their directories are copied. All six processes start together, the copies on other addresses, and no packet is dropped.
In 8 of 47 attempts a healthy side lacked saved keys, and in 8 more the cluster stayed unwritable.

**Cause.** Only a leader tells a copy from a node that has moved, and only while it has a session with the original. Until then, each node follows the process that first states an ID (`recordAddress`).
So two disjoint triples each attest their disks and elect a leader. The controller's simulation confirms that: 79 of 200 seeds ended with two leaders that commit, and 10 with none.

**Design.** A node that starts at another address than its ring has for it first inspects that address, for longer than a process takes to start, and answers nobody meanwhile.
If its own disk answers from there, it exits. That delays every move, and misses an original that starts later or has moved too: the copies are then a cluster that has moved.
To close that, a move needs a fact that `cp` does not copy, such as an operator's confirmation, or the identity of the directory's file system and inode.

**Test.** `TestCopiesThatStartWithTheirOriginalsFormNoSecondCluster`, expected to fail.
