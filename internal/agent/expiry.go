package agent

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
)

// The replies of TTL and PTTL for a key that has no time to live.
const (
	ttlPersistent = -1
	ttlAbsent     = -2
)

var ttlUnits = map[string]time.Duration{"EX": time.Second, "PX": time.Millisecond}

var conditionOptions = map[string]ringkv.PutOption{"NX": ringkv.IfAbsent(), "XX": ringkv.IfExists()}

// parsePutOptions parses [NX | XX] [EX seconds | PX milliseconds] [EPHEMERAL].
func parsePutOptions(arguments [][]byte) (options []ringkv.PutOption, err error) {
	for hasTTL, condition := false, ""; len(arguments) > 0; {
		switch option := parseKeyword(arguments[0]); {
		case (option == "NX" || option == "XX") && (condition == "" || condition == option):
			options, arguments, condition = append(options, conditionOptions[option]), arguments[1:], option
		case option == "EPHEMERAL":
			options, arguments = append(options, ringkv.Ephemeral()), arguments[1:]
		case ttlUnits[option] != 0 && len(arguments) >= 2 && !hasTTL:
			ttl, err := parseDuration(option, arguments[1], ttlUnits[option])
			if err != nil {
				return nil, err
			}
			options, arguments, hasTTL = append(options, ringkv.TTL(ttl)), arguments[2:], true
		default:
			return nil, fmt.Errorf("%w at the option %.16q: ringkv supports EPHEMERAL, one of NX and XX, and one of EX seconds and PX milliseconds", errSyntax, option)
		}
	}
	return options, nil
}

// newSetExpiryCommand returns SETEX or PSETEX, which are SET with option.
func newSetExpiryCommand(option string) func(*connection, [][]byte) error {
	return func(c *connection, arguments [][]byte) error {
		return c.runSet(convertToSet(option, arguments))
	}
}

// convertToSet returns the arguments of SET for those of SETEX or PSETEX.
func convertToSet(option string, arguments [][]byte) [][]byte {
	return [][]byte{arguments[0], arguments[2], []byte(option), arguments[1]}
}

// newTTLCommand returns TTL or PTTL. They read the cluster, since a view has no deadlines.
func newTTLCommand(unit time.Duration) func(*connection, [][]byte) error {
	return func(c *connection, _ [][]byte) error {
		if c.transaction.state == transactionExecuting {
			return c.outputTTLFromSnapshot(unit)
		}
		keys, isTracked := []string{strings.Clone(c.keys[0])}, c.tracker != nil
		result, valueBytes, version := int64(ttlAbsent), 0, ringkv.Version{}
		output := func() error {
			if isTracked {
				c.trackClusterRead(keys[0], version)
			}
			c.pipeline.observeValue(valueBytes)
			c.output.writeInteger(result)
			return nil
		}
		c.startCall(&pendingReply{keys: keys, byteCount: c.pipeline.expectedValueBytes, output: output}, func(ctx context.Context) error {
			if isTracked {
				if err := c.server.cache.loadKeys(ctx, keys); err != nil {
					return err
				}
			}
			item, ttl, err := c.server.client.GetTTL(ctx, keys[0])
			result, valueBytes, version = convertTTL(item, ttl, unit), len(item.Value), item.Version
			return err
		})
		return nil
	}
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
