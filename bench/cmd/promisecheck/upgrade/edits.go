package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
)

const (
	// Every process reads all keys under editedPrefix, so the old release reads what the new one sends as deltas.
	editedPrefix   = "edited/"
	editedKeyCount = 8
)

// getEditedKey returns one of the keys of name. Its last byte is its index.
func getEditedKey(name string, number int) string {
	return fmt.Sprint(editedPrefix, name, "/", number%editedKeyCount)
}

// encodeEdit returns 1.5 to 192 KiB that depend on key, of which number changes 16 bytes. Odd keys are compressible.
func encodeEdit(key string, number int) []byte {
	var seed [32]byte
	copy(seed[:], key)
	index := int(key[len(key)-1] - '0')
	value := make([]byte, 1536<<index)
	_, _ = rand.NewChaCha8(seed).Read(value[:len(value)>>(index%2)])
	binary.LittleEndian.PutUint64(value, uint64(number))
	binary.LittleEndian.PutUint64(value[8+number*7919%(len(value)-16):], uint64(number))
	return value
}

// editReader checks the values of one reader, and holds the number of each key's last one.
type editReader map[string]int

func (r editReader) checkItems(items ...ringkv.Item) error {
	for _, item := range items {
		number := 0
		if len(item.Value) >= 8 {
			number = int(binary.LittleEndian.Uint32(item.Value))
		}
		if item.Found && !bytes.Equal(item.Value, encodeEdit(item.Key, number)) {
			return fmt.Errorf("key %q has %d bytes at version %v that nobody wrote", item.Key, len(item.Value), item.Version)
		}
		// The processes that take a shared key from each other number their values independently.
		if number < r[item.Key] && !strings.Contains(item.Key, "/shared/") {
			return fmt.Errorf("key %q has value %d at version %v, after value %d", item.Key, number, item.Version, r[item.Key])
		}
		r[item.Key] = number
	}
	return nil
}

func (r editReader) checkScan(ctx context.Context, client *ringkv.Client) error {
	for item, err := range client.Scan(ctx, editedPrefix) {
		if err = errors.Join(err, r.checkItems(item)); err != nil {
			return err
		}
	}
	return nil
}

// forceCounts counts the steps of editSharedKey, and the forced acquisitions that they have repeated.
type forceCounts struct{ stepCount, repeatCount int }

// checkRepeatCount allows repeats only to the process named "new". Its rival is of 0.5, against whose
// keys about 1 in 10,000 forced acquisitions has an unknown outcome. The bound leaves room for chance.
func (c *forceCounts) checkRepeatCount(name string) error {
	maxRepeatCount := 0
	if name == "new" {
		maxRepeatCount = 2 + c.stepCount/2500
	}
	fmt.Printf("%s shared edits: %d of %d forced acquisitions repeated\n", name, c.repeatCount, c.stepCount)
	if c.repeatCount > maxRepeatCount {
		return fmt.Errorf("%d of %d forced acquisitions had an unknown outcome, expected at most %d", c.repeatCount, c.stepCount, maxRepeatCount)
	}
	return nil
}

// editSharedKey takes a key by force, and edits it until another process may have taken it.
func editSharedKey(ctx context.Context, writer *ringkv.Writer, number int, counts *forceCounts) error {
	counts.stepCount++
	key := getEditedKey("shared", number)
	item, err := writer.Acquire(ctx, key, ringkv.Force())
	// The other release's forced acquisition can overtake this one, and another call settles the outcome.
	for attemptCount := 1; attemptCount < 3 && isOvertaken(err); attemptCount++ {
		counts.repeatCount++
		item, err = writer.Acquire(ctx, key, ringkv.Force())
	}
	if err != nil {
		return err
	}
	for index := 0; index < 4 && err == nil; index++ {
		_, err = writer.Put(ctx, key, encodeEdit(key, 4*number+index), ringkv.TTL(time.Hour))
	}
	if errors.Is(err, ringkv.ErrNotOwner) || errors.Is(err, ringkv.ErrOutcomeUnknown) {
		err = nil
	}
	return errors.Join(err, editReader{}.checkItems(item))
}

// isOvertaken reports whether err is an unknown outcome whose cause is another owner. Only its text names that cause.
func isOvertaken(err error) bool {
	return errors.Is(err, ringkv.ErrOutcomeUnknown) && strings.Contains(err.Error(), ringkv.ErrNotOwner.Error())
}

// startEdits starts the steps that write and read edited values. finish follows their end, and checks that they covered deltas.
func (l *load) startEdits(ctx context.Context, config ringkv.Config, socketPaths []string) (finish func() error) {
	client, err := ringkv.Connect(ctx, config)
	requireNoError(err)
	writer, err := client.OpenWriter(ctx, l.name+"-editor")
	requireNoError(err)
	var putBytes uint64
	l.repeatStep(ctx, "edits", time.Millisecond, func(ctx context.Context, number int) error {
		key := getEditedKey(l.name, number)
		value := encodeEdit(key, number)
		putBytes += uint64(len(value))
		_, err := writer.Put(ctx, key, value)
		return err
	})
	var counts forceCounts
	l.repeatStep(ctx, "shared edits", 5*time.Millisecond, func(ctx context.Context, number int) error { return editSharedKey(ctx, l.writer, number, &counts) })

	var keys []string
	for index := range editedKeyCount {
		keys = append(keys, getEditedKey("old", index), getEditedKey("new", index), getEditedKey("shared", index))
	}
	requireNoError(l.view.WatchPrefix(ctx, editedPrefix))
	var readers []editReader
	startReader := func(name string, read func(context.Context, editReader, string) error) {
		reader := editReader{}
		readers = append(readers, reader)
		l.repeatStep(ctx, name, 5*time.Millisecond, func(ctx context.Context, number int) error { return read(ctx, reader, keys[number%len(keys)]) })
	}
	startReader("viewed edits", func(_ context.Context, reader editReader, _ string) error {
		return reader.checkItems(l.view.AppendItems(nil, keys...)...)
	})
	startReader("fetched edits", func(ctx context.Context, reader editReader, key string) error {
		item, err := l.client.Get(ctx, key)
		if err != nil {
			return err
		}
		return reader.checkItems(item)
	})
	startReader("scanned edits", func(ctx context.Context, reader editReader, _ string) error { return reader.checkScan(ctx, l.client) })
	for index, socketPath := range socketPaths {
		name := fmt.Sprintf("host-%d-edits", index)
		host := openHostWriter(l.name+"-"+name, socketPath)
		startReader(name, func(ctx context.Context, reader editReader, key string) error {
			reply, err := host.Do(ctx, "RKV.MGET", key).Slice()
			if err != nil {
				return err
			}
			value, _ := reply[0].([]any)[0].(string)
			return reader.checkItems(ringkv.Item{Key: key, Value: []byte(value), Found: value != ""})
		})
	}
	return func() error {
		sentBytes := client.Stats().SentBytes
		fmt.Printf("%s edits: %d bytes put, %d sent\n", l.name, putBytes, sentBytes)
		// Compression alone leaves two thirds.
		if l.name == "new" && sentBytes > putBytes/3 {
			return fmt.Errorf("edits of %d bytes took %d, expected deltas of under a third", putBytes, sentBytes)
		}
		for index, reader := range readers {
			if key := getEditedKey("new", editedKeyCount-1); reader[key] <= editedKeyCount {
				return fmt.Errorf("reader %d has value %d of key %q, expected a later one than its first", index, reader[key], key)
			}
		}
		return errors.Join(counts.checkRepeatCount(l.name), client.Close())
	}
}
