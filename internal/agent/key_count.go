package agent

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// maxCountedKeys is the size up to which DBSIZE lists the keys, and so is exact.
const maxCountedKeys = 1000

// keyCounter answers DBSIZE for all connections.
type keyCounter struct {
	client      *ringkv.Client
	config      ringkv.Config
	credentials *security.Credentials
	// lastCount is the last result, or -1.
	lastCount atomic.Int64
	estimates singleflight.Group
}

// countKeys returns the number of keys, or for a larger cluster the estimate of its nodes, which includes recently deleted keys.
func (k *keyCounter) countKeys(ctx context.Context) (keyCount int64, _ error) {
	for _, err := range k.client.Scan(ctx, "", ringkv.KeysOnly(), ringkv.Limit(maxCountedKeys+1)) {
		if keyCount++; err != nil {
			return 0, err
		}
	}
	if keyCount > maxCountedKeys {
		estimate, err, _ := k.estimates.Do("", func() (any, error) { return k.fetchEstimate() })
		if err != nil {
			return 0, fmt.Errorf("%w: ask the nodes for their numbers of keys: %s", ringkv.ErrUnavailable, err.Error())
		}
		keyCount = max(keyCount, estimate.(int64))
	}
	k.lastCount.Store(keyCount)
	return keyCount, nil
}

func (k *keyCounter) fetchEstimate() (keyCount int64, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), DefaultWriteTimeout)
	defer cancel()
	operator, err := admin.NewPinnedClient(ctx, k.config.Addresses, k.config.Relays, k.client.ClusterID(), k.credentials)
	if err != nil {
		return 0, err
	}
	defer operator.Close()
	current, err := operator.GetRing(ctx)
	if err != nil {
		return 0, err
	}
	summary, err := operator.GetActivity(ctx, current, 0)
	for _, point := range summary.History {
		if point.HasAllRanges {
			keyCount = point.KeyCount
		}
	}
	return keyCount, err
}

func (c *connection) countKeys() (keyCount int64, err error) {
	c.stream.RunBlockingCall(func() { keyCount, err = c.server.keyCounter.countKeys(c.reader.ctx) })
	return keyCount, err
}

func (c *connection) runKeyCount([][]byte) error {
	keyCount, err := c.countKeys()
	c.reply.WriteInteger(keyCount)
	return err
}
