package formation

import (
	"errors"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

var errNoReplyYet = errors.New("no reply yet")

// initSurvey collects an answer from each node of an init, over as many attempts of the command as that takes.
// The answers serve one attempt. So a token is checked against a later survey, which begins once all nodes are known to run.
// For example, A and B answer the first attempt, so the second asks only C.
type initSurvey struct {
	founder   *Founder
	window    *rpc.Window
	addresses []string
	results   []rpc.Inspection
	// isAsking marks the results whose request is queued or open, and askingCount counts them.
	isAsking    []bool
	askingCount int
	attempts    []surveyAttempt
	attemptedAt time.Duration
}

type surveyAttempt struct {
	timer eventloop.Timer
	done  func([]rpc.Inspection)
}

// surveyNodes asks the addresses that have not answered yet, and passes done all results so far.
func (f *Founder) surveyNodes(addresses []string, done func([]rpc.Inspection)) {
	s, now := f.initSurvey, f.config.Loop.Now()
	if s == nil || !slices.Equal(s.addresses, addresses) || now-s.attemptedAt > 2*f.config.DemoteAfter {
		s = &initSurvey{founder: f, window: rpc.NewWindow(f.config.Config), addresses: addresses, isAsking: make([]bool, len(addresses))}
		for _, address := range addresses {
			s.results = append(s.results, rpc.Inspection{Address: address, Err: errNoReplyYet})
		}
		f.initSurvey = s
	}
	s.attemptedAt = now
	s.attempts = append(s.attempts, surveyAttempt{timer: f.config.Loop.After(2*f.config.GetHeartbeatInterval(), s.finishAttempts), done: done})
	for index := range s.results {
		if !s.isAsking[index] && !s.results[index].IsComplete() {
			s.askNode(index)
		}
	}
	if s.askingCount == 0 {
		s.finishAttempts()
	}
}

func (s *initSurvey) askNode(index int) {
	f, result := s.founder, &s.results[index]
	s.isAsking[index] = true
	s.askingCount++
	s.window.AddRequest(func(finish func()) {
		if f.config.Caller.IsClosed() {
			return
		}
		rpc.Call(f.config.Caller, result.Address, &wire.Inspect{}, 2*f.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
			result.Reply, result.Err, s.isAsking[index] = reply, err, false
			finish()
			if s.askingCount--; s.askingCount == 0 {
				s.finishAttempts()
			}
		})
	})
}

func (s *initSurvey) finishAttempts() {
	f, attempts := s.founder, s.attempts
	if len(attempts) == 0 || f.config.Caller.IsClosed() {
		return
	}
	// An answer that names a cluster ends the command, and may be outdated for the next one.
	isRefused := slices.ContainsFunc(s.results, func(result rpc.Inspection) bool {
		return result.Err == nil && (result.Reply.ClusterID != 0 || result.Reply.ExpectedClusterID != 0)
	})
	if f.initSurvey == s && (isRefused || !slices.ContainsFunc(s.results, func(result rpc.Inspection) bool { return !result.IsComplete() })) {
		f.initSurvey = nil
	}
	s.attempts = nil
	for _, attempt := range attempts {
		attempt.timer.Stop()
		attempt.done(s.results)
	}
}
