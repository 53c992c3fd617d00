package controller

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
type initSurvey struct {
	controller *Controller
	window     *rpc.Window
	addresses  []string
	results    []rpc.Inspection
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
func (c *Controller) surveyNodes(addresses []string, done func([]rpc.Inspection)) {
	s, now := c.initSurvey, c.config.Loop.Now()
	if s == nil || !slices.Equal(s.addresses, addresses) || now-s.attemptedAt > 2*c.config.DemoteAfter {
		s = &initSurvey{controller: c, window: rpc.NewWindow(&c.config), addresses: addresses, isAsking: make([]bool, len(addresses))}
		for _, address := range addresses {
			s.results = append(s.results, rpc.Inspection{Address: address, Err: errNoReplyYet})
		}
		c.initSurvey = s
	}
	s.attemptedAt = now
	s.attempts = append(s.attempts, surveyAttempt{timer: c.config.Loop.After(2*c.config.GetHeartbeatInterval(), s.finishAttempts), done: done})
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
	c, result := s.controller, &s.results[index]
	s.isAsking[index] = true
	s.askingCount++
	s.window.AddRequest(func(finish func()) {
		if c.caller.IsClosed() {
			return
		}
		rpc.Call(c.caller, result.Address, &wire.Inspect{}, 2*c.config.DemoteAfter, func(reply *wire.InspectReply, err error) {
			result.Reply, result.Err, s.isAsking[index] = reply, err, false
			finish()
			if s.askingCount--; s.askingCount == 0 {
				s.finishAttempts()
			}
		})
	})
}

func (s *initSurvey) finishAttempts() {
	c, attempts := s.controller, s.attempts
	if len(attempts) == 0 || c.caller.IsClosed() {
		return
	}
	// An answer that names a cluster ends the command, and may be outdated for the next one.
	isRefused := slices.ContainsFunc(s.results, func(result rpc.Inspection) bool {
		return result.Err == nil && (result.Reply.ClusterID != 0 || result.Reply.ExpectedClusterID != 0)
	})
	if c.initSurvey == s && (isRefused || !slices.ContainsFunc(s.results, func(result rpc.Inspection) bool { return !result.IsComplete() })) {
		c.initSurvey = nil
	}
	s.attempts = nil
	for _, attempt := range attempts {
		attempt.timer.Stop()
		attempt.done(s.results)
	}
}
