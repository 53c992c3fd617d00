# A killed `import` left lapsed names alive

**Found by** the operator's tester, a model, on real processes.

**How it showed.** `import` got SIGKILL, and its repetition succeeded. 12 of 20 names whose leases had lapsed then counted as alive without end, so no zone adopted their keys.

**Cause.** A tool opened a name without a lease, or with one of 24 h. The resumed run skipped the saved pages, and so never closed their owners. A killed `put`, `delete` or `release` had the same gap.

**Fix.** Each tool's epoch has a lease [derived from its `--timeout`](short-pause-fences-a-tool.md). Its lapse returns the name to its earlier state. Tools refuse ephemeral keys where they did before.
All 20 names then became lapsed again, also with nodes of `544aa63`. The tester's script had to wait for the default lease of one minute.

**Cost.** A tool that is paused or cut off for its lease is fenced, and must be run again. Each open name was renewed every 3 s, which [broke imports on slow links](../backup/import-fails-on-a-slow-link.md). An import of 9,000 owners took 4.8 and 4.9 s, against 4.4 and 5.1 s before.
Under format version 2 a tool gets no lease, since its close would count as a lapse. A leader of `544aa63` beside a node of `64074c6` lacks that rule. A killed tool of an earlier release still needs `writer close --force`.

**Tests.** `TestNameReturnsToItsStateAfterAnImportIsKilled` and `TestCloseOfALeasedToolIsNoLapseUnderFormatVersion2`.

**Related.** The tester also noted that `import` leaves a name closed in a new cluster, or if it was adopted. A backup has no writer states, and a reported lapse would let rescuers race the restarting zones. The manual now states this.
