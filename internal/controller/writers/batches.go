package writers

import (
	"encoding/base64"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxOpenBatches limits the batches that are proposed and not applied, and so the time for which they can occupy a loop at once.
	maxOpenBatches = 8
	// maxQueuedChanges limits the changes that wait for a batch. It exceeds the closes of a restart of 100,000 names.
	maxQueuedChanges = 1 << 17
)

// ChangeBatch is the opens, confirmations and closes of one entry, which apply in order. It needs format version 6.
type ChangeBatch struct {
	// changes set only Writer, ConfirmedOpen, EndedWriters and EndCause.
	changes []Change
	// results has the reply to each of changes, once they are applied.
	results []wire.CommandReply
}

// MarshalText implements encoding.TextMarshaler. Every replica decodes a batch on its loop, so it is not JSON.
func (b *ChangeBatch) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, wire.EncodeFields(b.transcode)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *ChangeBatch) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return wire.DecodeFields(data, b.transcode)
}

// transcode defines a stored format.
func (b *ChangeBatch) transcode(c *wire.Codec) {
	wire.List(c, &b.changes, func(c *wire.Codec, change *Change) {
		wire.Optional(c, &change.Writer, transcodeOpenChange)
		wire.Optional(c, &change.ConfirmedOpen, transcodeIdentity)
		wire.List(c, &change.EndedWriters, transcodeIdentity)
		wire.Integer(c, &change.EndCause)
	})
}

func transcodeOpenChange(c *wire.Codec, change *OpenChange) {
	c.String(&change.Name)
	c.Flags(&change.IsRetirement, &change.IsWithdrawal)
	wire.Integer(c, &change.OpenID)
	wire.Optional(c, &change.ExpectedEpoch, wire.Integer)
	wire.Optional(c, &change.Guard, wire.TranscodeOpenGuard)
	wire.Integer(c, &change.LeaseMilliseconds)
	wire.Integer(c, &change.NodeFence)
}

func transcodeIdentity(c *wire.Codec, writer *Identity) {
	wire.TranscodeUncachedWriter(c, (*record.Writer)(writer))
}

func (t *Table) applyBatch(batch *ChangeBatch) {
	batch.results = make([]wire.CommandReply, len(batch.changes))
	for index := range batch.changes {
		batch.results[index] = t.ApplyChange(&batch.changes[index])
	}
}

// appendNames appends the names of the changes that were not refused. A refused open must not restart the lease of a dead writer.
func (b *ChangeBatch) appendNames(names []string) []string {
	for index := range b.results {
		if b.results[index].Status == wire.StatusOK {
			names = b.changes[index].appendNames(names)
		}
	}
	return names
}

// changeQueue joins the changes that arrive during a commit into the next entry. A full batch does not wait for that commit.
type changeQueue struct {
	registry *Registry
	changes  []Change
	// proposers has the callback of each of changes.
	proposers []replyFunc
	openCount int
	// lastApplied is set by Registry.HandleChange, which precedes the answer to an entry's proposer.
	lastApplied *ChangeBatch
}

// proposeChange is Leader.ProposeChange for a change that a ChangeBatch can hold.
func (q *changeQueue) proposeChange(change Change, done replyFunc) {
	switch r := q.registry; {
	case r.Table.formatVersion < wire.FormatVersion6:
		r.Leader.ProposeChange(change, done)
	case len(q.changes) >= maxQueuedChanges:
		done(wire.NewFailure(wire.StatusOverloaded, "the controller leader has %d queued changes of writer names", len(q.changes)))
	default:
		q.changes, q.proposers = append(q.changes, change), append(q.proposers, done)
		q.proposeBatches()
	}
}

func (q *changeQueue) proposeBatches() {
	for len(q.changes) > 0 && q.openCount == 0 || len(q.changes) >= maxWritersPerEntry && q.openCount < maxOpenBatches {
		count := min(len(q.changes), maxWritersPerEntry)
		batch, proposers := &ChangeBatch{changes: q.changes[:count]}, q.proposers[:count]
		q.changes, q.proposers = q.changes[count:], q.proposers[count:]
		q.openCount++
		q.registry.Leader.ProposeChange(Change{Batch: batch}, func(reply wire.CommandReply) {
			for index, done := range proposers {
				if reply.Status == wire.StatusOK {
					done(q.lastApplied.results[index])
				} else {
					done(reply)
				}
			}
			q.openCount--
			q.proposeBatches()
		})
	}
}
