# A Windows node synced no directory (partly open)

**Found by** the author of the port, a model. The manual stated it as a limit, and a reviewer, a model, rejected that.

**How it could show.** After a power loss, a new or renamed log may be missing, with its saved writes. That was never observed.

**Fix.** The directory is opened for writing and flushed. An error is ignored, since Windows documents the call only for files, and an ancestor may deny the access.

**Open.** The call succeeds under Wine, in one run by hand. No test shows its effect, which takes a power loss on real Windows, so the manual keeps its warning.
