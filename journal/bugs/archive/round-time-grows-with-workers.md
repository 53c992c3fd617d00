# Each worker lengthened every round by a request to the bucket

**Found by** the tester of the archive's fixes, a model.

**How it showed.** With 80 ms for each request, 8 workers made a cut every 1.0 to 1.2 s, and one worker every 0.5 s. 0.5 took 0.49 s with 8.

**Cause.** The new check that another worker's files are in the coordinator's bucket ran for one share after another.

**Fix.** The coordinator collects all shares, checks them at once, and writes those again that fail.

**Test.** `TestSharesAreCheckedAtOnce`.
