# A commit repeats without end below one voter's floor

**Found by** the simulator, in seed 37, after an unrelated change had shifted its timing. It was not staged on real processes, where it needs a moment between two voters' purges.

**How it showed.** With no fault, a commit of two keys was preempted over 400 times in 30 s.

**Cause.** Two voters held an abandoned promise of generation 2 for one absent key. The third had purged it, and a sale had raised its slot's floor to 10,008.
Phase 1 of that key ran at one of the two, whose quorum gave it generation 3. The commit went to the third, which refused it. A floor is no log entry, so no pull passed it on, and each repetition gained one generation.

**Failed attempt.** The first fix acted on every refusal. The tester of that change, a model, delayed a commit by 28 s on real processes: the promise's purge then raised the key floor, and the key's only writer got `NOTOWNER`.

**Fix.** An origin that refuses a commit again, at a higher generation, logs a promise above the floor for each such key. The others pull it, and the next phase 1 exceeds it. A higher promise is always safe, and clients of every release gain.
A plain write is left as it is, since both of its phases prefer one origin.

**Test.** `TestPhaseOneElsewhereExceedsTheFloorThatRefusedACommit`, and seed 37.
