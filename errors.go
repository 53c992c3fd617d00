package ringkv

import (
	"github.com/helmsgate/ringkv/internal/session"
	"github.com/helmsgate/ringkv/internal/writer"
)

// A failed write matches, under [errors.Is], exactly one of these errors. All but
// ErrOutcomeUnknown mean that the write was not applied and never will be.
var (
	// ErrUnavailable means that too few nodes could be reached.
	ErrUnavailable = session.ErrUnavailable
	// ErrNotOwner means that the key belongs to another writer name, or that it was
	// released or lost and has not been acquired again.
	ErrNotOwner = writer.ErrNotOwner
	// ErrFenced means that a later process opened the writer's name, or that the name
	// is retired. Every later call on the writer fails too.
	ErrFenced = writer.ErrFenced
	// ErrOverloaded means that the writer is at its limit on pending bytes.
	ErrOverloaded = session.ErrOverloaded
	// ErrTooLarge means that a key, value or name exceeds its limit.
	ErrTooLarge = session.ErrTooLarge
	// ErrOutcomeUnknown means that the write may have been applied, or may still be.
	// A later successful write or Acquire of the key settles it.
	ErrOutcomeUnknown = writer.ErrOutcomeUnknown
)

// These errors give a cause. A failed write also matches one of the errors above.
var (
	// ErrClosed means that the client, writer or view was closed.
	ErrClosed = session.ErrClosed
	// ErrDenied means that the client's credential does not allow the call.
	ErrDenied = session.ErrDenied
)
