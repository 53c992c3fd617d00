# A read showed the value that `SET XX` had found absent

**Found by** the third tester of the agent, a model. 0.5 has it too.

**How it showed.** With no fault, `SET XX` of a cached key got nil 30 ms after its deadline, and the next `GET` had the old value: 38 of 2,194 rounds.

**Cause.** Phase 1 decides a condition at a voter, and only saved writes and plain reads were ordered with the agent's view. So expiry was one trigger among others.
The test found the reverse too: `SET NX` got nil for another name's new key, and `GET` then got nil.

**Fix.** The writer repeats its read-only phase 1 while the view of `OrderPlainReads`, which only the agent has, contradicts the refusal. It already waited that way for an expiry.
Passing the record to the view would not do: phase 1 returns no value, and a member of a commit must not arrive alone.

**Cost.** Such a refusal takes further round trips until the view has caught up, or has loaded the key. If that takes over `--write-timeout`, it gets `UNAVAILABLE`. A condition that is met costs nothing.

**Test.** `testGetFollowsUnmetCondition` failed in 4 of 5 runs without the fix.

**Updates had it too,** as the tester of this fix, a model, found: `GETDEL`, `PERSIST` and others take an absence from the refusal of an internal read, which did not wait. It now does, and the test covers three of them.
