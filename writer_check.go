package ringkv

import (
	"context"
	"fmt"
)

// CheckEpoch asks one node whether the writer is fenced, and writes nothing. It returns
// ErrFenced if so, and ErrUnavailable if that node does not answer. A nil result is no
// lock: the name can be opened at any time, and a node can learn of that late.
func (w *Writer) CheckEpoch(ctx context.Context) error {
	ctx, cancel := w.client.applyTimeout(ctx)
	defer cancel()
	_, err := callLoop(ctx, w.client, func(done func(struct{}, error)) func(error) {
		return w.core.CheckEpoch(func(err error) { done(struct{}{}, err) })
	})
	if err != nil {
		return fmt.Errorf("check the epoch of writer %q: %w", w.Name(), err)
	}
	return nil
}
