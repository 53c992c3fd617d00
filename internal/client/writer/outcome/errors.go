// Package outcome defines the errors of the write side. Every one but ErrOutcomeUnknown promises that the call was not applied and never will be.
package outcome

import (
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Errors of the write side. The root package documents and exports them.
var (
	ErrNotOwner       = errors.New("writer does not own the key")
	ErrFenced         = control.ErrFenced
	ErrOutcomeUnknown = errors.New("write outcome unknown")
	ErrInvalid        = errors.New("invalid argument")
	ErrNotFound       = errors.New("key has no value")
	ErrExists         = errors.New("key has a value")
)

// ErrRecovered is the ErrFenced of a writer that a recovery has ended.
var ErrRecovered = fmt.Errorf("%w by a recovery of the cluster", ErrFenced)

// ErrReplaced is the ErrOutcomeUnknown of an unanswered operation whose repetition the key's newest record has refused.
var ErrReplaced = fmt.Errorf("%w, after it was sent", ErrOutcomeUnknown)

// NotOwnerError is an ErrNotOwner for which phase 1 has read the key's newest record.
type NotOwnerError struct {
	// Owner is the name that owns the key, or empty.
	Owner string
	// IsLive reports whether the key has a value.
	IsLive bool
	// IsAdopted says that Owner is the refused name itself, by an adoption.
	IsAdopted bool
}

func (e *NotOwnerError) Error() string {
	switch {
	case e.IsAdopted:
		return fmt.Sprintf("%v: %q lost it before an adoption returned it, and must acquire it first", ErrNotOwner, e.Owner)
	case e.Owner != "":
		return fmt.Sprintf("%v: its owner is %q", ErrNotOwner, e.Owner)
	case e.IsLive:
		return fmt.Sprintf("%v: it was released, and must be acquired first", ErrNotOwner)
	default:
		return fmt.Sprintf("%v: another owner took it, and it is gone; to create it again, acquire it first", ErrNotOwner)
	}
}

func (*NotOwnerError) Unwrap() error { return ErrNotOwner }

// MemberError is the refusal of one member of a commit.
type MemberError struct {
	Key   string
	Cause error
}

func (e *MemberError) Error() string { return fmt.Sprintf("key %.64q: %v", e.Key, e.Cause) }

func (e *MemberError) Unwrap() error { return e.Cause }

// InterruptedError is an ErrUnavailable for a call that its caller ended. An operation
// that is cancelled with it matches Cause even if its outcome is unknown.
type InterruptedError struct{ Cause error }

func (e InterruptedError) Error() string {
	return fmt.Sprintf("%v: %v", session.ErrUnavailable, e.Cause)
}

func (e InterruptedError) Unwrap() []error { return []error{session.ErrUnavailable, e.Cause} }

// NewUnknownError reports that cause ended a write that may have been appended. The
// result does not match cause, which would promise that the write was not applied.
func NewUnknownError(cause error) error {
	if interrupted, isInterrupted := errors.AsType[InterruptedError](cause); isInterrupted {
		return fmt.Errorf("%w, after it was sent: %w", ErrOutcomeUnknown, interrupted.Cause)
	}
	if errors.Is(cause, ErrOutcomeUnknown) {
		return cause
	}
	if IsRefusal(cause) {
		return fmt.Errorf("%w: %s", ErrReplaced, cause.Error())
	}
	return fmt.Errorf("%w, after it was sent: %s", ErrOutcomeUnknown, cause.Error())
}

// MarkUnknown returns cause as the error of an open or an adoption that may have taken effect. Such a call can be repeated,
// so the result still matches cause, unless that is ErrDenied, which promises that nothing has changed.
func MarkUnknown(cause error) error {
	switch {
	case cause == nil || errors.Is(cause, ErrOutcomeUnknown):
		return cause
	case errors.Is(cause, session.ErrDenied):
		return NewUnknownError(cause)
	default:
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause)
	}
}

// deniedError also matches ErrNotOwner, which says that the write was not applied.
type deniedError struct{}

func (deniedError) Error() string {
	return "permission denied: the credential does not cover this writer name or key"
}

func (deniedError) Unwrap() []error { return []error{session.ErrDenied, ErrNotOwner} }

// NewStatusError describes a refusal by node id that no retry can fix.
func NewStatusError(id ring.NodeID, status wire.Status) error {
	switch status {
	case wire.StatusNotOwner:
		return ErrNotOwner
	case wire.StatusDenied:
		return deniedError{}
	case wire.StatusNoGeneration:
		return fmt.Errorf("%w: node %d has no version left for the key, after billions of forced acquisitions in its slot: restore the cluster into a new one", session.ErrUnavailable, id)
	default:
		return fmt.Errorf("%w: node %d rejected the request as invalid", session.ErrUnavailable, id)
	}
}

// IsRefusal reports whether cause is a decision about the newest record of a key.
func IsRefusal(cause error) bool {
	_, isNotOwner := errors.AsType[*NotOwnerError](cause)
	return isNotOwner || errors.Is(cause, ErrNotFound) || errors.Is(cause, ErrExists)
}
