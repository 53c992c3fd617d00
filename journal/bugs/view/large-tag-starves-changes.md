# The commits of one large tag took all of a slow client's credit

**Found by** the tester of histories, a model.

**How it showed.** With 10 MB of changing keys under one tag on a link of 5 MB/s, plain values were up to 41 s old, and the lag was 50 s after 50 s.

**Cause.** A group is sent whole, so it overdraws the credit, and the next one took all that returned. In the same way, two ranges' groups starved a third's, and one range's plain changes another's groups.

**Fix.** After an update of groups has exhausted the credit, plain changes may send as many bytes first, and the streams take turns. Otherwise groups go first, with half of the credit.
In the same run, plain values were at most 3 s old, and the lag at most 4.7 s.

**First attempt.** Counting any other bytes as the turn of the others let two large tags alternate, and starve a third.

**Cost.** That tag's values were up to 5.7 s old, and up to 4.9 s before.

**Tests.** `TestLargeTagSharesTheCreditOfASlowView` and `TestSmallCommitsDoNotFlushChangesBeforeATick`.
