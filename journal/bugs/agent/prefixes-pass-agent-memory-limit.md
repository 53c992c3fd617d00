# Watched prefixes took the agent past `--max-bytes`

**Found by** the clients' tester, a model.

**How it showed.** 300,000 prefixes without keys took an agent of 32 MiB to 306 MiB, with `used_memory:0`.

**Cause.** Only the keys under a prefix counted, and a prefix takes about 1 KB.

**Fix.** The cache counts each prefix and each connection's hold of it. It refuses a hold that does not fit, before it counts it, so a refused watch drops no other prefix. The same run peaks at 64 MiB.

**Cost.** That run gets `OVERLOADED` after 30,000 prefixes. Their first 1/16 of the limit takes nothing from their keys, so a program whose keys just fit keeps working with up to about 56,000 short prefixes by default.

**Tests.** `TestPrefixesCountTowardTheMemoryLimit` and `TestGrownPrefixIsDroppedBesideManyOthers`.
