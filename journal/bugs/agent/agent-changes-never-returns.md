# `RKV.CHANGES` did not return while one tag kept changing

**Found by** the clients' tester, a model.

**How it showed.** With many subscribers of a hot `{tag}`, one `RKV.CHANGES` held the feed's mutex for as long as the writes went on.

**Cause.** To return no part of a commit, it read a tag's keys again until a pass found no new change of that tag.

**Fix.** It makes one more pass, and takes that pass's own items, which `View.Changes` yields as of one instant.

**Cost.** None.

**Test.** `TestTakeChangesReturnsWhileItsTagKeepsChanging`.
