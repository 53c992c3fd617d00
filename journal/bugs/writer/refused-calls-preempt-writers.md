# Refused calls starved an adoption or a create

**Found by** the history tester, a model, on real processes with no fault. `544aa63` has it too.

**How it showed.** An adopted zone restarted and retried `Acquire` of a former key. `Adopt` then failed after 10 s, with 7,676 of 9,000 keys.
A former owner's refused `PutAsync`, every 50 ms, kept a writer with an 80 ms round trip from creating the absent key.

**Cause.** Only the client knows of adoptions and claims. So each such call got a promise, which preempted the rightful writer, and was refused afterwards.
The same held for a forced acquisition of an ephemeral key without a lease, and for the other members of a commit of which a node refused one.

**Fix.** After such a refusal the writer marks the key. Its next `Prepare` has `IsReadOnly`: the origin runs a barrier, and returns its saved record and floor without a promise.
The writer applies the usual rules to them. If they allow the call, it clears the mark and runs phase 1, which decides again. A commit sends its marked member first, alone.

A read never permits a write. It refuses on the evidence of a node's own refusal: the saved record after a barrier.
A marked key has no write of unknown outcome in its queue, since the mark is set as a batch fails and is cleared before phase 2.

**Rejected on paper.** A read before every phase 1 under a claim slows each put that follows an expiry or an eviction. A delay after a refusal cannot know the other writer's latency.

**Result.** Both scripts pass in 3 runs. The adoption takes 2 s, beside 850 refused calls.

**Cost.** The call that succeeds after such a refusal takes one more round trip and a barrier. Marked keys count toward `WithMaxCachedKeys`.
The first refused call still takes a promise, and so does the first after an eviction. The fix needs the new client and the new origin.

**Tests.** `TestRefusedPutsDoNotPreemptACreate`, `TestRefusedAcquisitionsDoNotPreemptAnAdopter`, `TestRefusedPutsOfAPurgedKeyTakeNoPromise`,
`TestInvalidAcquisitionsDoNotPreemptAnEphemeralOwner` and `TestRefusedWriterTakesTheKeyOnceItMay`.
