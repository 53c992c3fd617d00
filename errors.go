package ringkv

import (
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
)

// A failed write matches, under [errors.Is], exactly one of these errors. All but
// ErrOutcomeUnknown mean that the write was not applied and never will be.
var (
	// ErrUnavailable means that too few nodes could be reached, or that the
	// context ended before any had taken the write. A retry may succeed. An OpenWriter
	// or Adopt can match both this and ErrOutcomeUnknown, and may then have had an effect.
	ErrUnavailable = session.ErrUnavailable
	// ErrNotOwner means that the key belongs to another writer name, or that it was
	// released or lost and has not been acquired again. See [NotOwnerError].
	ErrNotOwner = writer.ErrNotOwner
	// ErrNotFound means that the key of a write with [IfExists] has no value.
	ErrNotFound = writer.ErrNotFound
	// ErrExists means that the key of a write with [IfAbsent] has a value.
	ErrExists = writer.ErrExists
	// ErrFenced means that a later process opened the writer's name, that the name was adopted
	// or retired, or that the writer's lease lapsed. Every later call on the writer fails too.
	// Only from [Writer.Adopt] can it instead mean that the adopted name's epoch is not the given one.
	ErrFenced = writer.ErrFenced
	// ErrOverloaded means that the writer is at its limit on pending bytes.
	ErrOverloaded = session.ErrOverloaded
	// ErrTooLarge means that a key, value or name exceeds its limit.
	ErrTooLarge = session.ErrTooLarge
	// ErrInvalid means that an argument or option of a write is not valid, or that
	// the write would leave an ephemeral key without a leased owner.
	ErrInvalid = writer.ErrInvalid
	// ErrClosed means that the client, writer or view was closed.
	ErrClosed = session.ErrClosed
	// ErrOutcomeUnknown means that the write may have been applied, or may still be.
	// A later successful write or Acquire of the key by the same writer settles it.
	// A cancelled acquisition with Force can still follow later writes of the key's owner.
	ErrOutcomeUnknown = writer.ErrOutcomeUnknown
)

// ErrRecovered is the ErrFenced with which "ringkv recover --accept-data-loss" ends every writer, so test for it first.
// Saved writes may be lost. Open the name again with [IfEpoch], and take its state from [Writer.Scan].
var ErrRecovered = writer.ErrRecovered

// ErrStandby is the ErrUnavailable with which a standby refuses OpenWriter, a conditional write and a message, until "ringkv promote".
var ErrStandby = session.ErrStandby

// ErrDenied means that the client's credential does not allow the call. A write that
// fails with it also matches ErrNotOwner, so test for ErrDenied first.
var ErrDenied = session.ErrDenied

// NotOwnerError is the ErrNotOwner of a key that is not the writer's. Get it with [errors.As].
type NotOwnerError struct {
	Key string
	// Owner is the name that owned the key when the call was refused. It is empty for a
	// released or deleted key, which Acquire can take.
	Owner string
	// Found reports whether the key had a value.
	Found bool

	isAdopted bool
}

func (e *NotOwnerError) Error() string {
	return (&writer.NotOwnerError{Owner: e.Owner, IsLive: e.Found, IsAdopted: e.isAdopted}).Error()
}

// Unwrap returns ErrNotOwner.
func (*NotOwnerError) Unwrap() error { return ErrNotOwner }

// ErrWrongCluster means that an address leads to a node of another cluster, for example because the
// cluster was formed again. Only a new Client can use that cluster. Connect returns it, and a later
// call has it as the cause of ErrUnavailable or ErrOutcomeUnknown.
var ErrWrongCluster = session.ErrWrongCluster
