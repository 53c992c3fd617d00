# A flush that arrived just before the previous error was sent answered OK

**Found by** the tester of the agent's write order, a model.

**How it showed.** On a Unix socket, two `RKV.FLUSH` commands up to 300 µs apart got `NOTOWNER` and `OK` in 16 of 37,510 attempts. Both were sent before any reply was readable.

**Cause.** The agent [checked for unread input](agent-tls-repeated-flush.md) before it sent the error. A command that arrived in between counted as a receipt.

**Fix.** The agent sends all but the last byte, checks again, and sends that byte. So a receipt follows the start of the reply, and a client that has read the whole reply is never too early. The same run repeats the error in 10,356 of 10,356 attempts.

**Rejected.** A check after the whole reply: a fast client that has handled the error would get it again.

**What remains.** A flush that is sent once the reply has started to arrive can answer `OK`, as after a [discarded reply](flush-repeated-on-its-connection.md).

**Cost.** One more system call, TCP segment and TLS record for the reply to a failed flush.

**Test.** `TestOnlyInputAfterTheReplyIsAReceipt`.
