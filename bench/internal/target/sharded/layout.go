package sharded

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// layout assigns keys to shards. Classes without subscribers can have shards of
// their own, so that their values do not delay the fsync of a watched key.
type layout struct {
	watchedShards, unwatchedShards []int
	unwatchedPrefixes              []string
}

func newLayout(config Config) (layout, error) {
	var l layout
	watchedCount := config.ShardsPerGroup - config.UnwatchedShardsPerGroup
	if watchedCount < 1 || config.UnwatchedShardsPerGroup < 0 {
		return l, fmt.Errorf("option unwatched is %d, expected 0 to %d", config.UnwatchedShardsPerGroup, config.ShardsPerGroup-1)
	}
	for shard := range config.Workload.StorageNodeCount / ReplicaCount * config.ShardsPerGroup {
		if shard%config.ShardsPerGroup < watchedCount {
			l.watchedShards = append(l.watchedShards, shard)
		} else {
			l.unwatchedShards = append(l.unwatchedShards, shard)
		}
	}
	if len(l.unwatchedShards) == 0 {
		l.unwatchedShards = l.watchedShards
	}
	for _, class := range config.Workload.Classes {
		if !class.HasSubscribers() {
			l.unwatchedPrefixes = append(l.unwatchedPrefixes, class.Prefix)
		}
	}
	return l, nil
}

// listShards returns the shards over which the keys of a class are hashed.
func (l *layout) listShards(hasSubscribers bool) []int {
	if hasSubscribers {
		return l.watchedShards
	}
	return l.unwatchedShards
}

func (l *layout) findShard(key string) int {
	shards := l.listShards(!slices.ContainsFunc(l.unwatchedPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }))
	return shards[xxh3.HashString(key)%uint64(len(shards))]
}
