package controller

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestOversizedCommandIsNotForwarded(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	for _, command := range []wire.Command{
		{Action: wire.ActionStatus, Name: strings.Repeat("<", maxCommandBytes/6)},
		{Action: wire.ActionWatchWriters, Address: strings.Repeat("a", maxCommandBytes)},
	} {
		reply := c.sendAttempt(c.listFollowers()[0], command)
		require.Equal(t, wire.StatusInvalid, reply.Status)
		require.Contains(t, reply.Message, "expected at most 65536")
	}
}

func TestCrashedWritersWithoutALeaseLeaveRoomForNewNames(t *testing.T) {
	table := newTestTable()
	for range maxWriterBytes / 250 {
		table.openOtherName()
	}
	_, status := table.openOtherName()
	knownissue.Expect(t, "the table is full", func(t require.TestingT) { require.Equal(t, wire.StatusOK, status, "the table is full") })
}
