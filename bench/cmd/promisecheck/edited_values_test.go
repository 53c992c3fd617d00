package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestEditedValuesAreSentAsDeltas(t *testing.T) {
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()})
	require.NoError(t, err)
	defer client.Close()
	writer, err := client.OpenWriter(t.Context(), "zone")
	require.NoError(t, err)
	var putBytes uint64
	for id := range uint64(400) {
		key := fmt.Sprint("zone/", id%8)
		value := encodeEditedValue(key, id)
		putBytes += uint64(len(value))
		_, err := writer.Put(t.Context(), key, value)
		require.NoError(t, err)
	}
	t.Logf("put %d bytes, sent %d", putBytes, client.Stats().SentValueBytes)
	require.Less(t, client.Stats().SentValueBytes, putBytes/2, "compression alone leaves over half")
}
