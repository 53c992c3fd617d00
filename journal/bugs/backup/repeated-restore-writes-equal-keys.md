# A repeated restore wrote a key that was equal

**Found by** `TestRestoreFromAnotherClusterGivesEqualKeysNewVersions`, once, on a loaded machine. The second restore changed a key's version.

**Cause,** from the code. A read whose lag reached back before the tool's start counted as a difference, so its key was written. Only the final verification waited for a current read.

**Fix.** Every read of an import waits until it is current, within `--timeout`.

**Cost.** An import starts later by the cluster's lag. In a range without a quorum it fails at that read, instead of at its first write.

**Test.** The one above. None forces the late read.
