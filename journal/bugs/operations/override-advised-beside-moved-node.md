# `status` advised overrides for nodes that only waited on new addresses

**Found by** the operator's tester, a model, as a lead.

**How it showed.** Two of three nodes waited for `--moved-from`. `status` said so, but also offered `--skip-disk-verification` for the third, and `recover --accept-data-loss`. Both can lose data.

**Cause.** A node that refuses a probe with its wait still counted as silent at its recorded address.

**Fix.** Its recorded address counts as running for both kinds of advice. A wait for that node refers to the node's own line. As before, `status` finds a new address only through `--cluster`.

**Tests.** `TestStatusAdvisesNoLossForNodesThatWaitOnNewAddresses` and `TestOverrideIsReplacedOnlyIfAnAwaitedNodeHasMoved`.
