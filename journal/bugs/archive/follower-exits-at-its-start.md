# A follower exited if its standby or bucket was down at its start

**Found by** the checker of the standby, a model. Release 0.5 had made it a caveat of the manual.

**How it showed.** `ringkv restore --follow` exited with a connection error, while one that already ran waited through the same outage.

**Cause.** The first ring and the archive's descriptor were each requested once, before the loop that repeats a follower.

**Fix.** Both requests are repeated, with a warning. A refusal still ends the command: wrong credentials, a certificate that is not trusted, or a bucket without an archive.

**Second attempt.** The first fix listed the errors to repeat. A tester of the archive, a model, found that status 408 and 429, the 404 of a gateway and a truncated body still ended the command. `isRefusal` now lists the refusals, and every other failure of a request is an outage.

**Cost.** A mistyped address now waits, after its warning.

**Test.** `TestFollowerWaitsAtItsStartForTheStandbyAndTheBucket`, `TestOnlyARefusalIsNoOutage`.
