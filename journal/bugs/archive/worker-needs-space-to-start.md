# A worker could not start on a full volume, or beside a full index

**Found by** the testers of the archive and of the reports, both models. A worker that restarted with a shorter `--retention` on a full volume exited. One that restarted while the nodes' index was full published no cut.

**Cause.** The probes of a start, and the horizon that precedes each deletion, were objects of one byte, which take a block. And a worker joins the others with new keys, which a full index refuses.

**Fix.** Markers are empty, and a probe that finds no space does not keep an existing archive from opening.
Each start creates `horizons/`: the first fix had run only on a tmpfs, and its tester, a model, found that ext4 has no block for that directory once it is full.
Nodes admit the keys under `ringkv-archive/` up to 112% of the index's limit, which is inside the headroom for copies.

**Cost.** None measured. A file system without space for a directory entry still needs some.

**Left.** A full object store, such as MinIO, refuses empty objects too, so a worker neither starts nor raises a horizon. `TestShorterRetentionFreesAFullObjectStore` is expected to fail.

**Tests.** `TestShorterRetentionFreesAFullVolume`, `TestOpenCreatesTheDirectoryOfTheHorizons` and `TestVoterCopiesANearlyFullIndexAfterEditsOfAllKeys`. `TestDamageToAnyObjectGivesAnErrorOrTheRightState` gives an empty marker a byte to flip.
