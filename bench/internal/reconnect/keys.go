package reconnect

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/helmsgate/ringkv"
)

// savedBatchBytes bounds the values that saveKeys has in flight.
const savedBatchBytes = 16 << 20

// keySet describes the keys that each client watches.
type keySet struct {
	Count, ValueBytes int
	// IsShared gives all clients the keys of client 0, which they watch by their prefix.
	IsShared bool
}

func (s keySet) formatPrefix(clientIndex int) string {
	if s.IsShared {
		clientIndex = 0
	}
	return fmt.Sprintf("zone/%d/", clientIndex)
}

func (s keySet) listKeys(clientIndex int) (keys []string) {
	for index := range s.Count {
		keys = append(keys, fmt.Sprint(s.formatPrefix(clientIndex), index))
	}
	return keys
}

func (s keySet) generateValue(key string) []byte {
	value := make([]byte, s.ValueBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(key))).Read(value) // It never fails.
	return value
}

func (s keySet) saveKeys(ctx context.Context, config ringkv.Config, clientCount int) (err error) {
	client, err := ringkv.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, client.Close()) }()
	writer, err := client.OpenWriter(ctx, "loader")
	if err != nil {
		return err
	}
	if s.IsShared {
		clientCount = 1
	}
	for clientIndex, pendingBytes := 0, 0; clientIndex < clientCount; clientIndex++ {
		for _, key := range s.listKeys(clientIndex) {
			writer.PutAsync(key, s.generateValue(key))
			if pendingBytes += s.ValueBytes + len(key); pendingBytes >= savedBatchBytes {
				if pendingBytes, err = 0, writer.Flush(ctx); err != nil {
					return err
				}
			}
		}
	}
	return writer.Flush(ctx)
}

func (s keySet) watchKeys(ctx context.Context, view *ringkv.View, clientIndex int) error {
	if s.IsShared {
		return view.WatchPrefix(ctx, s.formatPrefix(clientIndex))
	}
	return view.Watch(ctx, s.listKeys(clientIndex)...)
}

func (s keySet) countWrongValues(view *ringkv.View, clientIndex int) (wrongCount int) {
	for _, key := range s.listKeys(clientIndex) {
		if item, _ := view.Get(key); !bytes.Equal(item.Value, s.generateValue(key)) {
			wrongCount++
		}
	}
	return wrongCount
}
