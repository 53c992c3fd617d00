# An abandoned RKV.ACQUIRE ended the loss of its key

**Found by** the tester of the agent's fixes, a model.

**How it showed.** A client sent `RKV.ACQUIRE` to a paused agent, timed out and closed. The agent then ran it, and the client's periodic `SET` replaced the value that another zone had saved.

**Cause.** The agent acquired for a closed connection, and let an incomplete acquisition run on after a close. Only `RKV.OWNED` and `RKV.ADOPT` checked for that.

**Options.** Blocking the key after the acquisition leaves a window for a write that is queued behind it. A provisional acquisition would serve half-closed clients too, but the writer has that only for single keys that it owns.

**Fix.** A closed connection starts no acquisition. A close cancels the incomplete ones before any later write is submitted, and the writer blocks a key whose loss may have ended.

**Cost.** A half-closed client, such as `nc -N`, gets an error from `RKV.ACQUIRE`. A reply that is lost after the agent has sent it still ends the loss, so a client must repeat an acquisition that has no reply. That is a [limit](../../decisions/limits.md).

**Tests.** `TestMessagesSurviveLostAndRepeatedCommands/abandoned` and `TestCloseCancelsAnIncompleteAcquisition`.
