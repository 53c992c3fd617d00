# Controller

## Problem

The ring, the voter sets and the writer epochs need consensus, off the read and write path. The same code must run in the
simulator, where a seed has to replay exactly. Its replicas run on storage nodes, so they suffer the same wiped and restored disks.

## Raft without its randomness

`go.etcd.io/raft/v3` has no I/O, but draws election timeouts from `crypto/rand`. Only a leader ticks its `RawNode`, and a leader's
tick never reads that timeout. Followers campaign from a timer on the loop's seeded source. A follower that never ticks would
honor the leader's lease for ever, so it calls `ForgetLeader` on a vote request that comes after a timeout of silence. The
fault test runs seeds twice and compares trace hashes.

A follower also campaigns early when its connection to the leader fails; pre-vote makes a false alarm harmless. From killing
the leader to the next writer epoch (simulated, 100 seeds), this took the median from 956 ms to 40 ms and the maximum from 1,393 ms to
116 ms. A paused or powered-off leader still costs the election timeout, 1 to 1.5 s.

## Replicas that lost their state

**Empty.** A replica ID is random and is stored only with the Raft state. A node without the state has another ID, so the leader
removes the old member and adds a learner. Deriving the ID from the disk ID fails: a disk restored to before it held a replica
would come back as the same voter with an empty log.

**Rolled back.** Log positions do not cover metadata, so they cannot detect this. Each replica counts its durable Raft writes, and
every message carries the highest count that the sender knows of each replica. (This rule was [replaced](old-disks.md).) A restarted replica takes no part until all other
voters have shown their counts or, after 1 s, a majority or a leader has. Waiting for all would be safer, but one dead node would
then stop a restarted cluster, whose data path waits for the controller to confirm its disks. What remains undetectable is a rollback
whose every witness is unreachable for that second. A simulator seed did that, and two leaders committed different entries. The witness then rejected
the new leader's appends, which were repeated without delay for ever, and `recover` could not run. The witness now logs the conflict and discards its
replica (`TestControllerRecoversFromUnnoticedRollback`). The entries stay lost, and the group may need `recover`.

**Majority lost.** `recover --accept-data-loss` forms a new group, as `init` does, from the best surviving replica and the newest
ring. Ring versions, range epochs, writer epochs and the incarnation jump to the next multiple of 2^32, past anything that the lost group
issued. An old replica deletes its state when it sees such a ring. The command cannot tell a lost majority from a partition.
Two overlapping attempts once formed two groups (1 seed in about 400,000): the first member's log restarts at index 1, so until its election another replica
looked better. It now counts as a leader from the moment it forms the group.

## Removing a replica

A removed replica used to delete its state as soon as the leader had applied the removal. `TestLeaderDiskIsLostAsReplicaRemovalCommits` then loses the
leader's disk before the other two learn of the commit. They still count four voters, and need the deleted one. There were two causes:

| version | failures in 20 runs |
|---|---|
| first | 20 |
| the replica stays until an entry proposed after the removal has committed, which carries the commit index to a majority | 10 |
| also, the leader does not tell the replica of its removal | 0 |

I had not expected the second. A replica that knows of its removal cannot campaign, yet refuses its vote if its log is the longest.

## Delayed commands

Commands are hedged, forwarded and sent again to each new leader, so a duplicate can arrive at any time. The simulator saw `maintenance start` undo its `stop`.
The same fault let a `leave` remove a later node at that address, a refused `leave` succeed later, and a `recover` discard data in a later outage.

Random command IDs would catch duplicates, but not a first attempt that arrives after its successor, and need a table that expires. A deadline needs clocks.
So the first attempt only gets a **token**, a new ring version, and each node keeps the lowest token that may still change it. That costs one commit for each
command. A repeated `recover` now also returns what the first one lost. Without a leader, the token is the newest ring version, which a completed recovery raises.
A duplicate can still restart the controller in a partition that has seen no ring since its own command began.

## Stale reports

A heartbeat from a node's earlier process could restore an old disk ID or position. So the first heartbeat on a connection only gets
a session number and the last known position. The session counts once the node repeats both, which an ended process cannot do.
Changed positions are replicated once a second, so a new leader knows them to within about 2 s. A disk is confirmed only after a
commit, so a deposed leader confirms nothing.

## Failure detection

A new leader counts every node as just heard. Demotions wait 15 s after a restart of the whole group, and when over 40% of the nodes fall
silent. Suppressing them for good was the other option, but a range then never reaches the two-voter state that survives a further loss.

My first version applied that wait to every node. On 60 real processes, a node killed 4 s after a full restart was demoted after 11 s.
The wait now covers only nodes that have not been heard since its cause.

## Cost

A node sends one heartbeat a second, and gets ring changes as deltas: at once if they concern it, otherwise with its next
heartbeat. The leader announces itself to nodes that it does not hear. That also finds a wiped node whose `--join` lists only itself.

The idle leader was over the goal of 1% of a core. I guessed that its 60 writes a second were the cause, but wake-ups cost more.
At first no variant could be told apart, because Go's `sysmon` thread took 0.9% on every node; that was fixed in the transport.
Then, with three clusters of 60 processes side by side on one shared 32-core machine (load average about 50), three samples of 8 s each:

| leader | its CPU, % of a core | median node |
|---|---|---|
| answers every fourth heartbeat | 1.36, 1.13, 1.16 | 0.50 to 0.52 |
| has 64 nodes send at the same instant | 1.06, 1.08, 1.01 | 0.57 to 0.60 |
| both (chosen) | 0.92, 0.99, 0.92 | 0.56 |

The margin is thin, and an earlier run without alignment, on a busier machine, gave 1.6 to 2.2% whether or not every heartbeat was answered.
The next step would be rare heartbeats from idle nodes, with neighbors reporting silence instead.

On the same 60 processes, one run each: `init` took 0.7 s; a restart of all nodes was healthy again in 0.3 s with no ring change; a killed
node and a killed leader were each demoted after 3.6 s.

Simulated at 1,000 nodes (`go test ./internal/controller -run Tenth -nodes 1000 -v`), with copies that take 20 ms: the idle leader handles
1,272 messages and 91 KB a second. Replacing 100 failed nodes copies 1.00 shares for each, and 100 joins copy 0.85 each.

## Faults found

The full simulator found a leave that removed a node while a replica for it was proposed and not yet applied; every later leader
then panicked. The controller's own tests missed it, because they never mixed leaves with joins at that timing.

A test on real processes sometimes hung: a node whose `--join` named another cluster did not fail, because its own leader announced
itself first. A starting node now checks its join addresses apart from its search for a leader.

I checked the tests with 11 deliberate bugs. They missed 4, and 3 of those now have tests. The fourth drops the comparison of
session numbers, which the position check makes redundant in every schedule that I could construct.

## Limits

- A voter that reached the leader but not its neighbors was at first not demoted. [impaired-voters.md](impaired-voters.md) says how it now is.
- A new leader at first restarted the `--replace-after` timers, and no node voted for one with a full disk: see [delayed-replacement.md](../bugs/controller/delayed-replacement.md).
- A command that got no answer may still take effect later, though never after a later one for the same node.
- Applying a delta copies and validates the whole ring, so the CPU cost of a change still grows with the cluster.
