# A test cluster took the port of another's stopped node

**Found by** a run of CI.

**How it showed.** Three of the agent's tests failed at once: two could not restart a node, and one `init` was refused on such a port.

**Cause.** `ringkvtest` drew random ports, and nothing held that of a stopped node.

**Fix.** A cluster keeps a UDP socket on each of its ports, and takes no port without one. Another program can still take a stopped node's port.

**Test.** `TestStoppedNodeKeepsItsPortReserved`.
