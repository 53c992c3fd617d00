# An adoption's unanswered acquisition ended a loss

**How it showed.** Seed 81510136 with `-ticks`, at 1d104863. A name lost a key, and adopted the name that had taken it. `Adopt` omitted the key, and the adopter's next write created it again, against O1.

**Cause.** The adoption's acquisition was saved, which took the adopter off the former owners, but its reply was late. The value then expired. The repetition found the key absent and reported a refusal, so the program had never seen the key return.

**Fix.** The writer caches the loss before such an acquisition, and only its success or an unknown outcome ends that. `TestUnreportedResumptionOfAnAdoptedKeyEndsNoLoss` fails without the fix, and also checks that a name that never lost the key may create it.

**Left.** The record no longer has the loss, so a later process, or a writer that has evicted the key from its cache, can create the key. That is so after any acquisition with an unknown outcome, and the guarantees now say it. The simulator's checker takes a refused resumption as not applied, so it still reports that case: seed 81113896, where the name's next process deletes the absent key.
