package paxos

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/barrier"
	"github.com/helmsgate/ringkv/internal/node/replica/disk"
	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// fencedVoter is a voter without neighbors that has fenced the writer of create.
type fencedVoter struct {
	*Voter
	world  *simnet.World
	state  *rangeState
	create record.Record
}

func newFencedVoter(t *testing.T) *fencedVoter {
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	loop := world.StartProcess("node:1")
	store, err := storage.Open(storage.Config{
		Loop: loop, FS: vfs.NewMemory(), Directory: "data", Logger: slog.New(slog.DiscardHandler), SegmentBytes: 64 << 10,
		OnFailure: func(err error) { require.NoError(t, err) },
	})
	require.NoError(t, err)
	node := &role.Node{ID: 4, Peers: peer.NewSet(peer.Config{Loop: loop}), Loop: loop, Store: store, Clock: barrier.Clock{Loop: loop}, Disk: disk.NewMonitor(disk.Config{Loop: loop, Store: store, RequestTimeout: time.Second})}
	current := node.NewRange(&ring.Range{Span: ring.Span{Last: ring.SlotCount - 1}, Epoch: 1, Voters: []ring.NodeID{1, 2, 3}})
	current.IsVoter, current.IsIncoming, current.Trust, node.Ranges = true, false, role.TrustFull, []*role.Range{current}
	v := New(Config{Node: node, RequestTimeout: time.Second, RecoveryDelay: 100 * time.Millisecond})
	v.HandleRanges()
	v.FenceWriters([]record.Writer{{Name: "zone", Epoch: 2}})
	header := record.Header{Version: record.Version{Generation: 1, Counter: 1}, Owner: record.Writer{Name: "zone", Epoch: 1}, Checksum: record.ComputeChecksum(nil)}
	return &fencedVoter{v, world, v.ranges[0], record.Record{Key: "k", Header: header}}
}

func (v *fencedVoter) pullCreate() {
	v.HandlePulledPending("k", v.create.Header)
	v.state.AppendPending(v.create)
}

func (v *fencedVoter) acceptCreate() {
	var lookup storage.Lookup
	v.store.LookUp(0, "k", &lookup)
	v.appendPending(v.state, &lookup, &v.create, proposalSource{})
}

func TestVoterIgnoresOnlyAPulledCreateOfAFencedWriter(t *testing.T) {
	v := newFencedVoter(t)
	v.pullCreate()
	require.True(t, v.isDiscardable(v.state, "k"))
	for name, runSteps := range map[string]func(v *fencedVoter){
		"accepted after the pull": func(v *fencedVoter) { v.pullCreate(); v.acceptCreate() },
		"accepted before":         func(v *fencedVoter) { v.acceptCreate(); v.pullCreate() },
		"saved":                   func(v *fencedVoter) { v.pullCreate(); v.store.AppendSaved(v.create) },
		"grouped":                 func(v *fencedVoter) { v.create.Grouped = true; v.HandlePulledPending("k", v.create.Header) },
		"two voters":              func(v *fencedVoter) { v.state.Voters = v.state.Voters[:2]; v.pullCreate() },
		"pulled before it could vote": func(v *fencedVoter) {
			v.state.IsIncoming = true
			v.pullCreate()
			v.state.IsIncoming = false
		},
		"followed by a successor's record": func(v *fencedVoter) {
			v.pullCreate()
			v.create.Version.Generation, v.create.Owner.Epoch = 2, 2
			v.pullCreate()
		},
		"replaced by a successor's record": func(v *fencedVoter) {
			v.markLateCreate(v.state, "k", v.create.Header)
			v.create.Version.Generation, v.create.Owner.Epoch = 2, 2
			v.pullCreate()
		},
		"announced again after the deadline": func(v *fencedVoter) {
			v.markLateCreate(v.state, "k", v.create.Header)
			v.world.RunFor(2 * time.Second)
			v.trimLateCreates(v.state, v.loop.Now())
			v.markLateCreate(v.state, "k", v.create.Header)
		},
	} {
		v := newFencedVoter(t)
		runSteps(v)
		require.False(t, v.isDiscardable(v.state, "k"), name)
	}
}

func TestLateCreatesAreBounded(t *testing.T) {
	v := newFencedVoter(t)
	v.pullCreate()
	for index := range maxLateCreates {
		v.markLateCreate(v.state, fmt.Sprint(index), v.create.Header)
	}
	require.Len(t, v.state.lateCreates, maxLateCreates)
	v.store.AppendSaved(v.create)
	v.trimLateCreates(v.state, v.loop.Now())
	require.Len(t, v.state.lateCreates, maxLateCreates-1)
	v.trimLateCreates(v.state, v.loop.Now()+2*lateCreateRetention)
	require.Empty(t, v.state.lateCreates)
}
