# A verified repair did not survive a restart

**Found by** the storage tester and the operator's tester, both models.

**How it showed.** One bit flipped in a recent value. `verify` repaired it, and then said `identical`. At its next clean start the node declared its whole directory
damaged. With two such nodes the cluster needed `recover`, and with three it lost saved keys. A flipped bit in a checkpoint passed `verify` in the same way.

**Cause.** A repair appended a good copy, and left the corrupt commit in the part of the log that a start replays. A scrub read only live values:
no checkpoint, frame header, dead value or format file.

**Fix.** A scrub first reads what a start would read, by the same rules (`file_check.go`). Memory holds all of that, so the store replaces damage by itself: it ends the active
segment, and writes a checkpoint after which no start reads the damaged bytes. Any failed read of a value in the log does the same. Until that checkpoint
is durable, every scrub finds the damage again, so `verify` cannot pass.

**Cost.** A full `verify` also reads one checkpoint and the log since then. Each damaged segment costs one early checkpoint. No format changed: without a corrupt value, `ScrubReply.CorruptCount` counts the damaged files.

**Tests.** `TestStartAcceptsWhatAScrubCallsIntact` corrupts random bytes under 600 seeds. `TestScrubFindsNoDamageUnderWritesOrAfterACrash`,
`TestValueThatAReadFindsCorruptLeavesTheReplayedLog`, `TestVerifyReportsDamagedFile`.
