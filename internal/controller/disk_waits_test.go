package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/protocol/availability"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// waitingHost reports a wait for absentNode.
type waitingHost struct {
	env.Host
	absentNode ring.NodeID
}

func (h waitingHost) GetReport() wire.NodeReport {
	report := h.Host.GetReport()
	report.DiskWaits = []wire.DiskWait{{AbsentNodes: []ring.NodeID{h.absentNode}}}
	return report
}

func TestNodeDescribesItsDiskWaitWithoutTheLeader(t *testing.T) {
	c, waiting, absent, other := startClusterOfThree(t, 1)
	absent.crash()
	other.crash()
	command := wire.Command{Action: wire.ActionDescribeDiskWait}
	require.Equal(t, wire.CommandReply{IsDone: true}, c.sendCommand(waiting, command))
	waiting.controller.config.Host = waitingHost{Host: waiting, absentNode: c.newest.FindNodeByAddress(absent.address).ID}
	message := c.sendCommand(waiting, command).Message
	require.Contains(t, message, "waits for "+absent.address)
	require.Contains(t, message, availability.RecoveryAdvice)
}
