# `recover` revives deleted keys beside a complete learner (open)

**Found by** the tester of disks, a model, on real processes.

**How it shows.** Of a range's nodes, one is in maintenance and has every write, one returns on an old snapshot, and one is lost. After `recover`, 41 deleted keys exist again. `544aa63` revived none.
An outdated learner beside a current, damaged disk revives 100. The command warns that deleted keys may return.

**Cause.** `recover` merges both copies by version, and the current one has purged its tombstones.

**Failed attempt.** [Choosing one copy by its size](bug-recover-chooses-node-without-range.md) lost saved writes, which is worse. A fix needs each copy to store and report when it was last complete.

**Test.** `TestRecoveryBesideACompleteLearnerRevivesNoKey` is expected to fail.
