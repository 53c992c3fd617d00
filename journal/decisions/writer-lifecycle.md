# The start and the end of a writer

## Problems

| on real processes, at `64074c6` | cause | now |
|---|---|---|
| 50 zones repeated `OpenWriter` during an outage, and 49 were fenced | The failed call's request waited in a paused node, and was applied after the retry | 0 of 50 |
| A writer saved 10 of 10 puts, 3 s after `IsAlive` was false and its ephemeral key had gone | The fence spread only between neighbors, and two voters were cut off with the writer | It counts as alive until the partition ends |
| A running agent was fenced after 14,000 other names and a restart | The controller evicted the oldest names, open or not | It writes |
| An agent was fenced after one start on a full disk | It opened the name first, and stored the epoch second | It writes |

The simulator had missed the first two, because its opens never timed out and nothing read the events. Now a third of its opens have a deadline,
writers close, and a watcher checks each event. With the guard removed, seed 63 failed.

## A failed open

| option | verdict |
|---|---|
| Reuse the ID of the failed call | A restarted process has another |
| A deadline in the request | Needs a common clock |
| Withdraw the request | The withdrawal is as likely to be delayed, and a crash sends none |
| Send the released conditional open in a loop | No new message, but it cannot open an adopted name |
| **The request names the epoch that its caller saw** | Chosen. On a mismatch only a caller that still waits tries again |

Reopening a name costs one more round trip, but no commit: the leader answers a mismatch from memory, since a stale answer only causes another round.
A failed open can still fence an *earlier* writer. No protocol avoids that, because the last message is always in doubt.

A conditional open that failed may have advanced the name. Its retry carries the same **retry ID**, and the epochs issued under that ID do not count against it.
The agent stores the ID before it opens. I had rejected storing the open's own ID, since two clones of a state directory would then share an epoch; a retry always gets a new one.

## When a writer is dead

The leader sends each fence over the nodes' heartbeat sessions, and commits a confirmation once two voters of every range have it on disk.

| choice | rejected alternative |
|---|---|
| A quorum of each range | All voters: one dead node would delay every report until its demotion, and a rack failure kills zones and nodes together |
| The confirmation is replicated | In the leader's memory, a new leader would report every dead writer as alive while any range is cut off |
| Nodes ask the leader about the owners of their ephemeral keys | A second table spread between neighbors, with a format, a digest and a limit of its own |
| An end waits up to 100 ms for its confirmation | Two events for each close. I built that first, and it broke the C library's test, which was written from the manual |

A close now fences a writer without a lease too, or `IsAlive` would be false while its last writes could still be saved.

Asking the leader also repairs `recover --accept-data-loss`. An epoch's high bits name the Raft group that issued it, so a node asks about every owner from an
earlier group, and the leader enters one that it lacks with a lease of 15 s. A live writer renews within 3 s and gets its own lease back. Fencing all lost epochs was simpler, but would stop every zone.

## Forgotten names

Only a name whose fence is confirmed is evicted, closed ones before lapsed ones. The nodes keep a name [much longer](writer-names.md#at-the-limit), and a close at epoch E leaves E+1 in their table. So the leader
answers `IfEpoch` for an evicted name from its own node's table, exactly. An adoption skips an epoch, which tells it from a close. Refusing every evicted name would have fenced an agent that was merely stopped for a day.

## Epochs that no application used

`ringkv put` under the name of a crashed zone ended with a close, so takeover loops skipped that zone's players. A restart whose `OpenWriter` timed out after it had its epoch did the same.
Each open now records whether the name's last application had a lease that it never closed. The end of a tool's epoch, or of a failed open, restores that state. So the lapse of a crashed tool no longer gives away a closed zone either.

## Mixed versions

A replica of `64074c6` ignores unknown fields, so it would issue an epoch that newer replicas refuse, and the counters would part. The new rules for opens and evictions therefore start with an entry
that the leader commits once every node speaks version 3. An old node counts as having confirmed at once.

I first thought that confirmations and the reason of an end need no such gate, since an old replica that drops them behaves as before. But it then writes a snapshot without them and is upgraded,
and eviction reads both: the replicas would evict different names, and then issue different epochs. So a close counts as a lapse until that entry, the leader proposes it only while no fence is unconfirmed,
and it clears the unconfirmed marks of every replica. Marking every name as unconfirmed instead would have fenced the predecessor of each failed open, and reported dead writers as alive.

Afterwards the replicas ignore one that was downgraded. I also considered a snapshot that the old release cannot read, but it discards such a replica, so a full rollback would lose the controller.

## Many adoptions

A scan listed each adopted name in turn, so a zone restarted in 1.2 s instead of 12 ms after 2,000 adoptions. I first planned to mark an adoption as complete once all of its keys were acquired.
But a create with an unknown outcome can surface later, and would then belong to a writer whose scan never shows it. Instead each request carries the next 1,024 names, and the
voter says how many of them own nothing. The restart takes 16 ms, against 6 ms with no adoption (one run, 6 nodes on a shared machine).

## Crashed writers without a lease

Nothing ends such an epoch, so 59,918 names of 16 bytes filled the table of a real cluster, and it refused new ones. Evicting them would fence a zone that is only cut off, which is the fault that
this design removed. So `status` warns from 75%, and the operator decides with `ringkv writer close --force`. That closed all of them in 24 s (one run, 3 nodes on a shared machine), and a new name opened.
