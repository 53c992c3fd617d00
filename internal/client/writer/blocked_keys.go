package writer

import "fmt"

// ErrBlocked is the ErrNotOwner of a write that follows a failed commit with BlockKeysOnFailure.
var ErrBlocked = fmt.Errorf("%w: an earlier commit of the key with an Ack or a Send has failed, so acquire the key again", ErrNotOwner)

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
	if w.IsStopped() {
		return
	}
	if w.blocked == nil {
		w.blocked = blockedKeys{}
	}
	for index := range members {
		// An acquisition between two failures must not end the block of the second.
		if member := &members[index]; !member.IsOverwrite() && !member.IsInternal {
			w.blocked[member.Key] = max(w.blocked[member.Key], sequence)
			w.markBlocked(member.Key, sequence)
		}
	}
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

// unblockKey follows the save of operation. Only an acquisition whose result the application gets ends a block.
func (b blockedKeys) unblockKey(operation *Operation) {
	if len(b) > 0 && operation.isExplicitAcquisition() && operation.sequence > b[operation.Key] {
		delete(b, operation.Key)
	}
}
