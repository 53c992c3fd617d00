package check

import (
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Kind names a promise that an answer broke.
type Kind string

// The kinds of violation.
const (
	WrongBytes         Kind = "wrong_bytes"
	UnissuedWrite      Kind = "unissued_write_visible"
	FailedWriteVisible Kind = "failed_write_visible"
	MissingKey         Kind = "missing_key"
	OlderValue         Kind = "older_value"
	VersionOrder       Kind = "version_order"
	RevivedKey         Kind = "revived_key"
	UnderstatedLag     Kind = "understated_lag"
	OwnWriteMissing    Kind = "own_write_missing"
	LocalReadRefused   Kind = "local_read_refused"
	UndeliveredWrite   Kind = "undelivered_write"
	LostWrite          Kind = "lost_write"
	WrongKeyCount      Kind = "wrong_key_count"
	SavedWithoutQuorum Kind = "saved_without_quorum"
	ConvergenceTimeout Kind = "convergence_timeout"
	ReplicaMismatch    Kind = "replica_mismatch"
	UnreadableAfterRun Kind = "unreadable_after_run"
	ServerCrash        Kind = "server_crash"
)

const maxExamplesEachKind = 5

// Violations counts broken promises and keeps the first few of each kind. The
// zero value is empty. It is safe for concurrent use.
type Violations struct {
	mutex    sync.Mutex
	counts   map[Kind]int
	examples []string
}

// Report records one violation.
func (v *Violations) Report(kind Kind, format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.counts == nil {
		v.counts = map[Kind]int{}
	}
	if v.counts[kind]++; v.counts[kind] <= maxExamplesEachKind {
		v.examples = append(v.examples, string(kind)+": "+fmt.Sprintf(format, arguments...))
	}
}

// GetSummary returns the number of violations of each kind, and descriptions of the first ones.
func (v *Violations) GetSummary() (counts map[Kind]int, examples []string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return maps.Clone(v.counts), slices.Clone(v.examples)
}
