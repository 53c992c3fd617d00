# An inherited claim counted as that of a released key

**Found by** the tester of mixed clusters, a model, in the code. A test confirmed it. It was not staged on real processes.

**How it showed.** A name was reopened beside nodes of `544aa63`, and a write of a key that it owned ended unsaved. After 131,072 releases of other keys, another owner took and deleted that key, and `Put` created it again.

**Cause.** Beside such nodes, an inherited claim refuses from generation 2. For a key of generation 1, that equals the claim of a release, so the eviction put it among the lost keys, whose number is limited.

**Fix.** A claim that came from the owned keys returns there, unless a record was saved since. Only a sweep then counts it as lost.

**Cost.** One flag for each cached key, in existing padding.

**What remains.** The claim refuses from generation 2 until its key is written again, also after the upgrade and later restarts, since the sale may have preceded those.
So `SET` of a key that `ringkv delete` removed under the agent's name gets `NOTOWNER`, which the tester showed on real processes. That is [a known issue](older-nodes-sell-without-a-gap.md).

**Test.** `TestInheritedClaimIsNotEvictedAsThatOfAReleasedKey`.
