# An upgrade was refused after a move during a rollback

**Found by** the tester of moves, a model, on real processes.

**How it showed.** A node was upgraded, rolled back to `544aa63`, copied to a new address, and upgraded there. It exited, and asked for `--moved-from` with an address that it had long left.

**Cause.** The check read the last address from `node/location`, which `544aa63` keeps and does not update.

**Fix.** The [new check](../operations/snapshots-form-second-cluster.md) reads only the ring, which every release updates. That has no cost.

**Test.** `TestUpgradeStartsAtTheAddressOfAMoveDuringARollback`.
