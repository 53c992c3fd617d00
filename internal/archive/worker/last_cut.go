package worker

import (
	"context"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
)

// lastCutTimeout bounds one write of archive.LastCutKey. A coordinator that stops waits for up to two.
const lastCutTimeout = lease / 2

// lastCutRecorder writes archive.LastCutKey beside the rounds, so that a full or slow range delays no cut.
type lastCutRecorder struct {
	// unrecorded holds the newest cut whose write has not started.
	unrecorded chan archive.Cut
	done       chan struct{}
}

// startLastCutRecorder returns a recorder that the caller must close. It outlasts ctx, to record the last cut of a worker that stops.
func (w *Worker) startLastCutRecorder(ctx context.Context) lastCutRecorder {
	recorder := lastCutRecorder{make(chan archive.Cut, 1), make(chan struct{})}
	go func() {
		defer close(recorder.done)
		for published := range recorder.unrecorded {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastCutTimeout)
			_, err := w.client.Update(ctx, archive.LastCutKey, func(ringkv.Item) ([]byte, error) { return w.archive.EncodeLastCut(published) })
			if cancel(); err != nil {
				w.config.Logger.Debug("the cut is not recorded in the cluster", "cut", published.Sequence, "error", err)
			}
		}
	}()
	return recorder
}

// submitCut replaces any cut whose write has not started. It never waits.
func (r lastCutRecorder) submitCut(published archive.Cut) {
	select {
	case <-r.unrecorded:
	default:
	}
	r.unrecorded <- published
}

func (r lastCutRecorder) close() {
	close(r.unrecorded)
	<-r.done
}
