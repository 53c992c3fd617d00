package writer

import (
	"github.com/helmsgate/ringkv/internal/client/writer/epoch"
	"github.com/helmsgate/ringkv/internal/client/writer/listing"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
)

// The modules define these names, and the writer's callers import only this package.

// Errors of the write side. The root package documents and exports them.
var (
	ErrNotOwner, ErrNotFound, ErrExists = outcome.ErrNotOwner, outcome.ErrNotFound, outcome.ErrExists
	ErrFenced, ErrRecovered             = outcome.ErrFenced, outcome.ErrRecovered
	ErrOutcomeUnknown, ErrReplaced      = outcome.ErrOutcomeUnknown, outcome.ErrReplaced
	ErrInvalid                          = outcome.ErrInvalid
)

// Types of the modules that the writer's methods take or return.
type (
	NotOwnerError      = outcome.NotOwnerError
	MemberError        = outcome.MemberError
	InterruptedError   = outcome.InterruptedError
	PreemptedError     = epoch.PreemptedError
	MissingRangesError = listing.MissingRangesError
	Permissions        = listing.Permissions
)
