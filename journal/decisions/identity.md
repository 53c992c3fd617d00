# A node is its ID

## Problem

The ring, the controller's sessions, its Raft connections and a client's connections all took an address for a node. Four failures followed:

| setup | result |
|---|---|
| A client's name for B resolved to C's IP address | C answered twice, which counted as a quorum: `Writer.Scan` listed 0 of 100 keys, with no error |
| Two of three nodes exchanged IP addresses, with 3 s of stale DNS | No leader for good. Each Raft connection stayed open to the wrong replica, which dropped its messages silently |
| All nodes restarted on new IP addresses | None started |
| The cluster was formed again under a running client | "No quorum" from a healthy cluster: the client dropped the reason for the refusal |

The simulator had missed all four, because an address there always led to the same machine.

## Checking the receiver

| option | verdict |
|---|---|
| The reply names its sender, and the client checks | The node has by then executed the requests that were pipelined behind `Hello`, or the client waits a round trip before each first request |
| The transport's preamble carries the IDs | The simulator would not run the check |
| **The first message names the expected receiver, and any other closes the connection** | No added round trip. The redial resolves the name again |

## Finding nodes that moved

Only a leader can put a new address in the ring, and an election needs the addresses.

| option | verdict |
|---|---|
| An operator's command that rewrites the addresses offline | A manual step |
| Gossip with a stored counter for each node | A restored disk turns the counter back, and an outdated entry then wins |
| **Hints that expire.** A node that has moved or has no leader repeats its own address; second-hand hints are not passed on | Nothing is stored, and nothing circulates. A wrong hint costs a refused connection |

## Which ID a process gets

- The ID follows the admitted disk. A new disk inherits the ID of the member at its address, since that is how a disk is replaced.
- Letting a new disk keep its old ID at any address was rejected: a clone that has noticed its own rollback would replace the original at the original's next restart.
- When a node takes the address of a silent member, that member gets the address that became free. A placeholder, or repeated addresses,
  would have made `leave ADDRESS` ambiguous. After an exchange the guess is right, even if one of the two disks is empty.
- The old refusal to start at another address also kept a clone of a running node out. Three checks replace it: the leader refuses a second
  address while the first reports, a neighbor while the first connection answers, and a controller replica within a heartbeat of the first's
  last message. A clone and its original on two sides of a partition remain undetected, as they were at one address.

## What the tests found

An empty disk at the address of an intact, stopped node reported another replica ID. The leader took the replica for lost and proposed its
removal. The intact node returned, acknowledged its own removal, and left a group of one live and one dead replica, with no leader for good.
The same could follow a start on an unmounted volume. A replica now counts as lost only once the ring has admitted the new disk.

## Left as it is

A refused connection to a controller replica's last address counts as evidence that it is stopped, and an empty disk there as evidence that it is
lost. If the replica runs at a new address behind a partition, both are wrong. They matter only if another replica's disk is rolled back at the same time.
