package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// deleteScenario is a commit of deletes whose reply is lost until its keys are purged.
type deleteScenario struct {
	ttl time.Duration
	// Unless isForgotten is set, the voters answer after reconnectDelay that a delete has ended generation 1 of a key.
	reconnectDelay          time.Duration
	wereAbsent, isForgotten bool
}

func (s deleteScenario) runCommit(t *testing.T) error {
	c, w := startWriter(t)
	var members []writer.Operation
	for index := range 20 {
		key := fmt.Sprint("{a}", index)
		if members = append(members, writer.Operation{Kind: writer.KindDelete, Key: key}); !s.wereAbsent {
			require.NoError(t, c.runOperation(w, &writer.Operation{Key: key, Timer: writer.Timer{TTL: s.ttl}}).Err)
		}
	}
	c.loseNextReply(false, func() {
		for index := range members {
			*c.getRegister(members[index].Key) = register{promise: 2, floor: 2}
		}
		c.rememberEnd("unrelated", 1, false)
		if !s.isForgotten {
			c.nodes[0].After(s.reconnectDelay, func() { c.rememberEnd("{a}2", 1, false) })
		}
	})
	commit := &writer.Operation{}
	require.NoError(t, commit.SetMembers(members))
	result := c.runOperation(w, commit)
	if result.Err == nil {
		require.EqualValues(t, 1, result.Version.Generation, "the commit was repeated")
	}
	require.NoError(t, c.run(w, "put {a}1 later").Err)
	return result.Err
}

func TestCommitOfDeletesIsConfirmedAfterItsPurge(t *testing.T) {
	for name, scenario := range map[string]deleteScenario{
		"plain values": {}, "values with a TTL": {ttl: time.Hour}, "late voter": {reconnectDelay: time.Second},
	} {
		t.Run(name, func(t *testing.T) { require.NoError(t, scenario.runCommit(t)) })
	}
}

// An abort gives an absent key a tombstone in the generation of the commit.
func TestPurgedTombstoneOfAnAbsentKeyConfirmsNoCommit(t *testing.T) {
	requireOnly(t, deleteScenario{wereAbsent: true}.runCommit(t), writer.ErrOutcomeUnknown)
}

func TestCommitOfDeletesIsConfirmedAfterAllVotersRestarted(t *testing.T) {
	err := deleteScenario{isForgotten: true}.runCommit(t)
	knownissue.Expect(t, "write outcome unknown", func(t require.TestingT) { require.NoError(t, err) })
}
