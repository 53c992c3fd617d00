package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

const redisScanCount = 1000

// RedisConfig configures ImportRedis.
type RedisConfig struct {
	// Source describes a Redis or Valkey server, or any node of a cluster of them.
	Source *redis.Options
	// Owner is the writer name that gets the keys, or empty to release them. Prefix selects them.
	Owner, Prefix string
	// SkipsOtherTypes omits the keys that are not strings, each of which is otherwise an error.
	SkipsOtherTypes bool
	Destination     Destination
	// PageTimeout bounds the time to read and then check or write one page, unless it is zero.
	PageTimeout time.Duration
	Logger      *slog.Logger
}

// RedisSummary describes a finished ImportRedis. It may count a key twice if the source changed meanwhile.
type RedisSummary struct {
	KeyCount uint64
	// SkippedCounts holds the number of keys of each type other than string.
	SkippedCounts map[string]int
}

// ImportRedis checks every string key of the source, and then reads them again and writes
// them. It only reads the source, and takes no snapshot of it.
func ImportRedis(ctx context.Context, config RedisConfig) (RedisSummary, error) {
	var source *redisSource
	err := runWithTimeout(ctx, config.PageTimeout, func(ctx context.Context) (err error) {
		source, err = connectRedis(ctx, config.Source)
		return err
	})
	defer func() { _ = source.close() }() // The source is only read.
	var checked RedisSummary
	if err == nil {
		checked, err = visitRedisPages(ctx, config, source, config.Destination.CheckEntries)
	}
	if err == nil && checked.KeyCount == 0 && config.Prefix == "" {
		err = fmt.Errorf("database %d has no string key: check the database number of the URL", config.Source.DB)
	}
	if err == nil {
		err = checkBeforeWrites(ctx, config.Destination, config.Prefix, checked.KeyCount)
	}
	if err != nil {
		return RedisSummary{}, fmt.Errorf("%s: %w; nothing was imported", config.Source.Addr, err)
	}
	var summary RedisSummary
	run := markedRun{
		Marker:      newMarker(config.Prefix, fmt.Sprintf("database %d of %s", config.Source.DB, config.Source.Addr), false),
		destination: config.Destination, timeout: config.PageTimeout, logger: config.Logger,
	}
	err = run.execute(ctx, func() (err error) {
		summary, err = visitRedisPages(ctx, config, source, config.Destination.WriteEntries)
		return err
	})
	if err != nil {
		return RedisSummary{}, fmt.Errorf("%s: %w; the import is incomplete, and can be repeated", config.Source.Addr, err)
	}
	return summary, nil
}

var globCharacter = regexp.MustCompile(`[\\*?\[\]]`)

// visitRedisPages passes the selected string keys of all shards to visit, in pages of bounded size.
func visitRedisPages(ctx context.Context, config RedisConfig, source *redisSource, visit func(context.Context, []Entry) error) (RedisSummary, error) {
	reader := redisReader{config: config, visit: visit, summary: RedisSummary{SkippedCounts: map[string]int{}}}
	pattern := globCharacter.ReplaceAllString(config.Prefix, `\$0`) + "*"
	for _, reader.shard = range source.shards {
		for cursor, isFirst := uint64(0), true; isFirst || cursor != 0; isFirst = false {
			err := runWithTimeout(ctx, config.PageTimeout, func(ctx context.Context) error {
				keys, nextCursor, err := reader.shard.Scan(ctx, cursor, pattern, redisScanCount).Result()
				if cursor = nextCursor; err != nil {
					return err
				}
				return reader.readKeys(ctx, keys)
			})
			if err != nil {
				return RedisSummary{}, err
			}
		}
	}
	return reader.summary, runWithTimeout(ctx, config.PageTimeout, source.checkLayout)
}

type redisReader struct {
	shard   *redis.Client
	config  RedisConfig
	visit   func(context.Context, []Entry) error
	summary RedisSummary
}

// readKeys reads the types and sizes of keys, and then their values, one page at a time.
func (r *redisReader) readKeys(ctx context.Context, keys []string) error {
	types, lengths, pipeline := make([]*redis.StatusCmd, len(keys)), make([]*redis.IntCmd, len(keys)), r.shard.Pipeline()
	for index, key := range keys {
		types[index], lengths[index] = pipeline.Type(ctx, key), pipeline.StrLen(ctx, key)
	}
	_, _ = pipeline.Exec(ctx) // Each command has its own error, and STRLEN is expected to fail for another type.
	var pageKeys []string
	var pageBytes int64
	for index, key := range keys {
		keyType, err := types[index].Result()
		switch length := lengths[index].Val(); {
		case err != nil:
			return err
		case keyType == "none":
		case keyType != "string" && !r.config.SkipsOtherTypes:
			return fmt.Errorf("key %.64q is a %s, and only strings can be copied: --prefix selects other keys, and --skip-other-types omits such keys", key, keyType)
		case keyType != "string":
			r.summary.SkippedCounts[keyType]++
		case length > record.MaxValueBytes:
			return newOversizeError(key, length)
		default:
			pageKeys, pageBytes = append(pageKeys, key), pageBytes+length
		}
		if pageBytes >= targetPageBytes || index == len(keys)-1 {
			if err := r.readValues(ctx, pageKeys); err != nil {
				return err
			}
			pageKeys, pageBytes = nil, 0
		}
	}
	return nil
}

func newOversizeError(key string, valueBytes int64) error {
	return fmt.Errorf("key %.64q is too large: it has %d bytes and a value of %d, and the limits are %d and %d",
		key, len(key), valueBytes, record.MaxKeyBytes, record.MaxValueBytes)
}

func (r *redisReader) readValues(ctx context.Context, keys []string) error {
	values, lifetimes, pipeline := make([]*redis.StringCmd, len(keys)), make([]*redis.Cmd, len(keys)), r.shard.Pipeline()
	for index, key := range keys {
		// Pipeliner.PTTL converts to a time.Duration, which overflows at 292 years.
		values[index], lifetimes[index] = pipeline.Get(ctx, key), pipeline.Do(ctx, "pttl", key)
	}
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	// PTTL returns these for a key that never expires, and for one that does not exist.
	const persistent, absent = -1, -2
	var entries []Entry
	for index, key := range keys {
		value, err := values[index].Bytes()
		switch milliseconds, lifetimeErr := lifetimes[index].Int64(); {
		case errors.Is(err, redis.Nil) || milliseconds == absent:
		case err != nil || lifetimeErr != nil:
			return fmt.Errorf("read key %.64q: %w", key, errors.Join(err, lifetimeErr))
		case len(key) > record.MaxKeyBytes || len(value) > record.MaxValueBytes:
			return newOversizeError(key, int64(len(value)))
		case milliseconds >= record.MaxTTL.Milliseconds():
			return fmt.Errorf("key %.64q expires in %d s, and the limit is %.0f s: change that with PERSIST or EXPIRE", key, milliseconds/1000, record.MaxTTL.Seconds())
		case milliseconds != persistent:
			ttl := time.Duration(milliseconds+1) * time.Millisecond // PTTL rounds down.
			entries = append(entries, Entry{Key: key, Owner: r.config.Owner, Value: value, TTL: ttl})
		default:
			entries = append(entries, Entry{Key: key, Owner: r.config.Owner, Value: value})
		}
	}
	r.summary.KeyCount += uint64(len(entries))
	return r.visit(ctx, entries)
}
