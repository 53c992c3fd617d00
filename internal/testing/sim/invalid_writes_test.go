package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

func TestNodeRefusesAVersionThatNoPhaseOneGranted(t *testing.T) {
	for _, version := range []record.Version{{Generation: 1<<64 - 1, Counter: 1}, {Generation: 1, Counter: 1<<64 - 1}} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				require.NotEqual(s.t, history.Saved, s.awaitOutcome(s.startWrite(s.a, firstWriter, history.Delete, version).Write))
				require.Zero(s.t, s.getState(s.a).GetNewest().Version)
			})
		})
	}
}

func TestNodeRefusesAValueThatDoesNotDecompress(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		owner, keys := s.startWriter("first"), s.settings.keys
		valid, invalid := writer.Operation{Kind: writer.KindDelete, Key: keys[1]}, writer.Operation{Key: s.key, Value: []byte("plain"), IsCompressed: true}
		for _, members := range [][]writer.Operation{{invalid}, {valid, invalid}} {
			var results []writer.Result
			isRejected := false
			s.onMessage = func(_, _ string, message wire.Message) {
				// A client with invariants panics at wire.StatusInvalid, so it gets another final status.
				if reply, isReply := message.(*wire.WriteReply); isReply && reply.Status == wire.StatusInvalid {
					isRejected, reply.Status = true, wire.StatusDenied
				}
			}
			s.submitMembers(owner.writer, members, func(received []writer.Result) { results = received })
			s.requireThat("the outcome", func() bool { return results != nil })
			require.True(s.t, isRejected)
			require.Error(s.t, results[0].Err)
			require.Zero(s.t, s.getState(s.a).GetNewest().Version)
		}
	})
}
