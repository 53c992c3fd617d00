package ringkv_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	clientcore "github.com/helmsgate/ringkv/internal/client"
	writercore "github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestCloseReturnsOnceManyInheritedClaimsAreStored(t *testing.T) {
	const keyCount = 5000
	client, first := startWriter(t, ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}, "zone")
	for index := range keyCount {
		first.PutAsync(strconv.Itoa(index), nil)
	}
	require.NoError(t, first.Close())
	_, err := client.OpenWriter(t.Context(), "zone")
	require.NoError(t, err)
	storedCount := 0
	third, err := client.OpenWriter(t.Context(), "zone", func(options *clientcore.WriterOptions) {
		options.OnClose = func(snapshot *writercore.ClaimSnapshot) { storedCount = len(snapshot.Owned) }
	})
	require.NoError(t, err)
	require.NoError(t, third.Close())
	require.Equal(t, keyCount, storedCount)
}
