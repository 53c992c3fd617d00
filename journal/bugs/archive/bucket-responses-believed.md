# Readers believed every absence and order, and waited for ever

**Found by** a review of the assumptions about outside services, and the testers of the archive and of other systems' bug reports, all models.

| how it showed | cause | fix |
|---|---|---|
| `restore --time latest` restored cut 10 of 32 | It took the first name of a listing that had no order | A page is checked before its first name is used. `archive run` lists eight random names at its start |
| A standby's lag was too low after a gateway's 404 | minio-go gives `NoSuchKey` to any 404 | Only an error document of S3 proves an absence |
| A follower exited while its directory was unmounted | `ENOENT` counted as an empty archive | An absence counts only while the descriptor exists |
| One stalled listing stopped all cuts, and one closed connection failed a restore | A listing had no deadline, and the library repeats nothing once headers have arrived | Each request or page has three attempts, of 10, 30 and 80 s beside a term for its size |
| An export to a stalled bucket ignored SIGTERM | The requests of a backup in a bucket had no deadline | They take the same path, and an import reads in ranges of 16 MiB of one version |
| A coordinator with a silent path kept its role | It resigned after eight failed rounds, of minutes each | One timeout suffices. The takeover took 121 s |
| A chunked response read as damage | Its unknown length counted as zero | The body is read to its end |
| Thinning stopped beside a worker without a bucket | It stayed a member, and nobody else made its merges | It leaves after 10 s and 8 rounds without an answer, and joins once it has one. The first worker also makes the merges that are still missing at their worker's next turn |
| The image could reach no HTTPS bucket | It had no root certificates | It copies those of the build stage |

**Wrong guesses.** The check of the error document first covered `import` too. Its `HEAD` has no body, so every absent backup became a gateway's fault.
Taking over the merges alone failed its script: each round still waited 250 ms for the isolated worker, so its next turn came late.

**Cost.** Eight more objects at a worker's start. A small request that takes over 10 s is sent again. When merges are behind, the first worker may repeat one that another is making.

**Left.** A well-formed `NoSuchKey` for an object that exists breaks the contract of S3. It causes an error and no wrong restore, but a follower would understate the lag.

**Tests.** `TestFaultyResponseGivesTheRightResultOrAnError`, `TestUnmountedDirectoryProvesNoAbsence`, `TestWorkerRefusesABucketThatListsInAnotherOrder`, `TestFirstWorkerMergesTheRunsThatAnotherLeavesUndone`, `TestWorkerWithoutItsBucketLeavesUntilThatReturns`.
The resignation and the image have only the testers' scripts.
