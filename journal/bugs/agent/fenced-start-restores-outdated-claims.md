# A fenced start made an agent restore outdated claims

**Found by** the tester of reopenings and recoveries, a model, in the [fix for failed opens](../writer/failed-open-drops-claims.md). `544aa63` does not have it.

**How it showed.** An agent released a key and stopped. A standby opened the name, and acquired and deleted the key. The agent started, was fenced, and was restarted with `--take-over`. Its `SET` of the key got `NOTOWNER`.

**Cause.** The agent stores a `retry_id` before each open, and left it after the refusal. The next start took that for an interrupted open, and restored the claims from before the standby.

**Fix.** The agent removes the `retry_id` when the controller refuses the open and reports the name's epoch.

**Rejected.** Removing it after every `ErrFenced`. An earlier open of unknown outcome may have got an epoch, or a recovery may have lost the name. Dropping the claims then would let a sold key be created again.

**Cost.** One more write of the epoch file in a fenced start.

**Tests.** `TestFencedStartRestoresNoOutdatedClaims` and `TestFencedStartKeepsTheClaimsIfNoOtherProcessIsKnownToHaveHadTheName`.
