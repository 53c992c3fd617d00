# `status` says nothing of a dead member that was replaced

**Found by** the operator's tester, a model, on real processes.

**How it showed.** `status --wait` succeeded with no warning beside a dead member, although the manual defined `healthy` as "every node runs". The first step of an upgrade relies on that command, and such a member keeps the upgrade from taking effect.

**Cause.** A replaced node is no problem by design, since every range has three voters again, and the cluster must become healthy without an operator. The manual's definition omitted that, and nothing else named the node.

**Fix.** `status` has a warning that names such a node and `ringkv leave`. The definition and the upgrade's first step mention replaced nodes.

**Test.** `TestStatusWarnsOfAReplacedMember`.
