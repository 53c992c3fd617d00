# The import of several rounds downloaded its backup 25 times

**Found by** the tester of the cuts' fixes, a model. It came with the [rounds](../../decisions/long-copies.md), and is in no release.

**How it showed.** The import of 104 MB from a bucket downloaded 2.3 to 2.9 GB.

**Cause.** The merge of rounds reads pages at scattered offsets, and `ObjectReader` fetched 16 MiB at each miss of its one buffer.

**Fix.** `ObjectReader` requests the bytes that it is asked for. The buffer is now in `visitFilePages`, which knows which reads are sequential, and reads each merged page in one call.

**Cost.** The merge makes one request for each page, one at a time, so a distant bucket's latency bounds it. Such a backup is still downloaded four times: 420 MB for 105 MB.

**Tests.** `TestObjectReaderRequestsOnlyTheBytesOfEachRead` and `TestMergeOfRoundsReadsEachPageOnceMore` fail without the fix.
