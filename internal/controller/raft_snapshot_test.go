package controller

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// Every field has random bits, which gives the longest JSON and the worst compression.
func TestSnapshotOfFullTablesFitsInOneMetadataValue(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	drawName := func(byteCount int) string {
		name := make([]byte, byteCount)
		for index := range name {
			name[index] = byte('?' + random.Intn(64))
		}
		return string(name)
	}
	nodes := make([]ring.Node, 1000)
	for index := range nodes {
		nodes[index] = ring.Node{Address: drawName(maxNameBytes), DiskID: random.Uint64()}
	}
	for _, nameBytes := range []int{3, 64, record.MaxWriterNameBytes} {
		full := newState(placement.NewInitial(1, nodes))
		for full.WriterBytes < maxWriterBytes {
			name := drawName(nameBytes)
			if _, exists := full.Writers[name]; !exists {
				drawn, _ := quick.Value(reflect.TypeFor[writerEntry](), random)
				full.Writers[name] = drawn.Interface().(writerEntry)
				full.WriterBytes += getWriterEntryBytes(name)
			}
		}
		for byteCount := 0; byteCount < maxAdoptionBytes; {
			added := record.Adoption{Name: drawName(record.MaxWriterNameBytes), Owner: drawName(record.MaxWriterNameBytes), LastEpoch: random.Uint64()}
			full.Adoptions, byteCount = append(full.Adoptions, added), byteCount+len(encodeJSON(added))
		}
		for range maxRecentOpens {
			drawn, _ := quick.Value(reflect.TypeFor[writerOpen](), random)
			full.addRecentOpen(drawn.Interface().(writerOpen))
		}
		snapshot := buildSnapshot(full, 1, 1)
		require.LessOrEqual(t, len(encodeProto(snapshot)), storage.MaxMetadataBytes, "names of %d bytes", nameBytes)
		restored := &raftReplica{}
		require.NoError(t, restored.restoreState(snapshot))
		require.True(t, reflect.DeepEqual(full.Writers, restored.state.Writers))
	}
}
