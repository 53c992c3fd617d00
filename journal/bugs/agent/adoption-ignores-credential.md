# An adoption ignored the caller's prefixes and names

**Found by** the guards' tester, a model.

**How it showed.** Through an agent with a wider credential, `RKV.ADOPT` and `RKV.OWNED` acquired keys outside the client's prefixes, and those of an inherited name that its credential lacked.
Without an agent, `Adopt` failed with `ErrDenied`, but had fenced its target and moved the keys to a name that could not load them.

**Cause.** Only the two names were checked before the controller's decision. The nodes checked the rest during the scan, and knew only the agent's credential.

**Fix.** A scan and an adoption carry the permissions of both credentials.

| what | checked by |
|---|---|
| Inherited names | The controller, in the entry that decides. The node that receives the command adds its sender's patterns |
| Keys, before the decision | The client, which lists the target's keys without a fence. It asks under the target's own epoch, and as an adopter only at a node that refuses that epoch already, so no new message is needed |
| Keys, before each scan acquires any | The client. An agent's cursor is valid only for the prefixes that opened it |

I rejected storing each open's prefixes in the controller. It needs no listing, but refuses a target with a wide credential whose keys are all covered.

**Cost.** A restricted `Adopt` takes one more commit. With key prefixes it lists the keys twice, and waits while any range has no quorum.

**What remains.** A running target can create a key outside the prefixes between the check and the fence. The call then reports an unknown outcome and acquires nothing.
The nodes do not repeat the check of the keys, so an older client still adopts first; it cannot write such a key. A leader of `544aa63` reports no inherited names, which are then checked only after the decision.

**Tests.** `TestDeniedTakeoverHasNoEffect`, `TestAdoptionNeedsEveryInheritedName`.
