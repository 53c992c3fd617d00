# A standby that caught up showed part of a commit

**Found by** the project's own check of promises, and the manual then stated it as a limit. The tester of the archive, a model, repeated it.

**How it showed.** After a pause of its follower, one `MGET` of two keys that every commit wrote together gave 1042 and 592. No cut had changed more than about 30 keys of their tag.

**Cause.** A follower that was behind merged up to 64 cuts, and wrote a tag with over 256 changes as several commits.

**Fix.** It scans a merge before it starts it, and halves the number of cuts until every tag fits in one commit and one page. The next merge may be twice as long.
A successor must reach the started cut in one step, which its predecessor has checked.

**Attempt.** Keeping the merge, and writing a large tag cut by cut within it, would let a successor write an older value than a reader has seen.

**Cost.** A merge is decoded twice, and up to about three times where it is too large. Beside a tag with over 128 changes in each cut, the follower applies single cuts. The speed of catching up was not measured.

**Test.** `TestCatchingUpKeepsEachTagWithinOneCommit`.

## Five partial reads, three commits apart

The same tester had seen five such reads in one run with messages, of keys that were only three commits apart. That is too few to change 256 keys, so it looked like another cause.
The run was repeated with a build of 0.5 that logs each split, and with the two keys at opposite ends of their tag, so that every split can show. One run of 170 s each:

| build | splits | partial reads |
|---|---|---|
| 0.5 | In 4 merges of 2 to 23 cuts, and in 1 single cut | Those printed came at the times of splits, with keys 1 to 60 commits apart |
| With the fix | In none of 1,809 merges, and in 5 single cuts | Only at the times of those cuts, as far as the checker printed them |

Each delivered message leaves up to three deleted keys, so a tag can pass 256 changes between two commits of its player. The small distances came just after faults, when outboxes probably delivered a backlog.
Two runs with the keys adjacent had 40 splits, none between them, and no partial read. So the five reads fit a split and nothing else that was seen. Whether it was of a merge or of one cut cannot be told any more.
One cut is the bound that S3 states, and a backlog of messages can reach it.

## A crowded slot

**Found by** the author of that fix, a model, by reading. One stored cut with over 112 MiB of changes in a slot was divided into pages, also within a small tag of that slot. About 115,000 changes of one large tag suffice.

**Fix.** A page that ends within a slot passes that slot's small tags on to the next page, whose cursor is the slot's start. The check of merges no longer needs a bound for a slot.
A follower now holds all small tags of one slot, and a successor applies such a slot again from its start. `TestCrowdedSlotSplitsNoSmallTag` fails without the fix.
