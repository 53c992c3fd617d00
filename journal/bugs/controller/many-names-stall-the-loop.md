# Many writer names stall the event loop

**Found by** an instrumented build, with 200,000 open and 200,000 ended names ([writer-watches.md](../../decisions/writer-watches.md)).

**How it showed.** The controller's leader stalled for 200 to 310 ms at every 4,096 new names. A compaction took 85 to 145 ms on each replica, and a checkpoint 75 to 170 ms. The same loop serves data.

**Cause.** `MaxForgottenNames` limits the names that one step drops, but `listOldestForgettable` iterates over the node's whole map to find them, and `listOpenWriters` over the controller's.
A compaction clones the controller's map, and a checkpoint encodes all of the node's metadata.

**Fix.**

| stall | change | work of one step |
|---|---|---|
| Forgetting | Fences and open epochs are in B-trees by epoch, and a pass resumes at each tick | 8,192 names |
| Compaction | The controller's entries are a copy-on-write B-tree | Constant |
| Checkpoint | Metadata is encoded in the slices that keys have | One slice |

A pass always starts at the oldest fence. A cursor that went on from the last pass would be cheaper, but would drop young names while old ones waited behind it.
It stops at the last epoch that the leader has applied: a later step could otherwise raise the floor over an open that an earlier step did not know.
The stalls were not timed again on processes.

**Idle writers.** Each repeated its fence once a second, in a message of its own. A client now sends up to 1,024 in one. With 40,000 idle writers of 20 clients, three nodes together used
5.1, 6.4 and 5.6% of a core, and 9.6, 8.3 and 6.9% before, in alternating runs on a loaded machine. Without writers they use 1.2%. I had expected a factor of 15.
The profile shows three map lookups for each name, which miss the cache: the codec's table of names, the connection's writers, and the fences. So 200,000 names still cost a whole cluster about 22% of one core (extrapolated).

| not built | why |
|---|---|
| Skip the check while the node's table is unchanged | Some name always changes in a cluster of that size |
| Check fewer writers in each second | `Done` is promised within 2 s |
| The node notifies the connection of a fenced writer | The only one that is not linear. It needs an index from names to connections, and proof that the node knows all of a client's writers |

**Still linear:** a node that starts, or a neighbor whose table differs, takes all fences in one step.

**Tests.** `TestForgettingVisitsABoundedNumberOfNamesInOneStep` and `TestIdleWritersOfAClientShareOneCheck`.
