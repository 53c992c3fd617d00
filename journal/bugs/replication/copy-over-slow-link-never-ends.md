# A copy over a slow link never ended

**Found by** the controller tester, a model, on real processes. `544aa63` has it too.

**How it showed.** Without client writes, a learner behind 10 Mbit/s received 75 MB for a range of 10 MB, and a `leave` did not finish.

**Cause.** `replaceSilentSource` changed the source after 1 s without a complete reply. An unpaced fetch has 1 MiB, and the abandoned replies delayed those of the next source.

**Fix.** Part of a large message counts as progress of its sender, unless that source has refused the last request. Whole small messages do not count. The rule only selects a source, so no safety property depends on it.
On real processes the learner now receives 10.7 MB, and the `leave` takes 8 s.

**The same mistake elsewhere.** In the simulator, the copy of 900 keys of 1,000 bytes still did not end, because the source is silent until the whole request has arrived. The fetches of a batch now name about 64 KiB of keys at most.

**Cost.** A learner keeps a source that leaves its request unanswered for as long as that source sends it other large messages. Keys of over 64 bytes take more fetches.

**Tests.** `TestLearnerKeepsItsSourceWhileALargeReplyArrives`, `TestLearnerReplacesASourceThatSendsOnlyOtherMessages`.
