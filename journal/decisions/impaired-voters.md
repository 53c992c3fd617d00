# Voters that report and cannot vote

## Problem

The controller knew only heartbeats. A node with a frozen file system, or cut off from its neighbors but not from the leader, stayed a voter for
good. Nothing showed until a neighbor crashed, and then its ranges stopped.

## Evidence

| option | verdict |
|---|---|
| Lag | An overloaded voter lags too, and so does the healthy neighbor of two failed ones |
| The replica's suspicion of a neighbor | It fires after 15 ms, and ends when the node has lost the range. A replaced node would take back its arc, fail to copy it, and be replaced again |
| **The age of the oldest commit, and probes of silent neighbors on connections of their own** | A probe continues until it is answered, whatever the ring. Any message from the neighbor also clears it, so a saturated link is not a cut one |

A report about a node that has just restarted is outdated. A cut therefore counts only once both ends have reported for 3 s. A new leader has no
such history, so the decision is part of the replicated state.

## Which end

Demoting both ends of a link would cost two nodes. The controller keeps the nodes with the fewest cuts first, and demotes a node only if it is
cut from one that was kept. An isolated node then goes, and not its four neighbors. The node counts as down in all its ranges, and not only in
those that it shares with the other end: only a replacement restores three good voters, and arcs are replaced whole.

## Result

Eight real processes under load, `--replace-after 10s`, and a neighbor killed 25 s after the fault, on a shared machine: the highest view lag after the kill
was 87 ms with a frozen disk, and 53 ms with a cut. Before, the ranges stopped. One run each.

A cut that lets new connections through and stalls only established ones was not detected. [stalled-link.md](../bugs/replication/stalled-link.md) says which now are.
