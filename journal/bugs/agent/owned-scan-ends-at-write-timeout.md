# `RKV.OWNED` ended before its wait for a silent voter

**Found by** the tester of claims and delayed writes, a model.

**How it showed.** With one voter unreachable, `RKV.OWNED` ended with success after `--write-timeout`, 5 s, although a new writer's scan [waits 8 s](../replication/create-appears-after-scan.md) for that voter's list or removal.
On real processes with a timeout of 1.2 s, 18 to 24 unacknowledged creates appeared after each of three scans.

**Cause.** The command's deadline cancelled the scan. A scan that had the keys of a quorum in every range then ended without an error. A `Config.Timeout` under 7 s ended the wait of `Writer.Scan` likewise.

**Fix.** While only a last voter is missing, the command replies after 0.5 s with a cursor and a page that may be empty, as `SCAN` allows. The next command goes on waiting.
A deadline that cancels the scan is now always an error, and `Config.Timeout` no longer ends the wait. In three further scans no key appeared.

**Rejected.** Only an error at the deadline: a zone's restart would fail whenever it cannot reach one node.

**Cost.** Each of those commands lists the affected ranges again, for at most 8 s.

**Tests.** `TestListingsEndOnlyAfterTheRemovalOfAStoppedVoter` and `TestListingAwaitsTheLastVoterForEveryAdoptedName`.
