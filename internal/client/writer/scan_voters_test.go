package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestListingAwaitsTheLastVoterForEveryAdoptedName(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w := c.openWriter("zone", writer.Options{Epoch: 3, Adoptions: record.Adoptions{
		{Name: "first", LastEpoch: 1, Owner: "zone"}, {Name: "second", LastEpoch: 2, Owner: "zone"},
	}})
	isSilent := true
	c.intercept = func(node *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		request, isList := message.(*wire.ListOwned)
		if isList && node.id != 3 {
			connection.Send(&wire.ListOwnedReply{RequestID: request.RequestID, Keys: []string{"saved/" + request.Adopted.Name}})
		} else if isList && isSilent {
			connection.Send(&wire.ListOwnedReply{RequestID: request.RequestID, Status: wire.StatusUnavailable})
		} else if isList {
			reply := &wire.ListOwnedReply{RequestID: request.RequestID, Keys: []string{"pending/" + request.Adopted.Name}}
			node.After(10*time.Millisecond, func() { connection.Send(reply) })
		}
		return isList
	}
	var (
		keys    []string
		err     error
		missing *writer.MissingRangesError
	)
	runListing := func(start func(done func([]string, error))) {
		isDone := false
		start(func(listed []string, listError error) { keys, err, isDone = listed, listError, true })
		c.runUntil(func() bool { return isDone })
	}
	runListing(func(done func([]string, error)) { w.ListKeys("", time.Second, done) })
	for _, isSilent = range []bool{true, false} {
		require.ErrorAs(t, err, &missing)
		require.Empty(t, missing.Spans)
		require.Equal(t, []string{"saved/", "saved/first", "saved/second"}, keys)
		runListing(func(done func([]string, error)) { w.ListMissingKeys(missing, time.Minute, time.Second, done) })
	}
	require.NoError(t, err)
	require.Subset(t, keys, []string{"pending/", "pending/first", "pending/second"})
}
