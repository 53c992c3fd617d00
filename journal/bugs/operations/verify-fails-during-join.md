# verify failed while nodes joined

**Found by** a benchmark run, and shown again by the tester of known answers, a model.

**How it showed.** While 10 nodes joined 5, 3 of 160 runs printed `NOT VERIFIED` and exited with 1, though no replica differed.

**Cause.** `verify` made three attempts on the whole ring, and any change of any range spoiled one.

**Fix.** It keeps each range that has passed. It repeats a range whose epoch has changed, or whose voter has another ring, the latter only shortly after a change.
Any other failure is an answer. At `--timeout` the exit code is 2.

**Cost.** Without `--timeout`, `verify` runs for as long as its remaining ranges keep changing.

**Test.** `TestVerifyRepeatsARangeUntilItStopsChanging`.
