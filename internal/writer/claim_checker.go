package writer

import (
	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/session"
)

const (
	// maxClaimCheckers bounds closedClaims.checkerCount. The checks of a further writer wait for its successor.
	maxClaimCheckers = 64
	// checkerDelayMultiple times ExpiryCheckDelay is the lifetime of a claimChecker, which reads each key up to twice.
	checkerDelayMultiple = 3
)

// claimChecker ends a closed writer's claims on the ephemeral keys that expire with it. Its successor may open
// only after the tombstones are purged, and the voters have forgotten the expiries.
type claimChecker struct {
	// writer has a copy of the claims and runs their checks. It has no epoch, and is not one of Dispatcher.writers.
	writer *Writer
	timer  eventloop.Timer
}

// startChecker follows the close of source, whose claims closed holds.
func (c *closedClaims) startChecker(closed *closedWriter, source *Writer) {
	if !source.HasLease() || len(closed.snapshot.ExpiringKeys)+len(closed.snapshot.HashedChecks) == 0 || c.checkerCount >= maxClaimCheckers {
		return
	}
	d := source.dispatcher
	w := &Writer{dispatcher: d, identity: record.Writer{Name: closed.identity.Name}, options: source.options, checks: newExpiryChecks()}
	w.restoreClaims(closed.snapshot, closed.identity.Epoch)
	closed.checker = &claimChecker{w, d.loop.After(checkerDelayMultiple*d.config.ExpiryCheckDelay, func() { c.finishChecker(closed) })}
	c.checkerCount++
}

// finishChecker stores the claims that the checker of closed, if there is one, has not ended. It ignores
// the checks if a recovery has intervened, since they did not use widenClaim.
func (c *closedClaims) finishChecker(closed *closedWriter) {
	if checker := closed.checker; checker != nil && checker.writer.dispatcher.session.GetRing().Incarnation == closed.snapshot.Incarnation {
		c.storeClaims(closed, checker.writer)
	}
	c.stopChecker(closed)
}

func (c *closedClaims) stopChecker(closed *closedWriter) {
	if checker := closed.checker; checker != nil {
		checker.timer.Stop()
		checker.writer.stopCause, closed.checker = session.ErrClosed, nil
		c.checkerCount--
	}
}
