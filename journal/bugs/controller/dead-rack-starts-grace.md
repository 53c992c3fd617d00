# With a rack down, one more crash stopped writes for 15 s

**Found by** the membership tester, a model, on real processes.

**How it showed.** Six nodes in three racks, one of which had been down long past `--replace-after`. After one more crash, half of the keys refused writes for 15 to 17 s.

**Cause.** When over 40% of the nodes are silent, the controller suspects the network, and waits 15 s before it demotes one or starts a spare.
A [rack that is not replaced](two-voters-in-one-rack.md) counted toward that limit indefinitely.

**Fix.** A node that has been down for a whole grace period, or for `--replace-after`, no longer counts toward the next grace period. It still counts toward the limit on replacements.

**Cost.** Nodes that fall silent beside such an outage are demoted after the usual delay, unless they are over 40% of the rest.

**Test.** `TestCrashAfterRackOutageStartsNoGrace`.
