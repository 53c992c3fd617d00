# A value that is corrupt on both remaining voters blocks the third (open)

**Found by** the [check of recovery](../../measurements/recovery-check.md).

**How it showed.** On three processes, one node was down during a put. The value was then corrupted on the other two, and had left their caches. The third node returned and did not catch up, in 4 of 4 runs of 15 to 35 s.
In one it had been demoted, and `status` said that it "cannot keep up", and advised repairing its link, disk or CPU, or `leave`. In the others it was still a voter, and `status` said that it lags.
A first attempt showed nothing, because the learner got the value from a voter's cache.

**Cause.** A copy is complete only with every value. Each voter asks its neighbors for the corrupt one, and none has it. Only a [last reachable voter](corrupt-value-blocks-last-voter-of-two.md) or a merging one lists unreadable keys.
So the controller sees only a learner that copies nothing, which it takes for a slow one.

| action | result |
|---|---|
| `ringkv verify` | Names no key. It reads no values of a range that has two voters, or a voter that is catching up |
| The voters' logs | Name the key, several times a second: `value is unreadable` |
| `get` | Fails as unavailable |
| A put or delete by the running owner, or by the command with `--writer OWNER --force`, which fences that owner | Succeeds, and the cluster is healthy within about 1 s |
| `put` or `delete` with `--take-ownership` | Times out, since an acquisition reads the value |

**Not tried.** A key without an owner, a key with a tag, and `recover`.

**Since 0.5,** `status` names each voter that has unrepaired values in a range without a third voter, and the remedy. It prints no key, since any credential may read the status page.

**Not built.** `verify` could scrub the voters of an incomplete range, and a learner could store the record without its value.

**Tests.** `TestLearnerCatchesUpBesideAValueThatIsCorruptOnBothVoters` is expected to fail. `TestOwnersWriteOfACorruptKeyLetsTheLearnerCatchUp` covers the workaround.
