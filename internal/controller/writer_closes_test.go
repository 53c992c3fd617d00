package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestOnlyAConfirmedOpenChangesTheStateOfItsName(t *testing.T) {
	const lapse, closed, running = "lease:z confirm:z lapse:z ", "open:z confirm:z close:z ", "open:z confirm:z "
	for steps, expected := range map[string]wire.WriterState{
		lapse + "open:a open:b withdraw:a withdraw:b":             wire.WriterLeaseLapsed,
		lapse + "open:a open:b withdraw:b":                        wire.WriterLeaseLapsed,
		lapse + "open:a open:b withdraw:a":                        wire.WriterAlive,
		lapse + "open:a lease:b fail:b fail:a":                    wire.WriterLeaseLapsed,
		lapse + "open:a tool:b close:b":                           wire.WriterLeaseLapsed,
		lapse + "open:a open:b confirm:b close:b withdraw:a":      wire.WriterClosed,
		lapse + "open:a stop:a":                                   wire.WriterClosed,
		lapse + "open:a withdraw:a adopt:a withdraw:a":            wire.WriterAdopted,
		lapse + "open:a withdraw:a adopt:a open:b withdraw:b":     wire.WriterClosed,
		lapse + "open:a withdraw:a adopt:a tool:b close:b":        wire.WriterClosed,
		lapse + "leased-tool:a":                                   wire.WriterAlive,
		lapse + "leased-tool:a expire:a":                          wire.WriterLeaseLapsed,
		closed + "leased-tool:a expire:a":                         wire.WriterClosed,
		closed + "lease:a expire:a":                               wire.WriterClosed,
		closed + "lease:a confirm:a expire:a":                     wire.WriterLeaseLapsed,
		closed + "lease:a lease:b withdraw:b":                     wire.WriterClosed,
		closed + "lease:a lease:b withdraw:b expire:b withdraw:a": wire.WriterClosed,
		closed + "lease:a tool:b close:b":                         wire.WriterClosed,
		closed + "lease:a confirm:a lease:b withdraw:b":           wire.WriterLeaseLapsed,
		closed + "lease:a confirm:a lease:b withdraw:b close:a":   wire.WriterLeaseLapsed,
		running + "open:a withdraw:a":                             wire.WriterClosed,
		running + "open:a close:z":                                wire.WriterAlive,
		// A client of 0.4 confirms nothing, and relies on its withdrawal.
		lapse + "old-lease:a withdraw:a":  wire.WriterLeaseLapsed,
		closed + "old-lease:a withdraw:a": wire.WriterClosed,
		closed + "old-lease:a fail:a":     wire.WriterClosed,
		closed + "old-lease:a expire:a":   wire.WriterLeaseLapsed,
	} {
		t.Run(steps, func(t *testing.T) { require.Equal(t, expected, runOpenSteps(t, steps)) })
	}
}

// runOpenSteps runs steps of the form action:label on one name, and returns the state that a watch then reports.
func runOpenSteps(t *testing.T, steps string) wire.WriterState {
	c := startHealthyCluster(t, 1, 3)
	runCommand := func(command wire.Command) wire.CommandReply {
		reply := c.sendAttempt(c.listFollowers()[0], command)
		require.Equal(t, wire.StatusOK, reply.Status, reply.Message)
		c.world.RunFor(time.Second)
		return reply
	}
	epochs, lastEpoch := map[string]uint64{}, uint64(0)
	for step := range strings.FieldsSeq(steps) {
		action, label, _ := strings.Cut(step, ":")
		openID, identity := uint64(label[0]), record.Writer{Name: "zone", Epoch: epochs[label]}
		switch action {
		case "open", "lease", "old-lease", "tool", "leased-tool":
			guard := &wire.OpenGuard{SeenEpoch: lastEpoch, IsTool: strings.HasSuffix(action, "tool"), CanConfirm: action != "old-lease"}
			command := wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: openID, Guard: guard}
			if strings.Contains(action, "lease") {
				command.Lease = time.Minute
			}
			lastEpoch = runCommand(command).Epoch
			epochs[label] = lastEpoch
		case "confirm":
			runCommand(wire.Command{Action: wire.ActionRenewLease, Writer: identity, IsConfirmation: true})
		case "expire":
			c.world.RunFor(time.Minute + 10*time.Second)
		case "fail":
			runCommand(wire.Command{Action: wire.ActionCloseWriter, Writer: identity, IsUnused: true})
		case "adopt":
			adopter := record.Writer{Name: "adopter", Epoch: c.openWriter("adopter")}
			runCommand(wire.Command{Action: wire.ActionAdopt, Writer: adopter, Name: "zone", ExpectedEpoch: &identity.Epoch})
		default:
			runCommand(wire.Command{
				Action: wire.ActionCloseWriter, Writer: identity, OpenID: openID, IsUnused: action == "withdraw", IsLapse: action == "lapse", IsStopped: action == "stop",
			})
		}
	}
	return runCommand(wire.Command{Action: wire.ActionWatchWriters, Name: "zone"}).Events[0].State
}
