# A relay served a client of another cluster, and a cluster that was gone

**Found by** the relay tester, a model, on 0.5.

**How it showed.** Clients had the relays of two clusters, and theirs died just after they connected. About one in eight loaded the other cluster's value, and kept it with a low lag.
After a cluster was formed anew at its addresses, half of the new clients joined the deleted one through a relay that had not been restarted.

**Cause.** Only probes were checked for their cluster, and a standby's first probe may precede the client's first ring. The relay's own channel answered any `Hello`, without a ring if the client's version was as high.
And a relay took nodes that refused it as another cluster's for silent ones, so it stayed ready.

**Fix.** The relay refuses such a `Hello`, as a node does, and reads nothing more from that channel. A relay that is connected to no node, and that a node of another cluster has refused, is not ready and says why.

**Cost.** A relay that is cut off from its nodes while another cluster answers at one of their addresses takes no new client. Its clients stay.

**What remains.** A relay that hears from no cluster cannot know that its own is gone, and serves its cache with a growing lag. `Config.ClusterID` keeps a new client from it.

**Tests.** `TestEveryChannelOfARelayRefusesAnotherCluster`, `TestRelayOfAReplacedClusterTakesNoNewClient`. Its first form restarted the old nodes beside the other cluster, which they rightly refused to run with.
