# During an upgrade, `recover` looped until its timeout

**Found by** the tester of recoveries, a model, on real processes.

**How it showed.** Without a leader, with a node of `544aa63` first in `--cluster` and the newest replica upgraded, every attempt ended with "no reply".

**Cause.** The receiver accepts only its own token, and delegates to a node that accepts only its nonce. The command alternated between the two.

**Fix.** If a node relays a nonce and then rejects it, the command goes on with another running member.

**Test.** `TestRecoverLeavesAReceiverThatRejectsTheNonceOfItsDelegate`.
