package controller

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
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
		{"lease:a lease:b withdraw:b withdraw:a", wire.WriterClosed},
		{"lease:a lease:b fail:b fail:a", wire.WriterClosed},
		{"lease:a lease:b lease:c withdraw:c withdraw:b withdraw:a", wire.WriterClosed},
		{"lease:a lease:b withdraw:b withdraw:a open:c withdraw:c", wire.WriterClosed},
		{"lease:a tool:b close:b withdraw:a", wire.WriterClosed},
		{"lease:a lease:b withdraw:a lease:c withdraw:c withdraw:b", wire.WriterClosed},
		{"lease:a tool:b close:b wait:b", wire.WriterLeaseLapsed},
		{lapse + "open:a tool:b close:b", wire.WriterAlive},
		{lapse + "lease:a lease:b withdraw:b", wire.WriterLeaseLapsed},
		{"open:a tool:b close:b", wire.WriterClosed},
		{"lease:a lease:b withdraw:b wait:b", wire.WriterLeaseLapsed},
		{"lease:a lease:b withdraw:b close:a", wire.WriterLeaseLapsed},
		{"lease:a lease:b withdraw:b adopt:b", wire.WriterAdopted},
		{lapse + "lease:a withdraw:a", wire.WriterLeaseLapsed},
		{lapse + "leased-tool:a", wire.WriterAlive},
		{lapse + "leased-tool:a expire:a", wire.WriterLeaseLapsed},
		{"open:z close:z leased-tool:a expire:a", wire.WriterClosed},
		// A lapse that watchers may have seen is final.
		{"lease:a lease:b withdraw:b wait:b withdraw:a", wire.WriterLeaseLapsed},
		{"lease:a lease:b withdraw:b wait:b withdraw:b withdraw:a", wire.WriterLeaseLapsed},
		{"lease:a lease:b lapse:b withdraw:b withdraw:a", wire.WriterLeaseLapsed},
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
		{lapse + "open:a open:b withdraw:b withdraw:a tool:c close:c", wire.WriterLeaseLapsed},
		{lapse + "open:a open:b withdraw:b withdraw:a upgrade:b open:c withdraw:c", wire.WriterLeaseLapsed},
		{lapse + "open:a open:b withdraw:b withdraw:a open:c close:c", wire.WriterClosed},
		{lapse + "open:a withdraw:a adopt:a tool:b close:b", wire.WriterClosed},
		{"open:z open:a close:z", wire.WriterAlive},
		{"open:z open:a open:b withdraw:b close:z", wire.WriterAlive},
	} {
		t.Run(test.steps, func(t *testing.T) {
			events := runOpenSteps(t, test.steps)
			require.Equal(t, test.expected, events[len(events)-1].State)
		})
	}
}

// runOpenSteps runs steps of the form action:label on one name, and returns what a watch reports after each.
func runOpenSteps(t *testing.T, steps string) (events []wire.WriterEvent) {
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
		case "open", "lease", "tool", "leased-tool":
			command := wire.Command{Action: wire.ActionOpenWriter, Name: "zone", OpenID: openID, Guard: &wire.OpenGuard{SeenEpoch: lastEpoch, IsTool: strings.HasSuffix(action, "tool")}}
			if strings.HasPrefix(action, "lease") {
				command.Lease = time.Minute
			}
			lastEpoch = runCommand(command).Epoch
			epochs[label] = lastEpoch
		case "upgrade":
			// The snapshot of an earlier build has only these fields.
			c.getLeader().controller.replica.state.RecentOpens = []writerOpen{{OpenID: openID, Epoch: identity.Epoch}}
		case "expire":
			c.world.RunFor(time.Minute + 10*time.Second)
		case "wait":
			c.world.RunFor(c.getLeader().controller.config.DemoteAfter)
		case "fail":
			runCommand(wire.Command{Action: wire.ActionCloseWriter, Writer: identity, IsUnused: true})
		case "adopt":
			adopter := record.Writer{Name: "adopter", Epoch: runCommand(wire.Command{Action: wire.ActionOpenWriter, Name: "adopter"}).Epoch}
			runCommand(wire.Command{Action: wire.ActionAdopt, Writer: adopter, Name: "zone", ExpectedEpoch: &identity.Epoch})
		default:
			runCommand(wire.Command{Action: wire.ActionCloseWriter, Writer: identity, OpenID: openID, IsUnused: action == "withdraw", IsLapse: action == "lapse"})
		}
		events = append(events, getLastEvent(t, c.getLeader().controller.getLeader().watches))
	}
	return events
}

// getLastEvent returns the last event of the name "zone" that a running watch has received. A new watch must get the same state.
func getLastEvent(t *testing.T, watches *writerWatches) (last wire.WriterEvent) {
	for _, event := range watches.events {
		if event.Name == "zone" {
			last = event
		}
	}
	require.Equal(t, watches.describeWriter("zone").State, last.State)
	return last
}

func TestTwoFailedOpensLeaveAClosedNameClosed(t *testing.T) {
	events := runOpenSteps(t, "open:z close:z lease:a lease:b withdraw:b withdraw:a")
	require.Equal(t, wire.WriterAlive, events[4].State)
	require.Equal(t, wire.WriterClosed, events[5].State, "the name is not closed")
}

func TestLateWithdrawalLeavesAClosedNameClosed(t *testing.T) {
	events := runOpenSteps(t, "open:z close:z lease:a lease:b withdraw:b wait:b withdraw:a")
	knownissue.Expect(t, "the name is not closed", func(t require.TestingT) {
		require.Equal(t, wire.WriterClosed, events[6].State, "the name is not closed")
	})
}

// A replica of an earlier build keeps only OpenID and Epoch of an open, and has no RestoredState.
func TestWithdrawalsKeepTheTablesOfEarlierReplicasEqual(t *testing.T) {
	for seed := range uint64(400) {
		random, current, earlier := rand.New(rand.NewPCG(seed, 0)), newState(nil), newState(nil)
		version := uint8(wire.FormatVersion3 + seed%2)
		current.FormatVersion, earlier.FormatVersion = version, version
		for range 20 {
			lastEpoch := current.LastWriterEpoch
			epoch := lastEpoch - random.Uint64N(min(max(lastEpoch, 1), 3))
			change := entry{EndedWriters: []storedWriter{{Name: "zone", Epoch: epoch}}, EndCause: epochEnd(random.IntN(4))}
			if kind := random.IntN(3); kind == 0 || lastEpoch == 0 {
				guard := &wire.OpenGuard{SeenEpoch: lastEpoch, IsTool: random.IntN(4) == 0}
				change = entry{Writer: &writerChange{Name: "zone", OpenID: lastEpoch + 1, Guard: guard, LeaseMilliseconds: random.Int64N(2)}}
			} else if kind == 1 && version >= wire.FormatVersion4 {
				change = entry{Writer: &writerChange{Name: "zone", OpenID: epoch, IsWithdrawal: true, IsEndUnreported: seed%4 == 1}}
			}
			for _, applied := range []*state{current, earlier} {
				_, err := applied.applyEntry(&change)
				require.NoError(t, err)
			}
			for index, open := range earlier.RecentOpens {
				earlier.RecentOpens[index] = writerOpen{OpenID: open.OpenID, Epoch: open.Epoch}
			}
			actual := current.Writers["zone"]
			if version >= wire.FormatVersion4 {
				actual.RestoredState = 0
			} else {
				require.Equal(t, earlier.RecentOpens, current.RecentOpens, "seed %d", seed)
			}
			require.Equal(t, earlier.Writers["zone"], actual, "seed %d", seed)
		}
	}
}
