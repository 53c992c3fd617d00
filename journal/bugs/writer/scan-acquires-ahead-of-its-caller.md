# A scan's look-ahead lost saved writes

**Found by** the writer tester, a model, on real processes. The first case was a [stated limit](unreported-resumption-ends-a-loss.md) of 0.5.

**How it showed.**
1. An `Adopt` stopped early. A put of the zone's old memory then replaced a saved value that the call had never yielded.
2. A commit with an `Ack` failed, and a `Writer.Scan` stopped before that player. A put saved the gift without its acknowledgement, and the next owner applied it again.
3. A zone saved a gift between two keys of a scan. The scan yielded the value before the gift, and the next commit erased the gift.

**Cause.** A scan acquires up to 2,048 keys ahead of its caller. The saved acquisition ended a loss or a block, and its result was yielded however old it was.

**Fix.** A scan's resumptions are provisional. The record of a lost key names its new owner and still lists it as a former owner, so the refusal holds in every process.
When the program gets the key, a confirmation rewrites the record without the name, and ends the block. Later writes queue behind it, so nobody waits for it.
It applies only to the stored bytes that were delivered. A key that the program has written since its resumption is resumed again at its turn.
The `ErrOutcomeUnknown` of a scan that may have ended a loss is deleted.

| path | the program has the key |
|---|---|
| Go | When the sequence yields it |
| The agent | When a reply lists it, on a connection whose input has not ended. A key that `MATCH` filters, or whose `RKV.ADOPT` fails, stays lost |
| C and C# | At the first `ringkv_get_result`, which takes its place in the queue of requests. The result omits a key that the program [may have saved](scan-misjudges-later-writes.md) while the call ran. One that it wrote after the completion is blocked, since its item can no longer be omitted |
| `Acquire` | When it succeeds. An acquisition of a lost key whose outcome is unknown had the same fault, and now blocks the key in that writer |

**Rejected on paper.** A block in the writer's memory alone ends with the agent, whose clients outlive it. Acquiring each lost key at its turn takes several round trips for each in sequence.
Yielding a lost key without a value would hand a nil value to programs that decode every item.

**Cost.** A lost or blocked key is written twice. A key that is written during a scan delays it by one more acquisition. An adopted key that the name had lost, and that has no value, needs `Acquire` or `IfAbsent`.
A confirmation that is not saved, as when the process dies, leaves the key lost until the next scan.

**What it cannot know.** Whether a client of the agent has read a reply that the agent has written, and when a program hands an item to its other threads.

**Tests.** `TestScanDelivery`, `TestConfirmationEndsNoLaterLoss`, `TestAcquisitionOfALostKeyWithoutAResultBlocksIt`, `TestLostKeyIsWritableOnlyOnceAReplyHasListedIt`, and `test_scan_delivery` of the C library.
Half of the resumptions of the simulator's market are provisional, and its checker requires the refusal after them. Two cases of `TestTakeover` asserted the old limit, and now assert the refusal.
