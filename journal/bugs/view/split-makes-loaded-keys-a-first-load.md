# A view waited 2 s for a source that fell silent after a split

**Found by** the core tester, a model, on real processes. Clients of 0.5 have it too.

**How it showed.** A node was paused 250 to 750 ms after three others had joined. In 7 of 42 runs, 1 to 4 of 16 clients lagged by 2.1 to 2.3 s.

**Cause.** The partitions of a split or merge did not inherit that their keys had been loaded. A change during their reconcile made it count as a large first load, which stays with a silent source for 2 s.

**Fix.** A partition has completed a load if any that it overlaps had. The tester proposed this line.

**Cost.** After a merge with a loaded partition, a first load leaves a congested source after 500 ms of silence, as it does beside loaded keys without a merge.

**Test.** `TestLoadedKeysAreNoFirstLoadAfterASplitOrMerge`.
