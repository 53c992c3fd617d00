package client_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// findCluster returns the addresses in RINGKV_CLUSTER, or else the addresses of a new cluster in this process.
func findCluster(b *testing.B) ringkv.Config {
	if addresses := os.Getenv("RINGKV_CLUSTER"); addresses != "" {
		return ringkv.Config{Addresses: strings.Split(addresses, ",")}
	}
	return ringkv.Config{Addresses: ringkvtest.Start(b, ringkvtest.Config{}).GetAddresses()}
}

func openWriter(b *testing.B, config ringkv.Config, name string) (*ringkv.Client, *ringkv.Writer) {
	client, err := ringkv.Connect(b.Context(), config)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, client.Close()) })
	writer, err := client.OpenWriter(b.Context(), name)
	require.NoError(b, err)
	return client, writer
}

// BenchmarkPage reads the first and the last page of 50 from 100,000 keys, in both directions.
func BenchmarkPage(b *testing.B) {
	const keyCount, pageSize = 100_000, 50
	client, writer := openWriter(b, findCluster(b), "market")
	view, err := client.NewView(ringkv.ViewConfig{})
	require.NoError(b, err)
	for _, prefix := range []string{"iron:", "{iron}"} {
		keys := (&viewFixture{writer: writer}).putKeys(b, prefix, keyCount, make([]byte, 100))
		require.NoError(b, view.WatchPrefix(b.Context(), prefix, ringkv.Ordered()))
		for _, page := range []struct {
			name    string
			options []ringkv.ScanOption
		}{
			{"first", nil},
			{"last", []ringkv.ScanOption{ringkv.After(keys[keyCount-pageSize-1])}},
			{"reverse-first", []ringkv.ScanOption{ringkv.Reverse()}},
			{"reverse-last", []ringkv.ScanOption{ringkv.Reverse(), ringkv.After(keys[pageSize])}},
		} {
			options := append([]ringkv.ScanOption{ringkv.Limit(pageSize)}, page.options...)
			b.Run(fmt.Sprint("cluster/", prefix, page.name), func(b *testing.B) {
				itemCount := 0
				for b.Loop() {
					for _, err := range client.Scan(b.Context(), prefix, options...) {
						if itemCount++; err != nil {
							b.Fatal(err)
						}
					}
				}
				require.Equal(b, b.N*pageSize, itemCount)
			})
			b.Run(fmt.Sprint("view/", prefix, page.name), func(b *testing.B) {
				itemCount := 0
				for b.Loop() {
					for range view.Scan(prefix, options...) {
						itemCount++
					}
				}
				require.Equal(b, b.N*pageSize, itemCount)
			})
		}
	}
}
