package ringkv

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

// Attach implements target.AttachFunc. config.Binary is run on this machine for status and verify.
// Node indexes are positions in the sorted addresses of all nodes, and there are no counters.
func Attach(ctx context.Context, config target.Config, addresses []string) (target.Cluster, error) {
	config.Binary = cmp.Or(config.Binary, "ringkv")
	c := &Cluster{Config: config, httpClient: http.DefaultClient, attachedAddresses: addresses}
	options := c.newOptions()
	options.StringVar(&c.credentialsDirectory, "credentials", "", "directory with operator.pem and writer.pem")
	options.BoolVar(&c.skipsValueVerification, "quick-verify", false, "compare the replicas without reading every stored value")
	options.Func("relays", "addresses of running relays for the clients, separated by spaces", func(list string) error {
		c.relayAddresses = strings.Fields(list)
		return nil
	})
	if err := config.Options.Apply(options); err != nil {
		return nil, err
	}
	current, err := c.getStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("attach to %v: %w", addresses, err)
	}
	for _, span := range current.Ranges {
		c.attachedVoters = append(c.attachedVoters, span.Voters...)
	}
	slices.Sort(c.attachedVoters)
	c.attachedVoters = slices.Compact(c.attachedVoters)
	return c, nil
}

// CountKeys implements target.KeyCounter. It fails unless the replicas are identical.
func (c *Cluster) CountKeys(ctx context.Context) (int64, error) {
	output, err := c.runClusterCommand(ctx, "verify", "--quick", "--json")
	var result struct {
		KeyCount int64 `json:"key_count"`
	}
	if err == nil {
		err = json.Unmarshal(output, &result)
	}
	return result.KeyCount, err
}

// findNodeIndex returns -1 for an unknown address.
func (c *Cluster) findNodeIndex(address string) int {
	if c.attachedAddresses != nil {
		return slices.Index(c.attachedVoters, address)
	}
	return c.Servers.FindNodeIndex(address)
}
