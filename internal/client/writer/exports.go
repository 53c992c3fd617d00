package writer

import (
	"github.com/helmsgate/ringkv/internal/client/writer/epoch"
	"github.com/helmsgate/ringkv/internal/client/writer/listing"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/client/writer/pending"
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
	Flush              = pending.Flush
	Kind               = ownership.Kind
	Condition          = ownership.Condition
	Effect             = ownership.Effect
	Permissions        = listing.Permissions
)

// The values of Kind, Condition and Effect.
const (
	KindPut, KindDelete                  = ownership.KindPut, ownership.KindDelete
	KindRelease, KindReleaseKeepingValue = ownership.KindRelease, ownership.KindReleaseKeepingValue
	KindAcquire, KindResume              = ownership.KindAcquire, ownership.KindResume
	KindCommit, KindProposal             = ownership.KindCommit, ownership.KindProposal
	IfExists, IfAbsent                   = ownership.IfExists, ownership.IfAbsent
	EffectNone, EffectEndsLoss           = ownership.EffectNone, ownership.EffectEndsLoss
)
