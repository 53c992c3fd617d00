// Package knownissue marks the assertions of an open bug as expected to fail.
package knownissue

import (
	"fmt"
	"runtime"
	"strings"

	"github.com/stretchr/testify/require"
)

// TestingT is the part of [testing.T] that Expect uses.
type TestingT interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Expect runs check, which asserts the correct behavior, and fails t unless check fails with a message that contains symptom.
// Call it directly in the body of a top-level test, after a set-up that asserts on the real t.
func Expect(t TestingT, symptom string, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	done := make(chan struct{})
	go func() {
		defer close(done)
		check(&recorder)
	}()
	<-done
	switch failure := recorder.messages.String(); {
	case failure == "":
		t.Errorf("known issue %q does not occur: remove knownissue.Expect and the row in docs/known-issues.md", symptom)
	case !strings.Contains(failure, symptom):
		t.Errorf("expected a failure that contains %q, got: %s", symptom, failure)
	default:
		t.Logf("known issue: %s", failure)
	}
}

// failureRecorder collects the failures of assertions.
type failureRecorder struct {
	messages strings.Builder
}

func (r *failureRecorder) Errorf(format string, args ...any) {
	fmt.Fprintf(&r.messages, format+"\n", args...)
}

func (r *failureRecorder) FailNow() { runtime.Goexit() }
