package replicated

import (
	"maps"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// Every field has random bits, which gives the longest encoding and the worst compression. An entry is either open or adopted, and the epochs of one
// recovery differ in their low 40 bits.
func TestSnapshotOfFullTablesFitsInOneMetadataValue(t *testing.T) {
	testutil.SkipIfShort(t, "a full table of writer names")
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
		nodes[index] = ring.Node{Address: drawName(255), DiskID: random.Uint64()}
	}
	for _, nameBytes := range []int{4, 64, record.MaxWriterNameBytes} {
		full := NewState(placement.NewInitial(1, nodes))
		full.FormatVersion = wire.FormatVersion
		for full.WriterBytes < writers.MaxTableBytes {
			name := drawName(nameBytes)
			if _, exists := full.Writers.Find(name); !exists {
				drawn, _ := quick.Value(reflect.TypeFor[writers.Entry](), random)
				added := drawn.Interface().(writers.Entry)
				for _, epoch := range []*uint64{&added.Epoch, &added.UnfencedEpoch, &added.ResumableEpoch, &added.ChangeNumber} {
					*epoch = *epoch>>24 | 1
				}
				added.AdoptionFence, added.AdopterEpoch, added.LeaseMilliseconds = 0, 0, random.Int63n((24 * time.Hour).Milliseconds())
				// A recovery only moves the lease to this field.
				added.RecoveredLeaseMilliseconds = 0
				full.Writers.Set(name, added)
				full.WriterBytes += writers.GetEntryBytes(name)
			}
		}
		for byteCount := 0; byteCount < writers.MaxAdoptionBytes; {
			added := record.Adoption{Name: drawName(record.MaxWriterNameBytes), Owner: drawName(record.MaxWriterNameBytes), LastEpoch: random.Uint64()}
			full.Adoptions, byteCount = append(full.Adoptions, added), byteCount+len(env.EncodeJSON(added))
		}
		for range writers.MaxRecentOpens {
			drawn, _ := quick.Value(reflect.TypeFor[writers.RecentOpen](), random)
			full.RecentOpens = append(full.RecentOpens, drawn.Interface().(writers.RecentOpen))
		}
		snapshot := BuildSnapshot(full, 1, 1)
		require.LessOrEqual(t, proto.Size(snapshot), storage.MaxMetadataBytes, "names of %d bytes", nameBytes)
		restored, err := DecodeSnapshot(snapshot)
		require.NoError(t, err)
		require.True(t, reflect.DeepEqual(maps.Collect(full.Writers.All()), maps.Collect(restored.Writers.All())))
	}
}
