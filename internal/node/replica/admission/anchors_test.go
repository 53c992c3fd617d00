package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/admission"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Each voter reads the anchor of an admitted delta, and later writes wait for those reads.
func TestAdmittedDeltasTakeUnderASecondOfAnchorReads(t *testing.T) {
	const anchorBytes, deltaBytes, diskBytesPerSecond = 500_000, 20, 125_000_000
	path := newWritePath(time.Second*anchorBytes/diskBytesPerSecond, time.Millisecond)
	controller := admission.New(path.loop, path, admission.Limits{})
	header := record.Header{
		Version: record.Version{Generation: 1, Counter: 2}, ValueLength: anchorBytes + deltaBytes,
		Anchor: record.Anchor{Version: record.Version{Generation: 1, Counter: 1}, Length: anchorBytes},
	}
	client := &testClient{path: path, controller: controller, outstandingCount: 1000}
	for range 1000 {
		controller.HandleWrite(client, &wire.Write{Record: record.Record{Key: "key", Header: header, Value: make([]byte, deltaBytes)}})
	}
	require.Positive(t, path.requestCount)
	require.Less(t, path.requestCount*anchorBytes, diskBytesPerSecond, "admitted anchor bytes")

	path.world.RunFor(2 * time.Second)
	require.Less(t, client.window/wire.GetRequestCost(deltaBytes)*anchorBytes, diskBytesPerSecond, "anchor bytes of the client's window")
}
