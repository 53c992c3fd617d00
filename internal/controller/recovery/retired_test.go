package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestDirectoryThatHasLostItsAdmissionIsRetiredOnlyIfItHasKeys(t *testing.T) {
	current := placement.NewInitial(1, []ring.Node{{Address: "a:1", DiskID: 1}, {Address: "b:1", DiskID: 3}, {Address: "c:1", DiskID: ring.RetiredDiskID}})
	isRetired := func(address string, ringVersion uint64, storedBytes int64) bool {
		return IsRetiredSender(current, &wire.Heartbeat{Address: address, RingVersion: ringVersion, Report: wire.NodeReport{DiskID: 9, StoredBytes: storedBytes}})
	}
	require.True(t, isRetired("c:1", 0, 1))
	require.False(t, isRetired("c:1", 0, 0), "an empty directory")
	require.False(t, isRetired("b:1", 0, 1), "a member that was not given up")
	current.RetiredDisks = []placement.RetiredDisk{{DiskID: 5, Address: "left:1"}}
	require.True(t, isRetired("left:1", 0, 1), "a node that has left after a lossless recovery")
	require.False(t, isRetired("left:1", 0, 0), "an empty directory")

	current.Ring.Recovery.ID, current.IncarnationVersion = 1, 100
	require.True(t, isRetired("moved:1", 99, 1))
	require.False(t, isRetired("moved:1", 99, 0), "an empty directory")
	require.False(t, isRetired("b:1", 0, 1), "a survivor that has lost its ring too")
	current.RetiredDisks = []placement.RetiredDisk{{DiskID: 7, Address: "b:1"}}
	require.True(t, isRetired("b:1", 0, 1))
	require.False(t, isRetired("b:1", 100, 1), "a member of the present incarnation")
}

// The heartbeat of such a member equals that of the directory which was given up, and which must stop.
func TestMemberThatHasLostItsAdmissionAndItsRingRejoins(t *testing.T) {
	current := placement.NewInitial(1, []ring.Node{{Address: "a:1", DiskID: 9}, {Address: "b:1", DiskID: 3}, {Address: "c:1", DiskID: 5}})
	current.Ring.Recovery.ID, current.IncarnationVersion, current.RetiredDisks = 1, 100, []placement.RetiredDisk{{DiskID: 7, Address: "a:1"}}
	isRetired := IsRetiredSender(current, &wire.Heartbeat{Address: "a:1", Report: wire.NodeReport{DiskID: 11, StoredBytes: 1}})
	knownissue.Expect(t, "counts as given up", func(t require.TestingT) { require.False(t, isRetired, "the member counts as given up") })
}
