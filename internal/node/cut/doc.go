// Package cut takes and reads consistent cuts of a running cluster, for backups and for the archive.
//
// The [Participant] of each node opens a copy-on-write snapshot, such that no message that was sent after one
// snapshot arrives before another. The snapshots together are then a state that the cluster could have had.
// A [Coordinator] achieves that in one of two ways:
//
//   - For a backup it asks every node to hold its input. Let T be the time at which it stops waiting for their
//     answers. Each node whose hold has lasted until then opens its snapshot and resumes. So the cut has
//     every write that was saved before one of its own was issued, by any client.
//   - For the archive it chooses a new cut number. Every process passes its highest number on ahead of its messages,
//     and a node opens its snapshot when its number rises. No node waits. So with a write, the cut has what
//     the client of that write had read or saved before.
//
// For example, a client saves gold in one range, whose voters have their snapshots for number 8, and then a sword in another.
// The reply raised the client's number to 8, so the sword's voters open their snapshots before they take it. Cut 8 has neither write.
//
// The cut has, for each key, the newest record, saved or pending, in the snapshots of any two voters of one epoch
// that are valid for its slot. That is no older than any write saved before the cut began, because two quorums meet.
// Type capture decides validity. No clock is involved, and the other nodes may do anything.
//
// Both sides are deterministic state machines: call every method on the loop.
package cut
