package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/admission"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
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
	client := &testClient{path: path, controller: controller}
	for range 1000 {
		controller.HandleWrite(client, &wire.Write{Record: record.Record{Key: "key", Header: header, Value: make([]byte, deltaBytes)}})
	}
	require.Positive(t, path.requestCount)
	knownissue.Expect(t, "admitted anchor bytes", func(t require.TestingT) {
		require.Less(t, path.requestCount*anchorBytes, diskBytesPerSecond, "admitted anchor bytes")
	})
}
