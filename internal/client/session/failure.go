package session

import (
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// failureLogInterval is the least time between two log records of one connectionFailure, unless a refusal is new.
const failureLogInterval = time.Minute

// connectionFailure is why the last connection to a node ended. The zero value is none.
type connectionFailure struct {
	cause     error
	isRefusal bool
	nextLogAt time.Duration
}

// refusalError is a Refusal as an error. It matches ErrWrongCluster if that is its cause.
type refusalError struct{ *wire.Refusal }

func (e refusalError) Error() string { return "refused: " + e.Reason }

func (e refusalError) Is(target error) bool {
	return target == ErrWrongCluster && e.Cause == wire.RefusalWrongCluster
}

// recordFailure keeps a refusal until the next one: an address that is down says less.
func (s *Session) recordFailure(failure *connectionFailure, address string, cause error) {
	_, isRefusal := errors.AsType[refusalError](cause)
	if now := s.loop.Now(); now >= failure.nextLogAt || isRefusal && !failure.isRefusal {
		failure.nextLogAt = now + failureLogInterval
		s.config.Logger.Warn("connection to a node failed", "address", address, "error", cause)
	}
	if isRefusal || !failure.isRefusal {
		failure.cause, failure.isRefusal = fmt.Errorf("%s: %w", address, cause), isRefusal
	}
}

// Explain returns err, which reports an unavailable cluster, with the reason for which a
// node cannot be used now, if there is one. A refusal takes precedence over other failures.
// The result matches the same errors as err, and also ErrWrongCluster if that is the reason.
func (s *Session) Explain(err error) error {
	reported := s.discovery.failure
	for _, target := range s.listPeers() {
		if target.failure.cause != nil && (target.failure.isRefusal || !reported.isRefusal) {
			reported = target.failure
		} else if reported.cause == nil && target.connection != nil && !target.isEstablished {
			reported.cause = fmt.Errorf("%s: no answer to the connection attempt yet", target.address)
		}
	}
	switch {
	case reported.cause == nil:
		return err
	case reported.isRefusal:
		return fmt.Errorf("%w: %w", err, reported.cause)
	default:
		return fmt.Errorf("%w: %s", err, reported.cause.Error())
	}
}
