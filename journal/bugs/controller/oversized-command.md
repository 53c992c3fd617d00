# An oversized command dropped a node's link to the leader

**Found by** the guards' tester, a model, as a lead.

**How it showed.** A `status` with a name of 3 MiB grew to 18 MiB when it was forwarded, and the follower dropped its link again and again. A prefix of 3 MiB in `RKV.WRITERS` ended the agent's connections to the nodes.

**Cause.** Only the name of an open or an adoption had a limit, and JSON escapes a byte as up to six.

**Fix.** A node refuses a command whose encoding exceeds 64 KiB, or 2 MiB if it lists nodes or adoptions, before it queues it. The client refuses a watch's prefix or an adopted name of over 255 bytes with `ErrTooLarge`.

**Tests.** `TestOversizedCommandIsNotForwarded`, `TestEvictedNameCanBeRetired`.
