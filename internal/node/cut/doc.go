// Package cut takes and reads a consistent cut of a running cluster: if the cut has
// a write, it has every write that was saved before that one was issued, or a newer
// write to that key.
//
// A [Coordinator] asks the [Participant] of every node to hold its input. Let T be
// the time at which it stops waiting for their answers. It then asks the nodes that
// have answered to capture a copy-on-write snapshot and resume. A node does so only
// if its hold has lasted until then. So each snapshot was taken after T, and has only
// records that arrived before T.
//
// The cut has, for each key, the newest record, saved or pending, in the snapshots
// of any two voters of one epoch. That is what phase 1 would have returned at T. It
// was issued before T, and is no older than any write saved before T, because two
// quorums meet. No clock is involved, and the other nodes may do anything.
//
// Both sides are deterministic state machines: call every method on the loop.
package cut
