package ringkvtest

import (
	"fmt"
	"path/filepath"

	relayserver "github.com/helmsgate/ringkv/internal/relay/server"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// AddRelay starts a relay, which ends with the cluster, and returns its address for ringkv.Config.Relays.
func (c *Cluster) AddRelay() (address string, err error) {
	config := relayserver.Config{ListenAddress: "127.0.0.1:0", Addresses: c.GetAddresses(), Logger: c.config.Logger.With("relay", len(c.relays))}
	if c.config.CredentialsDirectory != "" {
		if config.Credentials, err = security.Load(filepath.Join(c.config.CredentialsDirectory, "relay.pem"), c.config.Logger); err != nil {
			return "", err
		}
	}
	started, err := relayserver.Start(config)
	if err != nil {
		return "", err
	}
	c.relays[started.GetAddress()] = started
	return started.GetAddress(), nil
}

// StopRelay stops the relay at address without draining it.
func (c *Cluster) StopRelay(address string) error {
	stopped := c.relays[address]
	if stopped == nil {
		return fmt.Errorf("no relay is running at %s", address)
	}
	delete(c.relays, address)
	return stopped.Close()
}
