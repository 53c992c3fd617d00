# A large value waits for a node that only clients cannot reach (open)

**Found by** a developer, a model: `TestFailedNodeDelaysNoSaveForLong/cut_from_clients` failed once after an unrelated change.

**How it shows.** That test fails for 25 of 150 seeds, with 204 to 442 ms for a value of 70,000 bytes. On real processes, with an agent's packets to one node dropped,
such `SET`s took up to 316 and 379 ms in two runs, and those of 1,000 bytes up to 29 and 37 ms. No write failed.

**Cause.** `shouldHedge` repeats a value of over 64 KiB only once its node is suspected. Neighbors report a dead or paused node within milliseconds, but they still reach this one.
So the client must find it silent, and then wait 200 ms for a probe. Later writes avoid the node, so the test fails only if its first large put, one in six, goes there.
Any change to the simulator's order of events can therefore make it fail.

**No fix was built.** A value in transit on a slow link looks the same to the writer, and a hedge would double that link's load.

**Test.** `TestNodeCutOffFromClientsDelaysNoLargeValue` sends 64 puts at the cut, and is expected to fail.
