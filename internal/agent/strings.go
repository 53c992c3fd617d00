package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/pipeline"
	"github.com/helmsgate/ringkv/internal/agent/resp"
)

// This file has the commands of Redis that write a key depending on its state.

var errOverflow = errors.New("increment or decrement would overflow")

// setOptions has the options of SET.
type setOptions struct {
	// condition is empty, NX, XX or IFEQ, which compares with expected.
	condition string
	expected  []byte
	ttl       time.Duration
	// returnsOld stands for GET.
	returnsOld, keepsTTL, isEphemeral bool
}

// parseSetOptions parses [NX | XX | IFEQ value] [GET] [EX seconds | PX milliseconds | KEEPTTL] [EPHEMERAL].
func parseSetOptions(arguments [][]byte) (options setOptions, err error) {
	for ; len(arguments) > 0; arguments = arguments[1:] {
		switch option := parseKeyword(arguments[0]); {
		case (option == "NX" || option == "XX") && (options.condition == "" || options.condition == option):
			options.condition = option
		case option == "IFEQ" && len(arguments) >= 2 && options.condition == "":
			options.condition, options.expected, arguments = option, bytes.Clone(arguments[1]), arguments[1:]
		case option == "GET":
			options.returnsOld = true
		case option == "KEEPTTL" && options.ttl == 0:
			options.keepsTTL = true
		case option == "EPHEMERAL":
			options.isEphemeral = true
		case ttlUnits[option] != 0 && len(arguments) >= 2 && options.ttl == 0 && !options.keepsTTL:
			if options.ttl, err = parseDuration(option, arguments[1], ttlUnits[option]); err != nil || options.ttl == 0 {
				return options, cmp.Or(err, errors.New("invalid expire time: a TTL must be positive"))
			}
			arguments = arguments[1:]
		default:
			return options, fmt.Errorf("%w at the option %.16q, expected [NX | XX | IFEQ value] [GET] [EX seconds | PX milliseconds | KEEPTTL] [EPHEMERAL]", errSyntax, option)
		}
	}
	return options, nil
}

// needsRead reports whether a writer's put cannot express the options.
func (o *setOptions) needsRead() bool { return o.condition == "IFEQ" || o.returnsOld || o.keepsTTL }

func (o *setOptions) listPutOptions() (options []ringkv.PutOption) {
	if o.condition != "" {
		options = append(options, conditionOptions[o.condition])
	}
	return appendTimerOptions(options, o.ttl, o.isEphemeral)
}

func appendTimerOptions(options []ringkv.PutOption, ttl time.Duration, isEphemeral bool) []ringkv.PutOption {
	if ttl != 0 {
		options = append(options, ringkv.TTL(ttl))
	}
	if isEphemeral {
		options = append(options, ringkv.Ephemeral())
	}
	return options
}

// parsePutOptions is parseSetOptions for a command that does not read its key.
func parsePutOptions(arguments [][]byte) ([]ringkv.PutOption, error) {
	options, err := parseSetOptions(arguments)
	if err == nil && options.needsRead() {
		return nil, errors.New("IFEQ, GET and KEEPTTL are allowed only in SET, and not in MULTI")
	}
	return options.listPutOptions(), err
}

func (c *connection) runSet(arguments [][]byte) error {
	options, err := parseSetOptions(arguments[2:])
	if err != nil {
		return err
	}
	return c.setValue(arguments[1], options, func(reply *resp.Buffer, isWritten bool) {
		if isWritten {
			reply.WriteOK()
		} else {
			reply.WriteNull()
		}
	})
}

func (c *connection) runSetIfAbsent(arguments [][]byte) error {
	return c.setValue(arguments[1], setOptions{condition: "NX"}, (*resp.Buffer).WriteFlag)
}

// setValue replies with writeOutcome, unless options has GET.
func (c *connection) setValue(value []byte, options setOptions, writeOutcome func(reply *resp.Buffer, isWritten bool)) error {
	if !options.needsRead() && !c.server.isUnowned(c.keys[0]) {
		pending := &pipeline.Pending{ByteCount: len(value), Output: func() error { writeOutcome(c.output, true); return nil }}
		if options.condition != "" {
			pending.OutputUnmet = func() { writeOutcome(c.output, false) }
		}
		putOptions := options.listPutOptions()
		return c.startWrite(pending, func(writer *ringkv.Writer) *ringkv.Future { return writer.PutAsync(c.keys[0], value, putOptions...) })
	}
	return c.runUpdate(newSetUpdate(bytes.Clone(value), options, writeOutcome))
}

func newSetUpdate(value []byte, options setOptions, writeOutcome func(reply *resp.Buffer, isWritten bool)) update {
	written := change{kind: changeReplace, value: value, ttl: options.ttl, isEphemeral: options.isEphemeral}
	if options.keepsTTL {
		written.kind = changeValue
	}
	return update{
		isCreation: options.condition == "NX", ignoresOwner: options.condition == "NX" && !options.returnsOld, byteCount: len(value) + len(options.expected),
		decide: func(current *ringkv.Item) (change, error) {
			if options.condition == "NX" && current.Found || options.condition == "XX" && !current.Found || options.condition == "IFEQ" && !hasValue(current, options.expected) {
				return change{}, nil
			}
			return written, nil
		},
		writeReply: func(reply *resp.Buffer, found *keyState, decided change) {
			if options.returnsOld {
				reply.WriteValue(&found.Item)
			} else {
				writeOutcome(reply, decided.kind != changeNothing)
			}
		},
	}
}

func hasValue(item *ringkv.Item, value []byte) bool {
	return item.Found && bytes.Equal(item.Value, value)
}

func writeWhetherChanged(reply *resp.Buffer, _ *keyState, decided change) {
	reply.WriteFlag(decided.kind != changeNothing)
}

// decideDelete deletes an absent key too. The tombstone of an unowned one keeps an earlier write of unknown outcome from being applied later.
func decideDelete(*ringkv.Item) (change, error) { return change{kind: changeDelete}, nil }

// deleteCommand replies whether its key had a value.
var deleteCommand = update{decide: decideDelete, writeReply: func(reply *resp.Buffer, found *keyState, _ change) { reply.WriteFlag(found.Found) }}

// setDeadlineIfFound returns a decision that gives an existing key ttl, with its present value.
func setDeadlineIfFound(ttl time.Duration) func(*ringkv.Item) (change, error) {
	return func(current *ringkv.Item) (change, error) {
		if !current.Found {
			return change{}, nil
		}
		return change{kind: changeDeadline, value: current.Value, ttl: ttl}, nil
	}
}

func (c *connection) runGetAndDelete([][]byte) error {
	return c.runUpdate(update{
		decide:     decideDelete,
		writeReply: func(reply *resp.Buffer, found *keyState, _ change) { reply.WriteValue(&found.Item) },
	})
}

func (c *connection) runDeleteIfEqual(arguments [][]byte) error {
	expected := bytes.Clone(arguments[1])
	return c.runUpdate(update{byteCount: len(expected), writeReply: writeWhetherChanged, decide: func(current *ringkv.Item) (change, error) {
		if hasValue(current, expected) {
			return change{kind: changeDelete}, nil
		}
		return change{}, nil
	}})
}

// newIncrementCommand returns INCR and INCRBY for a sign of 1, and DECR and DECRBY for -1.
func newIncrementCommand(sign int64) func(*connection, [][]byte) error {
	return func(c *connection, arguments [][]byte) (err error) {
		step := int64(1)
		if len(arguments) > 1 {
			if step, err = parseInteger(arguments[1]); err != nil {
				return err
			}
		}
		if sign < 0 && step == math.MinInt64 {
			return errOverflow
		}
		return c.runUpdate(update{
			decide: func(current *ringkv.Item) (change, error) { return addToValue(current, sign*step) },
			writeReply: func(reply *resp.Buffer, _ *keyState, decided change) {
				sum, _ := parseInteger(decided.value) // addToValue has formatted it.
				reply.WriteInteger(sum)
			},
		})
	}
}

func addToValue(current *ringkv.Item, step int64) (_ change, err error) {
	var number int64
	if current.Found {
		if number, err = parseInteger(current.Value); err != nil {
			return change{}, err
		}
	}
	if sum := number + step; (sum > number) == (step > 0) {
		return change{kind: changeValue, value: strconv.AppendInt(nil, sum, 10)}, nil
	}
	return change{}, errOverflow
}

// newExpireCommand returns EXPIRE or PEXPIRE. A time that is not positive deletes the key.
func newExpireCommand(unit time.Duration) func(*connection, [][]byte) error {
	return func(c *connection, arguments [][]byte) error {
		count, err := parseInteger(arguments[1])
		switch {
		case err != nil:
			return err
		case count > int64(ringkv.MaxTTL/unit):
			return fmt.Errorf("invalid expire time: a TTL is at most %v", ringkv.MaxTTL)
		case count <= 0:
			return c.runUpdate(deleteCommand)
		}
		return c.runUpdate(update{decide: setDeadlineIfFound(time.Duration(count) * unit), writeReply: writeWhetherChanged})
	}
}

func (c *connection) runPersist([][]byte) error {
	return c.runUpdate(update{
		decide:     setDeadlineIfFound(0),
		writeReply: func(reply *resp.Buffer, found *keyState, _ change) { reply.WriteFlag(found.hasTTL) },
	})
}

// runCompareAndSwap implements RKV.CAS key version [value], which deletes without a value. It needs no writer, and so no --unowned-prefix.
func (c *connection) runCompareAndSwap(arguments [][]byte) error {
	version, err := parseVersion(string(arguments[1]))
	if err != nil {
		return err
	}
	var value []byte
	if len(arguments) > 2 {
		value = append([]byte{}, arguments[2]...)
	}
	key, cluster := c.keys[0], c.server.client
	output := func() error {
		c.output.WriteString(version.String())
		return nil
	}
	return c.startNamelessWrite(len(value), output, func(ctx context.Context) (err error) {
		if value == nil {
			version, err = cluster.CompareAndDelete(ctx, key, version)
		} else {
			version, err = cluster.CompareAndSwap(ctx, key, version, value)
		}
		return err
	})
}

func parseVersion(text string) (version ringkv.Version, _ error) {
	if _, err := fmt.Sscanf(text, "%d.%d", &version.Generation, &version.Counter); err != nil || version.String() != text {
		return version, fmt.Errorf("%w: the version is %.48q, expected generation.counter", errSyntax, text)
	}
	return version, nil
}
