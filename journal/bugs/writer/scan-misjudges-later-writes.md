# A scan misjudged the writes that followed its acquisitions

**Found by** the tester of the writer's fixes, a model, on real processes. [The fix of the look-ahead](scan-acquires-ahead-of-its-caller.md) had introduced all three cases, and no release has them.

**How it showed.**
1. `ringkv_load_own_keys` succeeded without a player, for whom a put with `RINGKV_IF_ABSENT` had been refused meanwhile.
2. A commit with a `Send` and a lost key was refused between two items of `Adopt`. The key stayed blocked after it was yielded.
3. A C program read the results of an adoption and of a load, which both had a lost key. The second read blocked it.

**Cause.** A scan classified each later write by its kind, at its submission. So a refused write counted as saved, a refused plain write as one without any effect, and another scan's confirmation as a write of the program.

**Fix.** A scan keeps the futures of those writes. Go acquires a key again after any of them, which also ends a block.
C waits for their outcomes before it completes, and omits a key only if one is saved or unknown. Another scan's confirmation outdates an item only if it delivered other bytes.

**Rejected on paper.** Acquiring outdated keys again in C: a program that writes in each tick would outdate them again before the completion.

**Cost.** A refused put of a lost key delays a Go scan by one acquisition. A C call waits for the incomplete writes of its keys, for up to `Config.Timeout`.
In C, a commit with a message that fails after the call has acquired its keys leaves them blocked. So does a write that is incomplete at `ringkv_get_result`, even if it is refused later.

**Tests.** The cases `failed commit`, `outcomes` and `two results` of `TestScanDelivery`.
