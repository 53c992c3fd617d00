# A former owner created a sold key again

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

Found by the writer tester, the clients tester and the tester of known wrong answers, all models.

**How it showed.** Another writer took a key and deleted it, or let it expire. A `Put` of the first writer then created it again, if that writer had released
the key, or its create or its release with a TTL had timed out, or it had evicted the key, or its agent had restarted, or the key expired under the buyer, or a node of `64074c6` had run the forced acquisition.

**Cause.** The writer's memory of a key was set and cleared by a list of cases, and the expiry ID stood for "my own value" although an acquisition passes it on.
The same guesses also [refused a key's only writer](only-writer-refused.md).

## The rule

A writer may create an absent key unless another owner may have directly followed one of its records. It decides from two numbers.

**What a writer knows.** For each key that it has sent a record for, saved or not, it keeps the *foreign generation*: the least in which a following owner can have written.

| its record, first sent in generation g | foreign generation |
|---|---|
| Owned, saved, no TTL | 0: only another owner can remove it |
| Owned, with a TTL or of unknown outcome | g + 10,000: only a forced acquisition can follow, and that skips as many |
| A release | g + 1 |
| Several that may be the newest | The least of these |
| A saved delete | None: the key is new |

**What the nodes know.** Phase 1 yields the *owned generation*, above which no writer has had the key.

| newest record | owned generation |
|---|---|
| A writer's, or a recovery's copy | Its original generation |
| The tombstone of an expiry | That of the value that it ended. Its counter, always 1 before, now holds the distance |
| None | The slot's floor, less one |

The key is free if the owned generation is below the foreign one. Each row is an upper bound, so a sold key is never free.

The bound is too high if later owners or other keys of the slot raised it after an expiry. So the voter that expires a value remembers a hash of its key and generation,
and the writer asks for it (`ReadExpiries`) before it refuses. A generation is granted to one writer only, so a match proves that nobody followed. Without a match `Put` refuses, and names `Acquire`.

Two more changes keep the rule's premises true. Every forced acquisition from another name leaves the gap, also an adoption: a fenced owner can still write at a quorum that lacks the fence.
And a client does not use a forced generation from a node that leaves no gap.

An agent's application can outlive the agent. So a clean stop writes the claims to `--state-dir`, and the writer that directly follows reads them.

## What stays open

No design keeps all three of these promises: `Put` creates a key that its name never had, it refuses one that the name lost, and space is bounded by the live data.

*Proof.* Take n keys. For a subset S, let the name write and release the keys of S, and a buyer acquire and delete them. No live data remains, so the nodes and the client together hold at most B bits, whatever n is.
With n > B, two subsets leave the same state. A key that is in only one of them must be refused after that history and created after the other, but gets the same answer in both.

The proof covers a writer that stays open, and so also one in a new process. A filter of fixed size only moves the error: in time it refuses every new key, which breaks programs that never sell one.
A larger bound postpones the error and does not remove it. So three cases are known issues:

- Any other writer in a new process has no memory; one [in the same process](reopened-writer-forgets-claims.md) has. A log of an agent's claims would cost a local sync for each new key, and not survive its machine. Refusing at the buyer's tombstone would cover only its 10 s. Refusing at a floor of 10,000 would refuse every new key of the slot.
- A writer keeps at least the last `MaxCachedKeys`, or 65,536, keys that it released or lost. Before, evictions of other keys were enough to forget one.
- A voter keeps at least its last 262,144 expiries, in memory. Without the entry, the writer refuses.

Two attempts turned the first two errors into refusals. Each made its known-issue test pass, and was dropped because it refuses keys that never existed:

| attempt | result |
|---|---|
| Without a claim, refuse an absent key whose slot's floor is past the gap | On real processes, one sale made `SET` of a new key of its slot fail. No event lowers a floor |
| Add forgotten claims to a Bloom filter of 4 MiB, with 8 probes | A writer that only releases new keys, on scripted nodes, was first refused at key 1,169,833, and for 9,645 of its fourth million |

## Cost

- A released key takes about 40 bytes in its writer, up to twice the limit above, and one with a TTL is read once after its deadline. A voter takes up to about 10 MB. Both are computed, not measured.
- A refusal of an absent key takes one or two more round trips.
- An expiry that follows a failed phase 1 runs outside a batch.
- On a range whose voters all run `64074c6`, a forced acquisition of a key with a TTL fails with `ErrUnavailable`.
- Messages 24 and 25 are new in wire format 4. The disk format is unchanged: an older tombstone's counter of 1 is a valid bound.

**Tests.** `TestKeyWhoseCreateTimedOutIsNotCreatedAgainAfterAForcedAcquisition`, `TestReleasedKeyIsNotCreatedAgainAfterItsNextOwnersDelete`, `TestDisplacedKeyIsNotCreatedAgainAfterItExpiredUnderItsNextOwner`,
`TestRepeatedReleaseWithATTLDoesNotCreateADeletedKey`, `TestRestartedAgentDoesNotCreateASoldKey` and `TestSweepKeepsLostKeys`.
`TestLostKeyIsRefusedAfterManyLaterOnes` and `TestExpiredKeyIsWritableAfterItsVoterRestarted` are expected to fail.
The simulator's market now also sells released keys, and excuses neither a refusal nor a creation after a deadline.
