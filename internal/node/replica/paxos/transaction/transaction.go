// Package transaction settles the commits that their origin has not finished.
//
// A commit is one proposal with a pending record, an intent, for each of its keys. A voter accepts all or none. Each intent names the next,
// and the last names the first. For example, a commit of x and y is the intents x 3.5, which names y 2.1, and y 2.1, which names x 3.5.
// If phase 1 finds both, the recovery completes the commit. If it finds y at 2.0 instead, it aborts the commit.
//
// journal/decisions/atomic-commits.md has the rules and their safety argument. register/intents.go has those for a voter, and origin/commit.go those for a request.
package transaction

import (
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Config holds the modules that a Recoverer uses.
type Config struct {
	Store     *storage.Store
	Registers *register.Store
	Stager    *staging.Stager
	Proposer  *proposer.Proposer
}

// Observer follows the keys of one recovery.
type Observer interface {
	// HandleStart reports that phase 1 of key begins.
	HandleStart(key string)
	// HandleEnd reports, for each such key, the result of the whole recovery.
	HandleEnd(key string, status wire.Status)
}

// Stats is the part of paxos.Stats that counts interrupted commits.
type Stats struct {
	CommitsCompleted, CommitsAborted uint64
}

// Recoverer holds a node's running recoveries of commits.
type Recoverer struct {
	config Config
	// recoveries holds the recovery that works on each key.
	recoveries map[string]*commitRecovery
	stats      Stats
}

// NewRecoverer returns an idle Recoverer.
func NewRecoverer(config Config) *Recoverer {
	return &Recoverer{config: config, recoveries: map[string]*commitRecovery{}}
}

// GetStats returns the current counters.
func (r *Recoverer) GetStats() Stats { return r.stats }

// RecoverCommit makes one attempt to settle the commit of the overdue intent of key.
func (r *Recoverer) RecoverCommit(state *proposer.Range, key string, observer Observer) {
	recovery := &commitRecovery{Config: r.config, recoverer: r, observer: observer, state: state, results: map[string]proposer.PrepareResult{}}
	recovery.prepareFrom(key)
}
