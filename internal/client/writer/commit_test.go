package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer/adoption"
	"github.com/helmsgate/ringkv/internal/client/writer/epoch"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestCommitIsRepeatedOnlyIfAMemberPrecedesItsFirstProposal(t *testing.T) {
	newHeader := func(generation, counter uint64, isTransactional bool) record.Header {
		return record.Header{Version: record.Version{Generation: generation, Counter: counter}, Transactional: isTransactional}
	}
	predecessorCopy := newHeader(2, 6, true)
	predecessorCopy.Version = predecessorCopy.GetRecoveredVersion(9)
	retained := newHeader(4, 1, true)
	retained.Deleted, retained.Lineage.FormerOwners[0] = true, record.HashName("zone")
	dispatcher := &Dispatcher{config: Config{MaxCreateAge: time.Hour}, loop: simnet.NewWorld(simnet.Config{Seed: 1}).StartProcess("client")}
	zone := &Writer{Epoch: &epoch.Epoch{}, adoptions: &adoption.Table{}, dispatcher: dispatcher, identity: record.Writer{Name: "zone", Epoch: 1}}
	for name, test := range map[string]struct {
		reply       wire.PrepareReply
		isUnapplied bool
	}{
		"predecessor":                     {wire.PrepareReply{Newest: newHeader(2, 6, true)}, true},
		"copy of the predecessor":         {wire.PrepareReply{Newest: predecessorCopy}, true},
		"never written":                   {wire.PrepareReply{Floor: 2}, true},
		"successor of the first proposal": {wire.PrepareReply{Newest: newHeader(4, 1, true)}, false},
		"absent without a former owner":   {wire.PrepareReply{Floor: 4}, true},
		"deleted by the next owner":       {wire.PrepareReply{Newest: retained}, false},
		"created again by another name":   {wire.PrepareReply{Newest: newHeader(4, 1, false)}, false},
	} {
		c := &commit{members: make([]Operation, 2), sender: &keyQueue{batch: batch{uncertainCount: 1}}}
		for _, proposed := range []record.Header{newHeader(2, 7, true), newHeader(5, 1, true)} {
			c.proposals = append(c.proposals, commitProposal{records: []record.Record{{Key: "{a}", Header: proposed}}, replacedExpiryIDs: []uint64{0}})
		}
		member := &keyQueue{writer: zone, key: &keyState{name: "{a}"}}
		member.appendOperation(&c.members[0])
		c.members[0].commit = c
		require.False(t, c.inspectNewest(member, new(member.describeCall()), &test.reply), name)
		require.Equal(t, test.isUnapplied, c.isUnapplied, name)
	}
}
