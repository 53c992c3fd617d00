# The check for a deleted file trusted `stat` too far

**Found by** a model that read the code against the system calls' manuals.

**How it showed.** Only in tests. A failure of `stat` with `EACCES`, `ENOMEM` or `ESTALE` stopped the node. And ext4 gave a file that was deleted and created again the same inode number, so that it passed the check while its descriptor was closed.

**Cause.** [The check](deleted-log-acknowledges.md) took every error for a deletion, and device and inode for an identity.

**Fix.** Only `ENOENT`, `ENOTDIR` and another identity stop the node. After any other error the commit waits and the check is repeated, so the node counts as one with a stalled disk. On Linux the identity includes the birth time from `statx`.

**Cost.** A node needs Linux 4.11. The call stays on the event loop, where it can block on NFS or FUSE: a worker would add a thread's wake-up to each commit. A file that is replaced within one tick of its creation still passes.

**Tests.** `TestWritesWaitWhileThePathOfTheLogCannotBeChecked`, `TestRecreatedFileHasAnotherID`.
