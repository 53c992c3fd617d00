# Clients stayed at the relay of a rack that was cut off

**Found by** the clients' tester, a model. One of three racks, with its relay, lost the other two. A client that still reached the healthy relay saved nothing for up to 74 s, while its lease stayed alive.

**Cause.** A relay counted a stale range as unreachable only if none of its voters answered. With racks, each range has a voter in the relay's rack, so the relay reported no problem.

**Fix.** It counts a stale range unless a quorum of its voters answers. A client still leaves only for a relay that misses at most half as many ranges, so a range that has lost its quorum for all relays moves nobody.

**Cost.** Such a range now shows in `relay_unreachable_ranges` of every relay, and in its alert. After a stall of the healthy relay, a client can spend 1 to 2 s at the other one.

**Test.** `TestAClientLeavesARelayThatReachesOneVoterOfEachRange`.
