package ownership

// Kind selects what an operation does.
type Kind uint8

const (
	// KindPut writes Value, owned by the writer.
	KindPut Kind = iota
	// KindDelete writes a tombstone with no owner.
	KindDelete
	// KindRelease writes Value with no owner.
	KindRelease
	// KindAcquire rewrites the newest record with the writer as its owner, under Mode.
	KindAcquire
	// KindResume is KindAcquire for a key that the writer's name owns already.
	KindResume
	// KindReleaseKeepingValue is KindRelease with the newest record's value.
	KindReleaseKeepingValue
	// KindCommit is an operation with members.
	KindCommit
	// KindProposal is the operation of a writer.Proposal.
	KindProposal
)

// String returns the name of the operation in error messages.
func (k Kind) String() string {
	return [...]string{"put", "delete", "release", "acquire", "resume", "release", "commit", "update"}[k]
}

// Acquires reports whether k makes the writer the owner of the newest value.
func (k Kind) Acquires() bool { return k == KindAcquire || k == KindResume }

// RewritesNewest reports whether the record of k has the value of the newest one.
func (k Kind) RewritesNewest() bool {
	return k == KindAcquire || k == KindResume || k == KindReleaseKeepingValue
}

// ClearsOwner reports whether the record of k has no owner.
func (k Kind) ClearsOwner() bool {
	return k == KindDelete || k == KindRelease || k == KindReleaseKeepingValue || k == KindProposal
}

// Effect is what a saved rewrite of a key's newest record changes about its ownership. Each includes the ones before.
type Effect uint8

const (
	// EffectNone rewrites a record of the writer itself.
	EffectNone Effect = iota
	// EffectNewEpoch rewrites a record of an earlier epoch of the name.
	EffectNewEpoch
	// EffectNewOwner takes the key from another name, such as an adopted one.
	EffectNewOwner
	// EffectEndsLoss takes a key that the name had lost, and so lets the name write it again.
	EffectEndsLoss
)

// Condition is what a put, a delete or a release requires of its key. It is checked before the key's ownership. Zero is none.
type Condition uint8

const (
	// IfExists requires a value. It needs no evidence of a loss, and so has no time limit.
	IfExists Condition = 1 << iota
	// IfAbsent requires the key to have no value, and lets a former owner create it.
	IfAbsent
)

// IsMet reports whether c holds for a key that has a value if isLive.
func (c Condition) IsMet(isLive bool) bool { return c == 0 || isLive == (c == IfExists) }
