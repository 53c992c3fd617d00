# New nodes that listed each other in `--join` were slow to join

**Found by** the history tester, a model, as a lead.

**How it showed.** Six real nodes that listed one member and each other needed 10 to 24 s to join. `status --wait` succeeded meanwhile.

**Cause.** A node without a ring doubled its delay, up to 8 s, after every address, also one at which no member ran.

**Fix.** A node that has no cluster says so in its redirect. The new node passes such addresses, and those that refuse the connection, without a backoff: up to 16, and again after each answer of a member. The six nodes join in 0.6 s.

**Failed attempt.** Dividing every delay by the number of addresses overloaded the members. On simulated slow machines, a join of 900 nodes took 106 s instead of 44 s.

**Cost.** Each node makes one more pass through its addresses before `init`. A node that has found no member in that pass still backs off at each address.

**Tests.** `TestNewNodeFindsTheOnlyMemberAmongItsJoinAddresses`, `TestNewNodeSkipsStoppedJoinAddressesAgainAfterAMemberHasAnswered`, `TestNodesWithoutAClusterBackOff`.
