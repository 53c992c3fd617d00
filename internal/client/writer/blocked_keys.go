package writer

import (
	"errors"
	"fmt"
)

// ErrBlocked is the ErrNotOwner of a write that follows a failed commit with BlockKeysOnFailure, or an acquisition of a lost key whose outcome is unknown.
var ErrBlocked = fmt.Errorf("%w: an earlier commit of the key with an Ack or a Send has failed, or its acquisition has returned no value, so acquire the key again", ErrNotOwner)

// blockedKeys holds the keys whose writes fail until they are acquired, each with the sequence after which they do.
//
// For example, a zone adds a gift to a player in its memory, and the commit that acknowledges the gift fails. The next put
// of the player would save the gift without the acknowledgement, and the message would be applied a second time.
type blockedKeys map[string]uint64

// BlockKeysOnFailure makes a failure of o, which has members, block their keys. An overwrite is exempt, and so is a member with IsInternal.
func (o *Operation) BlockKeysOnFailure() { o.commit.blocksKeys = true }

// BlockKeys blocks the keys of members, as if their commit had been submitted now and had failed.
func (w *Writer) BlockKeys(members []Operation) { w.blockKeys(members, w.newSequence()) }

func (w *Writer) blockKeys(members []Operation, sequence uint64) {
	for index := range members {
		if member := &members[index]; !member.IsOverwrite() && !member.IsInternal {
			w.blockKey(member.Key, sequence)
		}
	}
}

func (w *Writer) blockKey(key string, sequence uint64) {
	if w.IsStopped() {
		return
	}
	if w.blocked == nil {
		w.blocked = blockedKeys{}
	}
	// An acquisition between two failures must not end the block of the second.
	w.blocked[key] = max(w.blocked[key], sequence)
	w.markBlocked(key, sequence)
}

// markBlocked marks the queued writes of key that follow sequence.
func (w *Writer) markBlocked(key string, sequence uint64) {
	if queue := w.keys.findQueue(key); queue != nil {
		for operation := queue.tail; operation != nil && operation.sequence > sequence; operation = operation.previous {
			operation.isBlocked = !operation.Kind.Acquires()
		}
	}
}

// IsBlocked reports whether a write of key would fail with ErrBlocked.
func (w *Writer) IsBlocked(key string) bool { return len(w.blocked) > 0 && w.blocked[key] != 0 }

// updateBlock follows the end of an explicit acquisition with err. One that may have ended a loss, and has returned no value, blocks its key instead.
func (w *Writer) updateBlock(acquisition *Operation, err error) {
	if err == nil {
		w.blocked.unblockKey(acquisition.Key, acquisition.sequence)
	} else if acquisition.Effect == EffectEndsLoss && errors.Is(err, ErrOutcomeUnknown) {
		w.blockKey(acquisition.Key, acquisition.sequence)
	}
}

// unblockKey follows the delivery to the application of the value that the acquisition with sequence has returned.
func (b blockedKeys) unblockKey(key string, sequence uint64) {
	if len(b) > 0 && sequence > b[key] {
		delete(b, key)
	}
}
