# Old disks

[old-disk-votes.md](../bugs/replication/old-disk-votes.md) has since closed the window and the stall that this page leaves open. [refused-connection.md](../bugs/controller/refused-connection.md) replaces its use of refused connections.

## Problem

The first release told a copied directory from the original by the change time of its lock file. Four runs on real processes broke that:

| run | result | cause |
|---|---|---|
| `rsync -a` back into the directory | An old value, then a saved put overwritten | `rsync` skips the unchanged lock file |
| A block-level snapshot | An old value with a lag of 2.7 ms | Nothing in the files can differ |
| `chown`, then a restart with 1 of 6 nodes absent | 0 of 200 writes | Every node took itself for a copy, and waited for all neighbors |
| Three voters started once before their volumes were mounted | The intact disks were refused | The ring took each new disk ID at once |

Behind the first two was a hole in the protocol: the controller confirmed a disk by a Raft commit, and the rolled-back node's own replica
counted toward that majority.

## Options

**Another mark in the files** (inode number, birth time, an extended attribute). Each misses a block-level snapshot, and each has a
harmless operation that trips it. Not built.

**Wait for every neighbor at each start.** Exact, but one dead node would stop its ranges' other voters after a power loss, at any size.

**Wait for witnesses that meet every majority.** Chosen. A majority that includes the restarted replica has one other of 3 replicas, or two
others of 5. So it needs both others of 3, or 3 of the other 4. Five replicas then restart with one dead, and three do not.

That rule alone makes a 3-node cluster wait whenever one node restarts while another is down, which the first release did not. Most
of those cases can be decided. A replica that kept running knows that the other two committed nothing without it if, at all times,
one of them either answered it or refused its connections. Such a **current** replica is witness enough. A pause, or silence from both,
ends that until it has followed a leader again. A machine that is powered off refuses nothing, so two machines off at once still mean a wait.

## What the tests found

- **Stamps are not enough.** A leader applies an entry when the follower's acknowledgement arrives, and stores that follower's stamp only with
  its next write. Killed in between, it held the entry but no evidence. The rolled-back follower and a stale one then elected each other, and
  writer epoch 1 was issued twice (6 of 20 runs of `TestReplicaThatMissedCommitsDoesNotVouch`). One more sync before each apply would fix only
  the leader, not the other followers of 5. A restarted replica now also refuses candidates whose log is shorter than a witness's.
- The data path has the same gap, because positions are stored every 200 ms. So every start drains the other voters before it votes, as
  only a copy did before. That drain must be durable first, since a pull is answered only up to the durable end of the log.
- A drain of a node that is itself restoring is no barrier. The first release marked this on the connection, where it outlived the state. It is now on each request.
- With two voters, the other voter's word is not enough: the restored node alone may have been the source of a later voter set.
- Waiting for a witness that has lost its own replica never ends (simulator seed 3666: a restore to before the node had that replica).
  A node that answers without the replica now counts, unless it is further ahead and may have left the group normally.
- A full disk cannot finish a drain, so it skips that step once the controller has confirmed it. Otherwise three full nodes could not restart and take deletes. It now does so only if another replica is full too.

## What a long run found

Six of 420,000 simulator seeds failed here.

- **An old envelope vouched for a new disk** (seed 1908546). A replica dialed a peer just after it was cut off, and queued envelopes that called it current. The dial
  completed after an outage, at a process that had started from an old snapshot. The two elected a leader without their only witness, and a committed entry was lost.
  Each connection now has a random token, and an envelope testifies only if it echoes the receiver's. A limit on an envelope's age would need a common clock.
- The same token shows a connection that leads to the wrong, paused node and would never fail (seed 1921108).
- **A wait for a node that had left the group normally** never ended, if the replica that replaced it had lost its disk (four seeds; in one of them only the applied ring was behind). The
  group of the newest ring now testifies in its place. Accepting the longest log of any witness was simpler, but ignores a new member that is only absent.
- A restarted replica could verify itself before it had replayed its log, while its snapshot named it as the only voter. It then needed no witness, and a rolled-back node lost a saved write (an earlier run).

## One rule for whom a restarted node pulls

Seed 1202538 lost a write whose other holder was being removed. Its fix added a second predicate for that voter, with a timeout of its own. Directed tests then lost the same write in three more ways:

| the other holder | why it was skipped |
|---|---|
| Runs, but refuses the pull until the controller has confirmed its own disk | The timeout |
| Is the outgoing voter of a swap | Only the incoming voter pulled it, and any two of the old three satisfy that one |
| Runs, while the restarted node is full | A full node skipped every pull |

The node now waits for every voter and outgoing voter that is connected. A restoring pull no longer needs the source's ring to be durable, so a disk that hangs does not prolong that wait.

I first left it at that, believing that a node must trust its disk before it serves, or an old one could revive purged keys. Seed 7300832 then stopped a range for as long as one link was down: two voters had restarted, and one of them could not reach
the leader. But a node stores its neighbors' positions before each purge. So a disk that has the puller's stored position and cursor is newer than the puller's purges, and may serve it at once.

That stall is not gone. In seed 20018511 of `7f205ca`, all three nodes of a cluster crash, and the link between node 3 and the leader then stays down. Node 3 cannot have its disk confirmed, and is removed.
Node 2 has no cursor in its log, so node 3 refuses the restoring pull, and node 2 awaits it. The range saves nothing while the link is down. No write is lost. It is open: node 2 could relay
node 3's confirmation, or node 3 could serve a resync that only adds records.

My first version waited for a voter whose removal had ended, because a removal ends within its epoch: 3 of 2,000 seeds stalled.

Two cases remain. An unreachable holder looks exactly like a dead one beside an intact disk, so waiting for it would stop a range after every restart with one node dead.
And two full replicas may each lack what the other holds, so neither could ever vote for a delete. Both also need a rollback that no witness saw.

## The window that remains

With a neighbor absent, a node relies on the positions that its other neighbors and the controller stored. Neighbors store them every 200 ms.
The leader stored them once a heartbeat, up to 2.3 s after a write; it now does so on each tick, which gives 1.3 s.

Two voters that are cut off from everything else can widen that window. Closing it would need them to stop saving writes without a third
node, which would turn a loss of the controller and one neighbor into an outage. I kept the availability.

## Unmounted volumes

Letting the ring take an old disk ID back would need a record of the roles that it had, and a proof that nothing was saved since. It is
simpler never to give it up while it matters: a node with another disk counts as down, its roles end by the ordinary removal, which never
goes below a quorum, and only then is the new ID admitted. A replaced disk waits one drain longer for its copy to start.
