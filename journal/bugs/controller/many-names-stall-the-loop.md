# Many writer names stall the event loop (open)

**Found by** an instrumented build, with 200,000 open and 200,000 ended names ([writer-watches.md](../../decisions/writer-watches.md)).

**How it showed.** The controller's leader stalled for 200 to 310 ms at every 4,096 new names. A compaction took 85 to 145 ms on each replica, and a checkpoint 75 to 170 ms. The same loop serves data.

**Cause.** `MaxForgottenNames` limits the names that one step drops, but `listOldestForgettable` iterates over the node's whole map to find them, and `listOpenWriters` over the controller's.
A compaction clones the controller's map, and a checkpoint encodes all of the node's metadata.

**Possible fix.** A B-tree of fences by epoch would let the scan resume, and one of the controller's entries would make the clone free. Not built.

**Test.** `TestForgettingVisitsABoundedNumberOfNamesInOneStep` is expected to fail: one step visits 49,344 names, where it allows 16,384. The compaction and the checkpoint have no such test.
