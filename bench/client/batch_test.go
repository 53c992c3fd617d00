package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// BenchmarkCommit times a commit of 10 owned keys, beside one write of the same bytes and 10 separate writes.
func BenchmarkCommit(b *testing.B) {
	const keyCount, valueBytes = 10, 300
	writer := startViewFixture(b, ringkv.ViewConfig{}).writer
	value := makeRandomValue(keyCount * valueBytes)
	for _, variant := range []struct {
		name  string
		write func(keys []string) error
	}{
		{"put", func(keys []string) error { _, err := writer.Put(b.Context(), keys[0], value); return err }},
		{"commit", func(keys []string) error {
			var batch ringkv.Batch
			for _, key := range keys {
				batch.Put(key, value[:valueBytes])
			}
			return writer.Commit(b.Context(), &batch)
		}},
		{"separate", func(keys []string) (err error) {
			var futures []*ringkv.Future
			for _, key := range keys {
				futures = append(futures, writer.PutAsync(key, value[:valueBytes]))
			}
			for index := 0; index < len(futures) && err == nil; index++ {
				_, err = futures[index].Wait(b.Context())
			}
			return err
		}},
		{"acquire", func(keys []string) error { _, err := writer.AcquireGroup(b.Context(), keys); return err }},
	} {
		for _, playerCount := range []int{1, 64} {
			b.Run(fmt.Sprintf("%s/players=%d", variant.name, playerCount), func(b *testing.B) {
				var players [][]string
				for player := range playerCount {
					players = append(players, listNumberedKeys(fmt.Sprintf("%s/{%d}/", variant.name, player), keyCount))
					require.NoError(b, variant.write(players[player]))
				}
				b.ReportAllocs()
				timeOperations(b, playerCount, func(index int) error { return variant.write(players[index%playerCount]) })
			})
		}
	}
}
