package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

func TestOverlappingFailedOpensLeaveTheStateOfTheLastWriter(t *testing.T) {
	const lapse = "lease:z lapse:z "
	for _, test := range []struct {
		steps    string
		expected wire.WriterState
	}{
		{lapse + "open:a open:b withdraw:a withdraw:b", wire.WriterLeaseLapsed},
		{lapse + "open:a open:b withdraw:b withdraw:a", wire.WriterLeaseLapsed},
		{lapse + "open:a open:b open:c withdraw:c withdraw:a withdraw:b", wire.WriterLeaseLapsed},
		{lapse + "open:a lease:b withdraw:a withdraw:b", wire.WriterLeaseLapsed},
		{lapse + "open:a lease:b withdraw:b withdraw:a", wire.WriterLeaseLapsed},
		{lapse + "open:a tool:b withdraw:a close:b", wire.WriterLeaseLapsed},
		{lapse + "open:a tool:b close:b withdraw:a", wire.WriterLeaseLapsed},
		{lapse + "open:a tool:b withdraw:a", wire.WriterAlive},
		{lapse + "open:a open:b withdraw:a", wire.WriterAlive},
		{lapse + "open:a open:b withdraw:b", wire.WriterAlive},
		{lapse + "open:a open:b close:b withdraw:a", wire.WriterClosed},
		{lapse + "open:a withdraw:a adopt:a withdraw:a", wire.WriterAdopted},
		{lapse + "open:a withdraw:a adopt:a open:b withdraw:b", wire.WriterClosed},
		{"lease:a lease:b withdraw:a withdraw:b", wire.WriterClosed},
		// A lapse that watchers may have seen is final.
		{"lease:a lease:b withdraw:b withdraw:a", wire.WriterLeaseLapsed},
		{"open:a lease:b lapse:b withdraw:a", wire.WriterLeaseLapsed},
		{"open:z open:a open:b withdraw:a withdraw:b", wire.WriterAlive},
		{"open:z open:a withdraw:a close:z", wire.WriterClosed},
		{"open:z open:a open:b close:z withdraw:b withdraw:a", wire.WriterClosed},
		{lapse + "open:a open:b fail:a withdraw:b", wire.WriterLeaseLapsed},
		{lapse + "open:a open:b withdraw:b fail:a", wire.WriterLeaseLapsed},
		{lapse + "open:a open:b fail:b fail:a", wire.WriterLeaseLapsed},
		{"open:a open:b fail:b fail:a", wire.WriterClosed},
		{lapse + "open:a upgrade:a withdraw:a", wire.WriterLeaseLapsed},
		{"open:z open:a upgrade:a withdraw:a", wire.WriterAlive},
		{"open:z open:a close:z", wire.WriterAlive},
		{"open:z open:a open:b withdraw:b close:z", wire.WriterAlive},
	} {
		t.Run(test.steps, func(t *testing.T) {
			c := startHealthyCluster(t, 1, 3)
			runCommand := func(command wire.Command) wire.CommandReply {
				reply := c.sendAttempt(c.listFollowers()[0], command)
				require.Equal(t, wire.StatusOK, reply.Status, reply.Message)
				c.world.RunFor(time.Second)
				return reply
			}
			epochs, lastEpoch := map[string]uint64{}, uint64(0)
			for step := range strings.FieldsSeq(test.steps) {
				action, label, _ := strings.Cut(step, ":")
				openID, identity := uint64(label[0]), record.Writer{Name: "zone", Epoch: epochs[label]}
				switch action {
				case "open", "lease", "tool":
					command := wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: openID, Guard: &wire.OpenGuard{SeenEpoch: lastEpoch, IsTool: action == "tool"}}
					if action == "lease" {
						command.Lease = time.Minute
					}
					lastEpoch = runCommand(command).Epoch
					epochs[label] = lastEpoch
				case "upgrade":
					// The snapshot of an earlier build has only these fields.
					c.getLeader().controller.replica.state.RecentOpens = []writerOpen{{OpenID: openID, Epoch: identity.Epoch}}
				case "fail":
					runCommand(wire.Command{Action: wire.ActionCloseWriter, Writer: identity, IsUnused: true})
				case "adopt":
					adopter := record.Writer{Name: "adopter", Epoch: runCommand(wire.Command{Action: wire.ActionOpenWriter, Name: "adopter"}).Epoch}
					runCommand(wire.Command{Action: wire.ActionAdopt, Writer: adopter, Name: "zone", ExpectedEpoch: &identity.Epoch})
				default:
					runCommand(wire.Command{Action: wire.ActionCloseWriter, Writer: identity, OpenID: openID, IsUnused: action == "withdraw", IsLapse: action == "lapse"})
				}
			}
			require.Equal(t, test.expected, c.getLeader().controller.replica.state.Writers["zone"].State)
		})
	}
}
