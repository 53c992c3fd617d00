package agent

import "github.com/helmsgate/ringkv/internal/runtime/transport"

// LimitEncryptedBytes makes each TLS connection reach its usage limit after byteCount.
func (c *Config) LimitEncryptedBytes(byteCount int64) {
	c.initialEncryptedBytes = transport.MaxEncryptedBytes - byteCount
}

// LimitSupersededTargets replaces maxSupersededTargets with targetCount.
func (c *Config) LimitSupersededTargets(targetCount int) { c.supersededTargetLimit = targetCount }
