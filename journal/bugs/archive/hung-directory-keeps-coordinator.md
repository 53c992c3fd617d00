# A coordinator whose directory hung kept its role

**Found by** the tester of the archive's fixes, a model.

**How it showed.** One worker's `open` in the archive's directory blocked, as on a hard NFS mount. No cut appeared for 200 s beside a healthy second worker, and nothing was logged.

**Cause.** Only requests to S3 had got a deadline. A directory checked its context before a system call, and then waited without a limit.

**Fix.** Each call runs on a goroutine, and its caller waits for at most 2 minutes. At most 1,024 calls run at once, since one that hangs keeps a thread. A `Create` whose caller has left links no file.

**Test.** `TestCallToAHungDirectoryEnds`.
