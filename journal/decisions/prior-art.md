# What production stores do about handoff, truncation and tombstones

The problem: the requirements name three failures that appear only at scale, and each has broken a well-known store. This entry
records what we took from a survey of their documentation and bug trackers, made before any code. None of it is our measurement.

## Handoff

- Cassandra (before its consensus-ordered metadata) and ScyllaDB (before Raft topology) changed membership by gossip. ScyllaDB could
  stream a range from one stale survivor and lose quorum writes. Riak lost recent writes during joins under Jepsen.
- Ceph remembers every replica set that may have taken writes, and blocks while one is unreachable. Garage writes to all live layouts.

Taken: order ring changes by consensus, put the epoch in every vote and pull, and never finish a handoff from a survivor that may
lack a saved write. Not taken: joint quorums (see [ownership.md](ownership.md)). Removing a voter first, with a mutual drain, gives a
two-voter set in which either member is a complete source, which is a simpler thing to copy from.

## Log truncation

- Kafka followers pull by offset and detect divergence by leader epoch. Couchbase cursors carry a history ID. Redis and Valkey fall
  back to a full snapshot, which can restart forever if writes overflow the buffer meanwhile.
- PouchDB and etcd 3.5.0 each stored a cursor ahead of its data, and skipped changes for good.

Taken: a cursor is (log epoch, entry), is logged after its data, and gets an explicit "lost" answer. The resync follows the log
between its steps, so it needs no buffer, and is resumable because equal digests cost nothing to skip.

## Tombstones

- Cassandra, Kafka, Riak and Aerospike purge after a delay, and each can revive a key when a replica is away for longer.
- Riak restarted counters after a purge, so that a late tombstone deleted a re-created key.

Taken: no timeout decides safety. A purge needs every voter's confirmation; a generation floor replaces the tombstone; a replica
that was not a voter at the time must resync one-way. The 10 s delay that remains only lets a retried delete find its tombstone.

## Old and empty disks

Kafka, Redis, Riak and NATS have each trusted a node that came back with less than it had acknowledged. A restored backup looks
clean, so only other nodes can tell. Taken: a disk ID in the ring, and witnesses that remember each node's last position.
