package writers

import (
	"context"
	"fmt"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/client"
)

// WaitForWindow precedes an asynchronous write.
func (s *Session) WaitForWindow() { s.window.makeRoom(s.config.Context, s.config.RunBlockingCall) }

// PutAsync submits a write that outlives its reply, and does not block. The caller must call HandleCompletion once it is complete.
func (s *Session) PutAsync(key string, value []byte, options []ringkv.PutOption) *ringkv.Future {
	future := client.GetTarget(s.writer).PutUncancellable(key, value, options)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.incomplete == nil {
		s.incomplete = map[string]*ringkv.Future{}
	}
	if !pipeline.IsClosed(future.Done()) {
		s.incomplete[key] = future
	}
	return future
}

// HandleCompletion is safe on any goroutine.
func (s *Session) HandleCompletion(key string, future *ringkv.Future) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.incomplete[key] == future {
		if delete(s.incomplete, key); len(s.incomplete) == 0 {
			// A map never shrinks.
			s.incomplete = nil
		}
	}
}

// TrackWrite follows PutAsync. It returns the error of a write that has already failed, and leaves any later one to Flush.
func (s *Session) TrackWrite(future *ringkv.Future) error {
	if pipeline.IsClosed(future.Done()) {
		_, err := future.Wait(s.config.Context)
		return err
	}
	client.GetTarget(s.writer).TrackWrite(future, &s.failures.FailureLog, client.Source(s.config.ConnectionID))
	s.isUnconfirmed = true
	s.window.addWrite(future.Done())
	return nil
}

// HasUnconfirmedWrites reports whether an asynchronous write awaits a successful flush.
func (s *Session) HasUnconfirmedWrites() bool { return s.isUnconfirmed }

// ListAsyncWrites returns the Done channel of each incomplete asynchronous write of keys, or of any key if isScan is set.
func (s *Session) ListAsyncWrites(keys [][]byte, isScan bool) (channels []<-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isScan {
		for _, future := range s.incomplete {
			channels = append(channels, future.Done())
		}
		return channels
	}
	for _, key := range keys {
		if future := s.incomplete[string(key)]; future != nil {
			channels = append(channels, future.Done())
		}
	}
	return channels
}

// WaitForAsyncWrites waits for the result of ListAsyncWrites, so that a read reflects those writes.
func (s *Session) WaitForAsyncWrites(channels []<-chan struct{}) error {
	ctx, cancel := context.WithTimeout(s.config.Context, s.config.Timeout)
	defer cancel()
	var isComplete bool
	if s.config.RunBlockingCall(func() { isComplete = waitForChannels(ctx, channels) }); !isComplete {
		return fmt.Errorf("%w: the read follows an RKV.SETASYNC of this connection that is incomplete after %v", ringkv.ErrUnavailable, s.config.Timeout)
	}
	return nil
}

// Acknowledge settles the failures that a flush has reported with number.
func (s *Session) Acknowledge(number uint64) { s.failures.acknowledgeReport(number, s.cursor) }

// Flush waits for the writer's earlier writes, and returns a failure that the connection has not acknowledged.
func (s *Session) Flush() error {
	lastSequence := s.cursor.GetLastSequence()
	err := s.waitForWriter(s.writer)
	if err == nil {
		err = s.failures.reportFailures(s.cursor, lastSequence)
	}
	s.isUnconfirmed = s.isUnconfirmed && err != nil
	return err
}
