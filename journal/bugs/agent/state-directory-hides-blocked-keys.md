# An agent with another state directory blocked no key

**Found by** the author of the [fix for lost acknowledgements](lost-acknowledgement-blocks-no-key.md), a model, as a gap in it.

**How it showed.** A gift was delivered, and its acknowledgement was lost. The program went on at an agent with an empty `--state-dir`, as in a new container. Its `SET` saved the gift, which was then delivered again.
The directory also kept each blocked address until the name acquired it, so for ever if the player had left.

**Cause.** What the name's next writer must block was in a local file.

**Options.** To require an acquisition of every tagged key after a restart would break the programs without messages. A read of the key's inbox misses the other keys of its tag.
One list for each name, in one range, would let an outage of that range stop all of the name's tagged writes. Keys that the name owns under `outbox/ringkv/` would pass to its adopter, and count as undelivered.

**Fix.** Each blocked address or protected key has a marker in the cluster, in its own range, which replaces the file. An open lists the name's markers in the background, with a barrier. Until that is complete, a command first reads those of its own tag.
A writer rewrites a marker before it relies on it, and deletes only the version that it knows, so a fenced predecessor deletes none that is needed. An inherited marker whose key the name no longer owns stays in effect for that writer, which then deletes it.
After a recovery, a running agent also blocks the keys that it had marked itself.

**Cost.** A conditional write and a later delete for each marker, in place of a sync. A connection waits for that write before a key's first transaction with mail. Each open but a name's first scans one prefix in every range.
`RKV.RECEIVE` fails while the range of a new address in its reply saves no writes. A range that is unavailable at the open makes its tagged commands wait in turn, the first for `--write-timeout` and the others for a tenth of it.
With 2 of 7 nodes stopped, writes of the other tags took 1 to 5 ms, and once 61 ms. A recovery that loses data can lose a marker, which matters only if the agent also restarts.

**Tests.** `TestAgentWithAnotherStateDirectoryBlocksDeliveredAddresses`, `TestAgentForgetsABlockedAddressThatAnotherNameHasTaken` and `TestAcknowledgedAddressesLeaveABoundedNumberOfMarkers`.
The second looked for the file, and now counts the markers.

**Later.** Most of those costs were [removed](markers-stall-and-outlive.md).
