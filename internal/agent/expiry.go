package agent

import (
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
)

// The replies of TTL and PTTL for a key that has no time to live.
const (
	ttlPersistent = -1
	ttlAbsent     = -2
)

var ttlUnits = map[string]time.Duration{"EX": time.Second, "PX": time.Millisecond}

var conditionOptions = map[string]ringkv.PutOption{"NX": ringkv.IfAbsent(), "XX": ringkv.IfExists()}

// newSetExpiryCommand returns SETEX or PSETEX, which are SET with option.
func newSetExpiryCommand(option string) func(*connection, [][]byte) error {
	return func(c *connection, arguments [][]byte) error {
		return c.runSet(convertToSet(option, arguments))
	}
}

// convertToSet returns the arguments of SET for the arguments of SETEX or PSETEX.
func convertToSet(option string, arguments [][]byte) [][]byte {
	return [][]byte{arguments[0], arguments[2], []byte(option), arguments[1]}
}

// newTTLCommand returns TTL or PTTL. They read the cluster, since a view has no deadlines.
func newTTLCommand(unit time.Duration) func(*connection, [][]byte) error {
	return func(c *connection, _ [][]byte) error {
		if c.stream.IsInsideReply {
			return c.transaction.snapshot.outputTTL(c.stream, unit)
		}
		c.reader.startTTLRead(strings.Clone(c.keys[0]), unit)
		return nil
	}
}

func (r *reader) startTTLRead(key string, unit time.Duration) {
	var (
		read       ringkv.Item
		ttl        time.Duration
		valueBytes int
	)
	keys, isTracked := []string{key}, r.stream.Tracker != nil
	output := func() error {
		if isTracked {
			r.stream.Tracker.Track(keys)
			r.stream.Tracker.HandleClusterRead(slices.Values([]ringkv.Item{read}))
			r.stream.OutputInvalidations(key)
		}
		r.stream.ObserveValue(valueBytes)
		r.stream.Output.WriteInteger(convertTTL(read, ttl, unit))
		return nil
	}
	r.stream.StartCall(&pipeline.Pending{Keys: keys, ByteCount: r.stream.GetExpectedValueBytes(), Output: output}, func() (err error) {
		if isTracked && !r.cache.MarkCached(keys) {
			if err := r.cache.Load(r.ctx, keys); err != nil {
				return err
			}
		}
		read, ttl, err = r.client.GetTTL(r.ctx, key)
		valueBytes, read.Value = len(read.Value), nil
		return err
	})
}

// convertTTL returns the reply of TTL or PTTL for item, which has ttl left.
func convertTTL(item ringkv.Item, ttl, unit time.Duration) int64 {
	switch {
	case !item.Found:
		return ttlAbsent
	case ttl == 0:
		return ttlPersistent
	default:
		return int64(ttl.Round(unit) / unit)
	}
}
