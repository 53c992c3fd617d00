package agent

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/resp"
)

const (
	defaultScanCount, defaultPageLength = 10, 100
	// maxScanCount bounds the COUNT of SCAN, and the LIMIT of RKV.SCAN.
	maxScanCount = 10_000
	// The cursors of SCAN get 1/64 of Config.MaxBytes, within these bounds.
	cursorDivisor, minCursorBytes, maxCursorBytes = 64, 1 << 20, 16 << 20
	// pageStepBytes is how much of a page RKV.SCAN reads between two reservations.
	pageStepBytes = 1 << 20
)

var errInvalidCursor = errors.New("invalid cursor: this agent has not issued it since its start, or has dropped it for newer ones")

// scanOptions holds the arguments of SCAN cursor [MATCH pattern] [COUNT count] [TYPE type].
type scanOptions struct {
	cursorID uint64
	// prefix is the literal start of pattern.
	pattern, prefix string
	count           int
	// isOtherType is set if TYPE names a type that no key has.
	isOtherType bool
}

func parseScanOptions(arguments [][]byte) (scanOptions, error) {
	options := scanOptions{pattern: "*", count: defaultScanCount}
	var err error
	if options.cursorID, err = strconv.ParseUint(string(arguments[0]), 10, 64); err != nil {
		return options, errInvalidCursor
	}
	for arguments = arguments[1:]; len(arguments) >= 2; arguments = arguments[2:] {
		switch option, value := parseKeyword(arguments[0]), string(arguments[1]); option {
		case "MATCH":
			options.pattern = value
		case "COUNT":
			if options.count, err = strconv.Atoi(value); err != nil || options.count < 1 {
				return options, fmt.Errorf("%w: COUNT is %.32q, expected a positive integer", errSyntax, value)
			}
		case "TYPE":
			options.isOtherType = !strings.EqualFold(value, "string")
		default:
			return options, fmt.Errorf("%w: unknown SCAN option %.32q", errSyntax, option)
		}
	}
	if len(arguments) > 0 {
		return options, fmt.Errorf("%w: SCAN option %.32q has no value", errSyntax, arguments[0])
	}
	options.count = min(options.count, maxScanCount)
	options.prefix, err = findLiteralPrefix(options.pattern)
	return options, err
}

// runScan reads the cluster, not the view, and watches nothing.
func (c *connection) runScan(arguments [][]byte) error {
	options, err := parseScanOptions(arguments)
	if err != nil {
		return err
	}
	lastKey, isKnown := c.server.cursors.Resolve(options.cursorID)
	if !isKnown && options.cursorID != 0 {
		return errInvalidCursor
	}
	var (
		keys   []string
		nextID uint64
	)
	c.stream.RunBlockingCall(func() {
		if options.isOtherType {
			return
		}
		examinedCount := 0
		for item, itemError := range c.server.client.Scan(c.reader.ctx, options.prefix, ringkv.After(lastKey), ringkv.Limit(options.count+2), ringkv.KeysOnly()) {
			// An empty key is no cursor, since After takes it for the start.
			if err = itemError; err == nil && examinedCount >= options.count && lastKey != "" {
				nextID = c.server.cursors.Issue(strings.Clone(lastKey))
			}
			if err != nil || nextID != 0 {
				return
			}
			if lastKey, examinedCount = item.Key, examinedCount+1; matchPattern(item.Key, options.pattern) {
				keys = append(keys, item.Key)
			}
		}
	})
	c.reader.writeScanReply(nextID, keys)
	return err
}

// writeScanReply omits the keys that the view knows to be deleted. A page may be older than the connection's last reply, which the view is not.
func (r *reader) writeScanReply(nextID uint64, keys []string) {
	keys = slices.DeleteFunc(keys, func(key string) bool {
		item, isWatched := r.view.Get(key)
		return isWatched && !item.Found
	})
	reply := &r.stream.Reply
	reply.WriteArray(2)
	reply.WriteString(strconv.FormatUint(nextID, 10))
	reply.WriteArray(len(keys))
	for _, key := range keys {
		reply.WriteString(key)
	}
}

// runScanPage implements RKV.SCAN prefix [AFTER key] [LIMIT count] [REV] [KEYSONLY].
func (c *connection) runScanPage(arguments [][]byte) (err error) {
	prefix, limit, format := string(arguments[0]), defaultPageLength, readFormat{isArray: true, writeItem: (*resp.Buffer).WriteChange}
	var options []ringkv.ScanOption
	for arguments = arguments[1:]; len(arguments) > 0; arguments = arguments[1:] {
		switch option := parseKeyword(arguments[0]); {
		case option == "REV":
			options = append(options, ringkv.Reverse())
		case option == "KEYSONLY":
			options, format.writeItem = append(options, ringkv.KeysOnly()), func(reply *resp.Buffer, item *ringkv.Item) { reply.WriteString(item.Key) }
		case option == "AFTER" && len(arguments) >= 2:
			options, arguments = append(options, ringkv.After(string(arguments[1]))), arguments[1:]
		case option == "LIMIT" && len(arguments) >= 2:
			if limit, err = strconv.Atoi(string(arguments[1])); err != nil || limit < 1 || limit > maxScanCount {
				return fmt.Errorf("%w: LIMIT is %.32q, expected an integer from 1 to %d", errSyntax, arguments[1], maxScanCount)
			}
			arguments = arguments[1:]
		default:
			return fmt.Errorf("%w at %.32q, expected RKV.SCAN prefix [AFTER key] [LIMIT count] [REV] [KEYSONLY]", errSyntax, option)
		}
	}
	return c.reader.outputPage(c.server.client.Scan(c.reader.ctx, prefix, append(options, ringkv.Limit(limit))...), format)
}

// outputPage sends all of page or an error. It reserves memory as the values arrive.
func (r *reader) outputPage(page iter.Seq2[ringkv.Item, error], format readFormat) (err error) {
	next, stop := iter.Pull2(page)
	defer stop()
	defer r.memory.releaseReply()
	var (
		items     []ringkv.Item
		byteCount int64
	)
	for hasMore := true; hasMore; {
		r.stream.RunBlockingCall(func() {
			for stepEnd := byteCount + pageStepBytes; hasMore && err == nil && byteCount < stepEnd; {
				var item ringkv.Item
				if item, err, hasMore = next(); hasMore {
					items, byteCount = append(items, item), byteCount+int64(itemBytes+len(item.Key)+len(item.Value))
				}
			}
		})
		if err == nil {
			err = r.memory.reserveReply(byteCount)
		}
		if err != nil {
			return err
		}
	}
	r.stream.OutputInvalidations()
	writeItems(&r.stream.Output, items, format, r.stream.FlushIfFull)
	return nil
}
