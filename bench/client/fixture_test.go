// Package client_test benchmarks the Go client against a cluster in the same process.
package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// viewFixture is a cluster with a writing client, and a view on another client.
type viewFixture struct {
	cluster *ringkvtest.Cluster
	writer  *ringkv.Writer
	reader  *ringkv.Client
	view    *ringkv.View
}

func startViewFixture(b testing.TB, config ringkv.ViewConfig) *viewFixture {
	f := &viewFixture{cluster: ringkvtest.Start(b, ringkvtest.Config{})}
	f.reader = f.connectClient(b)
	var viewErr, writerErr error
	f.view, viewErr = f.reader.NewView(config)
	f.writer, writerErr = f.connectClient(b).OpenWriter(b.Context(), "owner")
	require.NoError(b, viewErr)
	require.NoError(b, writerErr)
	return f
}

func (f *viewFixture) connectClient(b testing.TB) *ringkv.Client {
	client, err := ringkv.Connect(b.Context(), ringkv.Config{Addresses: f.cluster.GetAddresses()})
	require.NoError(b, err)
	b.Cleanup(func() { assert.NoError(b, client.Close()) })
	return client
}

// putKeys saves keyCount keys, with at most 5,000 writes or 16 MiB unacknowledged.
func (f *viewFixture) putKeys(b testing.TB, prefix string, keyCount int, value []byte) []string {
	keys, flushCount := listNumberedKeys(prefix, keyCount), min(5000, 1+(16<<20)/(1+len(value)))
	for index, key := range keys {
		if f.writer.PutAsync(key, value); (index+1)%flushCount == 0 || index+1 == keyCount {
			require.NoError(b, f.writer.Flush(b.Context()))
		}
	}
	return keys
}

func listNumberedKeys(prefix string, keyCount int) []string {
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%010d", prefix, index)
	}
	return keys
}
