# A restored disk revives the keys that its node had dropped

**Found by** the core's tester, a model, on real processes. `544aa63` has both cases.

**How it showed.** A node without a controller replica was cut off and got a snapshot. 100 keys were deleted and purged. The node returned, dropped them as a learner and voted again, and was then restored.

1. In an idle cluster nobody noticed. `get` returned deleted keys, and `verify` copied 48 to 63 of them to every replica.
2. With other writes, the same happened if the node stopped between its promotion and the voters' first pull of it.

**Causes.** A drop is no log entry, so in case 1 the snapshot had the position that every witness knew. In case 2 only the controller knew a later position, but two voters' outdated ones sufficed to trust the disk.
And the controller committed positions only at its next tick, so a power loss could keep the promotion without the position.

**Fix.** Three rules, and the tests fail without any one of them:

- A joining learner appends an entry that changes nothing before it reports that it has caught up. It is an operation of disk format 2, so earlier releases replay it.
- The controller commits a learner's position in the entry that promotes it.
- In a range epoch later than those on its disk, a restarted node needs the controller's confirmation. It stores that limit as `replica/last-own-epoch`: it adopts the later ring at once, and a second restart would otherwise trust it.

**Failed attempt.** At first every learner appended the entry. The tester of that change, a model, showed that `recover` then took it for a write that the voters lacked, and merged the outdated copy of a node in maintenance (`TestLearnerInMaintenanceAppendsNoEntry`).

**Rejected.** Witness positions of learners at the voters: a learner talks to only one of them, and each would need a sync before the promotion.

**Cost.** A node that restarts while the controller has no leader waits for one in each range that changed while it was down. Ranges with two voters did so already. A leader of an earlier release still commits the position a tick late.

**Result.** Both scripts found no deleted key afterwards. After case 2 with a full stop, the ranges wait for the override, as for any outdated directory.

**Tests.** `TestRollbackToBeforeADropRevivesNoKey` and `TestRollbackAtAPromotionRevivesNoKey`.
