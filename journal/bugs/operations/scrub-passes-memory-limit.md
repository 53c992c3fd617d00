# `verify` took a small node past `--memory-bytes`

**Found by** CI: `TestNodeStaysWithinItsMemoryUnderOverload` failed once at 264 MiB of 256. In 10 runs `544aa63` peaked at 216 to 254 MiB.

**Wrong guess.** I blamed a late garbage collection under the overload, and lowered `GOGC` for small nodes. That gave 208 to 275 MiB.

**Cause.** A heap profile at the peak showed 190 MB of buffers of the scrub that the test runs afterwards. It kept 16 steps outstanding, each of at least one value, however large.

**Fix.** A scrub starts a further step only while its values take under a sixteenth of the store's memory. The test then peaked at 200 to 213 MiB in 18 runs.

**Cost.** On a node under about 2 GiB, `verify` reads fewer large values at once.

**Test.** `TestScrubOfLargeValuesKeepsToItsShareOfTheMemory`.
