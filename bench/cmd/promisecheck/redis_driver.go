package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/helmsgate/ringkv"
)

// redisDriver uses the agent, or library_host, which serves the same commands from the C library.
type redisDriver struct {
	socketPath string
	reader     redisConnection
}

// redisConnection is one connection without timeouts, so a write has ended when its call returns.
type redisConnection struct {
	client *redis.Client
	// mutex keeps other commands out of a transaction. A pipeline of go-redis would use another connection.
	mutex *sync.Mutex
}

type redisWriter struct {
	redisConnection
	epoch int
}

var errorsByFirstWord = map[string]error{
	"UNAVAILABLE": ringkv.ErrUnavailable, "NOTOWNER": ringkv.ErrNotOwner, "FENCED": ringkv.ErrFenced,
	"OVERLOADED": ringkv.ErrOverloaded, "ERR": ringkv.ErrInvalid, "EXECABORT": ringkv.ErrInvalid,
}

var statesByName = map[string]ringkv.WriterState{
	"alive": ringkv.WriterAlive, "closed": ringkv.WriterClosed, "lapsed": ringkv.WriterLeaseLapsed, "adopted": ringkv.WriterAdopted,
	"recovered": ringkv.WriterRecovered,
}

// classifyError wraps err in the Go client's error of the same meaning.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	word, _, _ := strings.Cut(err.Error(), " ")
	class, isRefusal := errorsByFirstWord[word]
	if !isRefusal {
		class = ringkv.ErrOutcomeUnknown
	}
	return fmt.Errorf("%w: %w", class, err)
}

func connectRedis(socketPath string) redisConnection {
	return redisConnection{redis.NewClient(&redis.Options{Network: "unix", Addr: socketPath, Protocol: 2, DisableIdentity: true,
		MaxRetries: -1, ReadTimeout: -1, WriteTimeout: -1, PoolSize: 1, ConnMaxIdleTime: -1}), new(sync.Mutex)}
}

func (c redisConnection) runCommand(arguments ...any) ([]any, error) { return c.runCommands(arguments) }

// runCommands returns the elements of the last reply, or the first error.
func (c redisConnection) runCommands(commands ...[]any) (elements []any, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, arguments := range commands {
		reply, err := c.client.Do(context.Background(), arguments...).Result()
		if err != nil {
			return nil, classifyError(err)
		}
		elements, _ = reply.([]any)
	}
	return elements, nil
}

// parseItem parses [value, version, lag] and an optional owner.
func parseItem(key string, fields []any) ringkv.Item {
	text, isFound := fields[0].(string)
	item := ringkv.Item{Key: key, Value: []byte(text), Found: isFound, Lag: time.Duration(fields[2].(int64)) * time.Microsecond}
	_, err := fmt.Sscanf(fields[1].(string), "%d.%d", &item.Version.Generation, &item.Version.Counter)
	requireNoError(err)
	if len(fields) > 3 {
		item.Owner, _ = fields[3].(string)
	}
	return item
}

// parseKeyedItem parses a key that is followed by the fields of parseItem.
func parseKeyedItem(fields []any) ringkv.Item { return parseItem(fields[0].(string), fields[1:]) }

func (c redisConnection) readItems(command string, keys []string, options ...any) (items []ringkv.Item, _ error) {
	arguments := []any{command}
	for _, key := range keys {
		arguments = append(arguments, key)
	}
	reply, err := c.runCommand(append(arguments, options...)...)
	for index, fields := range reply {
		items = append(items, parseItem(keys[index], fields.([]any)))
	}
	return items, err
}

func (d *redisDriver) openWriter(name string, lease time.Duration, ifEpoch int, _ time.Duration) (driverWriter, error) {
	arguments := []any{"RKV.OPEN", name}
	if ifEpoch != 0 {
		arguments = append(arguments, "IFEPOCH", ifEpoch)
	}
	if lease != 0 {
		arguments = append(arguments, "LEASE", lease.Milliseconds())
	}
	w := &redisWriter{redisConnection: connectRedis(d.socketPath)}
	if _, err := w.runCommand(arguments...); err != nil {
		w.closeWriter()
		return nil, err
	}
	reply, err := w.runCommand("RKV.WRITER")
	requireNoError(err)
	w.epoch = int(reply[1].(int64))
	return w, nil
}

func (d *redisDriver) watchWriters(prefix string) func() ([]ringkv.WriterEvent, error) {
	connection := connectRedis(d.socketPath)
	return func() (events []ringkv.WriterEvent, _ error) {
		reply, err := connection.runCommand("RKV.WRITERS", prefix, "BLOCK", 1000, "WITHSTATE")
		for _, element := range reply {
			fields := element.([]any)
			events = append(events, ringkv.WriterEvent{Name: fields[0].(string), Epoch: uint64(fields[1].(int64)), IsAlive: fields[2].(int64) == 1,
				State: statesByName[fields[3].(string)]})
		}
		return events, err
	}
}

func (d *redisDriver) watchPrefix(prefix string) error {
	_, err := d.reader.runCommand("RKV.WATCH", prefix)
	return err
}

func (d *redisDriver) readView(keys []string) ([]ringkv.Item, error) {
	return d.reader.readItems("RKV.ITEMS", keys)
}

func (d *redisDriver) fetchItems(keys []string) ([]ringkv.Item, error) {
	return d.reader.readItems("RKV.MGET", keys)
}

func (d *redisDriver) takeChanges() (items []ringkv.Item, _ error) {
	reply, err := d.reader.runCommand("RKV.CHANGES")
	for _, fields := range reply {
		items = append(items, parseKeyedItem(fields.([]any)))
	}
	return items, err
}

func (w *redisWriter) getEpoch() int { return w.epoch }

func (c change) listCommands() [][]any {
	arguments := []any{"SET", c.Key, c.value}
	switch {
	case c.Kind == kindDelete:
		arguments = []any{"DEL", c.Key}
	case c.Kind == kindReleaseKeepingValue:
		arguments = []any{"RKV.RELEASE", c.Key}
	case c.Kind == kindRelease && !c.IsSplit:
		arguments[0] = "RKV.RELEASE"
	}
	if c.TTL != 0 {
		arguments = append(arguments, "PX", c.TTL.Milliseconds())
	}
	if c.IsEphemeral {
		arguments = append(arguments, "EPHEMERAL")
	}
	if c.IsSplit {
		return [][]any{arguments, {"RKV.RELEASE", c.Key}}
	}
	return [][]any{arguments}
}

func (w *redisWriter) startWrite(changes []change, _ time.Duration) func() ([]ringkv.Version, error) {
	var commands [][]any
	for _, c := range changes {
		commands = append(commands, c.listCommands()...)
	}
	if len(commands) > 1 {
		commands = slices.Concat([][]any{{"MULTI"}}, commands, [][]any{{"EXEC"}})
	}
	_, err := w.runCommands(commands...)
	return func() ([]ringkv.Version, error) { return make([]ringkv.Version, len(changes)), err }
}

func (w *redisWriter) acquireGroup(keys []string, isForced bool) ([]ringkv.Item, error) {
	if isForced {
		return w.readItems("RKV.MACQUIRE", keys, "FORCE")
	}
	return w.readItems("RKV.MACQUIRE", keys)
}

// resolveItems returns the items of a reply. The agent sends keys alone, and promises that reads return their newest values.
func (w *redisWriter) resolveItems(elements []any) (items []ringkv.Item) {
	var keys []string
	for _, element := range elements {
		if key, isKey := element.(string); isKey {
			keys = append(keys, key)
		} else {
			items = append(items, parseKeyedItem(element.([]any)))
		}
	}
	for chunk := range slices.Chunk(keys, 500) {
		chunkItems, err := w.readItems("RKV.ITEMS", chunk)
		for err != nil {
			time.Sleep(retryInterval)
			chunkItems, err = w.readItems("RKV.ITEMS", chunk)
		}
		items = append(items, chunkItems...)
	}
	return items
}

func (w *redisWriter) adoptKeys(target session, _ time.Duration) ([]ringkv.Item, error) {
	reply, err := w.runCommand("RKV.ADOPT", target.Name, target.Epoch)
	return w.resolveItems(reply), err
}

func (w *redisWriter) loadOwnKeys(prefix string) (items []ringkv.Item, _ error) {
	for cursor := any("0"); ; {
		reply, err := w.runCommand("RKV.OWNED", cursor, "MATCH", prefix+"*", "COUNT", 500)
		if err != nil {
			return items, err
		}
		items = append(items, w.resolveItems(reply[1].([]any))...)
		if cursor = reply[0]; cursor == "0" {
			return items, nil
		}
	}
}

// waitUntilDone polls a command that only library_host has. It replies OK until the writer is done.
func (w *redisWriter) waitUntilDone() error {
	for ; ; time.Sleep(retryInterval) {
		if _, err := w.runCommand("HOST.DONE"); errors.Is(err, ringkv.ErrFenced) {
			return err
		} else if err != nil {
			return nil
		}
	}
}

func (w *redisWriter) closeWriter() {
	if err := w.client.Close(); !errors.Is(err, redis.ErrClosed) {
		requireNoError(err)
	}
}
