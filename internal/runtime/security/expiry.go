package security

import (
	"context"
	"time"
)

const (
	// ExpiryWarningPeriod is how long before its expiry a credential causes warnings. deploy/alerts.yaml has the same.
	ExpiryWarningPeriod = 30 * 24 * time.Hour
	expiryLogInterval   = 24 * time.Hour
	expiryCheckInterval = 10 * time.Second
)

// GetExpiry returns when the credential expires, which is zero without credentials.
func (c *Credentials) GetExpiry() time.Time {
	if c == nil {
		return time.Time{}
	}
	return c.reloadFile().keyPair.Leaf.NotAfter
}

// GetLoadedExpiry is GetExpiry as of the last read of the file. It never blocks.
func (c *Credentials) GetLoadedExpiry() time.Time {
	if c == nil {
		return time.Time{}
	}
	return *c.loadedExpiry.Load()
}

// WatchExpiry reads the file periodically until ctx ends, so that a process without handshakes also notices an expiry or a renewal.
func (c *Credentials) WatchExpiry(ctx context.Context) {
	for c != nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(expiryCheckInterval):
			c.reloadFile()
		}
	}
}

// checkExpiry publishes the expiry of c.current, and logs one that is near. The caller must have exclusive access to c.
func (c *Credentials) checkExpiry() {
	expiry := &c.current.keyPair.Leaf.NotAfter
	c.loadedExpiry.Store(expiry)
	if time.Until(*expiry) < ExpiryWarningPeriod && time.Since(c.warningTime) >= expiryLogInterval {
		c.warningTime = time.Now()
		c.logger.Warn("the credential expires soon, and all its connections then end: renew it with ringkv credentials issue", "path", c.path, "expiry", *expiry)
	}
}
