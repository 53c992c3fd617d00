# `status` omitted a node that waited on a new address, and `recover` gave it up

**Found by** the tester of disks, a model, on real processes. It came with [that wait](snapshots-form-second-cluster.md).

**How it showed.** One node of 3 was dead, and another moved. `status` advised `recover`, and never `--moved-from`. `recover` gave up the intact, running node. Its HTTP port was closed.

**Cause.** The waiting node refuses each request with its reason, which the commands dropped once another address answered. They probed only the members' recorded addresses. The HTTP port opened after the wait.

**Fix.** Both commands also probe the addresses of `--cluster`: `status` does so if there is no leader or a range is unwritable. It lists the reason first, and `recover` refuses with it.
No command can find an address that it was not given, so the advice on unwritable ranges and the dry run always name the flag. During the wait `/health` succeeds, and `/ready` fails with the reason.

**Not changed.** The HTTP port stays closed during the wait for a conversion. A startup probe that passed then would let the liveness probe kill the long conversion that follows.

**Cost.** `recover` also refuses beside a waiting copy that it does not need, until that is stopped. A silent address in `--cluster` delays either command by up to 1 s.

**Test.** `TestCommandsAndProbesNameANodeThatWaitsOnANewAddress`.
