package backup

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	replicaPollInterval = 20 * time.Millisecond
	redisDialTimeout    = 5 * time.Second
)

// redisSource is a server, or the primaries of a cluster. A scan of its shards has every key only if each shard stays
// one process, since a cursor depends on its hash seed, and keeps its slots and its primary.
type redisSource struct {
	shards []*redis.Client
	// cluster is nil for a single server.
	cluster *redis.ClusterClient
	server  *redis.Client
	// layouts has the result of the first checkLayout for each shard.
	layouts []string
}

// connectRedis returns a source that the caller must close, also after an error.
func connectRedis(ctx context.Context, options *redis.Options) (*redisSource, error) {
	source := &redisSource{server: newPinnedClient(*options)}
	info, err := readInfo(ctx, source.server, "cluster")
	if err != nil {
		return source, err
	}
	if info["cluster_enabled"] != "1" {
		source.shards = []*redis.Client{source.server}
		return source, source.checkLayout(ctx)
	}
	source.cluster = redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: []string{options.Addr}, Username: options.Username, Password: options.Password, TLSConfig: options.TLSConfig, ContextTimeoutEnabled: true,
		// ClusterOptions has no database number.
		NewClient: func(shardOptions *redis.Options) *redis.Client {
			shardOptions.DB = options.DB
			return newPinnedClient(*shardOptions)
		},
	})
	var mutex sync.Mutex
	err = source.cluster.ForEachMaster(ctx, func(_ context.Context, shard *redis.Client) error {
		mutex.Lock()
		defer mutex.Unlock()
		source.shards = append(source.shards, shard)
		return nil
	})
	if err != nil {
		return source, err
	}
	return source, source.checkLayout(ctx)
}

func (s *redisSource) close() error {
	if s.cluster == nil {
		return s.server.Close()
	}
	return errors.Join(s.cluster.Close(), s.server.Close())
}

// newPinnedClient returns a client whose connections fail unless they reach the process that its first one reached.
func newPinnedClient(options redis.Options) *redis.Client {
	var (
		mutex      sync.Mutex
		firstRunID string
	)
	options.ContextTimeoutEnabled = true
	if config := options.TLSConfig; config != nil {
		options.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
			return dialRedisTLS(ctx, network, address, config)
		}
	}
	options.OnConnect = func(ctx context.Context, connection *redis.Conn) error {
		info, err := readInfo(ctx, connection, "server")
		mutex.Lock()
		defer mutex.Unlock()
		switch runID := info["run_id"]; {
		case err != nil:
			return err
		case runID == "":
			return fmt.Errorf("INFO of %s has no run_id, so a restart that hides keys from the scan could not be detected", options.Addr)
		case firstRunID == "":
			firstRunID = runID
		case runID != firstRunID:
			return fmt.Errorf("server %s has restarted or failed over", options.Addr)
		}
		return nil
	}
	return redis.NewClient(&options)
}

// dialRedisTLS accepts a certificate for config.ServerName, which is the host of the source's URL, or for the host of address.
// The servers of a source may share one certificate, or each have their own.
func dialRedisTLS(ctx context.Context, network, address string, config *tls.Config) (net.Conn, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: redisDialTimeout}, Config: config.Clone()}
	connection, err := dialer.DialContext(ctx, network, address)
	if _, hasOtherName := errors.AsType[x509.HostnameError](err); !hasOtherName {
		return connection, err
	}
	dialer.Config.ServerName = "" // The dialer then verifies the host of address.
	return dialer.DialContext(ctx, network, address)
}

func readInfo(ctx context.Context, server redis.Cmdable, section string) (map[string]string, error) {
	text, err := server.Info(ctx, section).Result()
	if redis.IsPermissionError(err) {
		err = fmt.Errorf("%w: the import needs INFO to detect a restart or a replica; grant the user +info", err)
	}
	return parseFields(text), err
}

func parseFields(text string) map[string]string {
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[name] = value
	}
	return fields
}

// checkLayout returns an error if the shards may lack a key of the source, or if keys may have moved since its first call.
func (s *redisSource) checkLayout(ctx context.Context) error {
	layouts, totalSlotCount := make([]string, len(s.shards)), 0
	for index, shard := range s.shards {
		var (
			slotCount int
			err       error
		)
		if s.cluster == nil {
			layouts[index], err = waitForReplication(ctx, shard, maxReplicationDepth)
		} else {
			layouts[index], slotCount, err = readSlots(ctx, shard)
		}
		if err != nil {
			return err
		}
		if s.layouts != nil && layouts[index] != s.layouts[index] {
			return fmt.Errorf("server %s has changed its role or its slots", shard.Options().Addr)
		}
		totalSlotCount += slotCount
	}
	if s.layouts = layouts; s.cluster == nil {
		return nil
	}
	text, err := s.server.ClusterInfo(ctx).Result()
	if assigned := parseFields(text)["cluster_slots_assigned"]; err == nil && assigned != strconv.Itoa(totalSlotCount) {
		return fmt.Errorf("the primaries serve %d of the cluster's %s slots", totalSlotCount, assigned)
	}
	return err
}

// readSlots returns the configuration epoch and the slots of shard, and the number of those.
func readSlots(ctx context.Context, shard *redis.Client) (layout string, slotCount int, err error) {
	// The fields of a line of CLUSTER NODES.
	const flagsIndex, epochIndex, firstSlotIndex = 2, 6, 8
	text, err := shard.ClusterNodes(ctx).Result()
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) < firstSlotIndex || !slices.Contains(strings.Split(fields[flagsIndex], ","), "myself") {
			continue
		}
		for _, slots := range fields[firstSlotIndex:] {
			if strings.HasPrefix(slots, "[") {
				return "", 0, fmt.Errorf("server %s is migrating the slot %s: wait until that has ended", shard.Options().Addr, slots)
			}
			var first, last int
			_, _ = fmt.Sscanf(slots, "%d-%d", &first, &last) // A single slot leaves last at zero.
			slotCount += max(first, last) - first + 1
		}
		layout = fmt.Sprint(fields[epochIndex], fields[firstSlotIndex:])
	}
	return layout, slotCount, err
}

// maxReplicationDepth ends a chain of primaries that leads back to a replica, as through a tunnel.
const maxReplicationDepth = 8

// waitForReplication returns once server has all writes that its primary had at the call. history is empty if
// server is a primary, and otherwise its replication ID.
func waitForReplication(ctx context.Context, server *redis.Client, remainingDepth int) (history string, err error) {
	own, err := readInfo(ctx, server, "replication")
	if err != nil || own["role"] != "slave" {
		return "", err
	}
	options := server.Options()
	address := net.JoinHostPort(own["master_host"], own["master_port"])
	defer func() {
		if err != nil {
			err = fmt.Errorf("server %s is a replica that may lack keys, so name its primary %s instead: %w", options.Addr, address, err)
		}
	}()
	if own["master_link_status"] != "up" {
		return "", errors.New("their link is down")
	}
	if remainingDepth == 0 {
		return "", errors.New("the addresses of the primaries form a cycle")
	}
	primary := newPinnedClient(redis.Options{Addr: address, Username: options.Username, Password: options.Password, TLSConfig: options.TLSConfig})
	defer func() { _ = primary.Close() }() // The primary is only read.
	if _, err := waitForReplication(ctx, primary, remainingDepth-1); err != nil {
		return "", err
	}
	expected, err := readInfo(ctx, primary, "replication")
	getOffset := func(info map[string]string) int64 {
		offset, _ := strconv.ParseInt(info["master_repl_offset"], 10, 64)
		return offset
	}
	for err == nil && (own["master_replid"] != expected["master_replid"] || getOffset(own) < getOffset(expected)) {
		time.Sleep(replicaPollInterval)
		own, err = readInfo(ctx, server, "replication")
	}
	return own["master_replid"], err
}
