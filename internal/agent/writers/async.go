package writers

import (
	"cmp"
	"context"
	"fmt"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/client"
)

// WaitForWindow precedes an asynchronous write.
func (s *Session) WaitForWindow() { s.window.makeRoom(s.config.Context, s.config.RunBlockingCall) }

// AsyncWrite is a write that outlives its reply.
type AsyncWrite struct {
	Future *ringkv.Future
	// Err is set if the write has failed at once. The caller passes it to RecordRefusedWrite.
	Err error

	session *Session
	key     string
	// ofName and ofConnection are zero if the write was complete at once.
	ofName, ofConnection loggedWrite
}

// PutAsync submits a write, and does not block. The caller must call HandleCompletion once its future is complete.
func (s *Session) PutAsync(key string, value []byte, options []ringkv.PutOption) *AsyncWrite {
	write := &AsyncWrite{Future: client.GetTarget(s.writer).PutUncancellable(key, value, options), session: s, key: key}
	if pipeline.IsClosed(write.Future.Done()) {
		_, write.Err = write.Future.Wait(s.config.Context)
		return write
	}
	write.ofName, write.ofConnection = s.state.writes.addWrite(), s.ownWrites.addWrite()
	s.hasAsyncWrites = true
	s.window.addWrite(write.Future.Done())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.incomplete == nil {
		s.incomplete = map[string]*ringkv.Future{}
	}
	s.incomplete[key] = write.Future
	return write
}

// RecordRefusedWrite makes the flushes of earlier marks fail with err, the reply to an asynchronous write. A client may not read that reply.
func (s *Session) RecordRefusedWrite(err error) {
	if s.writer != nil {
		s.state.writes.addKnownFailure(err)
	}
}

// HandleCompletion is safe on any goroutine.
func (w *AsyncWrite) HandleCompletion(err error) {
	if w.ofName.log == nil {
		return
	}
	w.ofName.recordOutcome(err)
	w.ofConnection.recordOutcome(err)
	s := w.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.incomplete[w.key] == w.Future {
		if delete(s.incomplete, w.key); len(s.incomplete) == 0 {
			// A map never shrinks.
			s.incomplete = nil
		}
	}
}

// HasAsyncWrites reports whether the connection has ever queued an asynchronous write.
func (s *Session) HasAsyncWrites() bool { return s.hasAsyncWrites }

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

// WaitForAsyncWrites waits for the result of ListAsyncWrites, so that a command follows those writes.
func (s *Session) WaitForAsyncWrites(channels []<-chan struct{}) error {
	ctx, cancel := context.WithTimeout(s.config.Context, s.config.Timeout)
	defer cancel()
	var isComplete bool
	if s.config.RunBlockingCall(func() { isComplete = waitForChannels(ctx, channels) }); !isComplete {
		return fmt.Errorf("%w: the command follows an RKV.SETASYNC of this connection that is incomplete after %v", ringkv.ErrUnavailable, s.config.Timeout)
	}
	return nil
}

// GetMark returns the position before the next asynchronous write of the writer's name.
func (s *Session) GetMark() Position { return s.state.writes.getMark() }

// Flush returns nil once the asynchronous writes of the writer's name since mark are saved, unless the writer had stopped before.
func (s *Session) Flush(mark Position) error {
	stopCause := s.writer.Err()
	err := s.flushLog(&s.state.writes, mark)
	if s.writer.Err() == nil {
		return describeFailure(err)
	}
	return cmp.Or(err, stopCause)
}

// FlushOwnWrites returns nil once all asynchronous writes of the connection are saved.
func (s *Session) FlushOwnWrites() error {
	return s.flushLog(&s.ownWrites, Position{LogID: s.ownWrites.getMark().LogID})
}

func (s *Session) flushLog(log *writeLog, mark Position) (err error) {
	ctx, cancel := context.WithTimeout(s.config.Context, s.config.Timeout)
	defer cancel()
	s.config.RunBlockingCall(func() { err = log.flushSince(ctx, mark) })
	return err
}
