package pipeline

import (
	"context"
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv"
)

// WriteOutcome joins the results of the writes of one command.
type WriteOutcome struct {
	firstError   error
	mayBeApplied bool
}

// AddResult adds the result of one write.
func (o *WriteOutcome) AddResult(err error) {
	o.mayBeApplied = o.mayBeApplied || err == nil || errors.Is(err, ringkv.ErrOutcomeUnknown)
	if o.firstError == nil {
		o.firstError = err
	}
}

// AddFutures waits for each of futures.
func (o *WriteOutcome) AddFutures(futures []*ringkv.Future) {
	for _, future := range futures {
		_, err := future.Wait(context.Background())
		o.AddResult(err)
	}
}

// GetError returns a definite error only if none of the command's writeCount writes can have been applied.
func (o *WriteOutcome) GetError(writeCount int) error {
	if o.firstError != nil && o.mayBeApplied && writeCount > 1 {
		return fmt.Errorf("%w: some of the %d keys may be deleted: %w", ringkv.ErrOutcomeUnknown, writeCount, o.firstError)
	}
	return o.firstError
}

// joinWriteErrors waits for the writes of one command, and returns its error.
func joinWriteErrors(futures []*ringkv.Future) error {
	var outcome WriteOutcome
	outcome.AddFutures(futures)
	return outcome.GetError(len(futures))
}
