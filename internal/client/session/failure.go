package session

import (
	"errors"
	"fmt"
	"strings"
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

// maxExplainedNodes is the number of unusable nodes that Explain names.
const maxExplainedNodes = 3

// Explain returns err, which reports an unavailable cluster, with the addresses of the nodes that cannot be
// used now, and the reasons. A refusal replaces them all.
// The result matches the same errors as err, and also ErrWrongCluster if that is the reason.
func (s *Session) Explain(err error) error {
	var reasons []string
	refusal := s.discovery.failure
	for _, target := range s.listPeers() {
		switch {
		case target.failure.isRefusal:
			refusal = target.failure
		case target.failure.cause != nil:
			reasons = append(reasons, target.failure.cause.Error())
		case target.connection != nil && (target.isSilent || !target.isEstablished):
			reasons = append(reasons, target.address+": "+target.connection.GetProgress().Phase.DescribeWait())
		}
	}
	switch {
	case refusal.isRefusal:
		return fmt.Errorf("%w: %w", err, refusal.cause)
	case len(reasons) > maxExplainedNodes:
		reasons = append(reasons[:maxExplainedNodes], fmt.Sprintf("and %d more nodes", len(reasons)-maxExplainedNodes))
	case len(reasons) == 0 && s.discovery.failure.cause == nil:
		return err
	case len(reasons) == 0:
		reasons = []string{s.discovery.failure.cause.Error()}
	}
	return fmt.Errorf("%w: %s", err, strings.Join(reasons, "; "))
}

// FindOtherCluster returns a refusal by a node of another cluster, or nil if there is none or a node of the Session's own cluster is connected.
func (s *Session) FindOtherCluster() error {
	var refusing *peer
	for _, target := range s.peers {
		if target.isEstablished {
			return nil
		}
		if errors.Is(target.failure.cause, ErrWrongCluster) && (refusing == nil || target.id < refusing.id) {
			refusing = target
		}
	}
	switch {
	case refusing != nil:
		return refusing.failure.cause
	case errors.Is(s.discovery.failure.cause, ErrWrongCluster):
		return s.discovery.failure.cause
	default:
		return nil
	}
}

// DescribeDiscovery says why address has sent no ring, if no dial of it has failed.
func (s *Session) DescribeDiscovery(address string) string {
	for _, dial := range s.discovery.dials {
		if dial.address == address {
			return dial.describeWait()
		}
	}
	return "not dialed"
}
