package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestWatchReportsEachNameOnceAndNeverGoesBack(t *testing.T) {
	alive := wire.WriterEvent{Name: "zone", Epoch: 2, IsAlive: true}
	lapsing := wire.WriterEvent{Name: "zone", Epoch: 2, IsAlive: true, State: wire.WriterLeaseLapsed}
	lapsed := wire.WriterEvent{Name: "zone", Epoch: 2, State: wire.WriterLeaseLapsed}
	adopting := wire.WriterEvent{Name: "zone", Epoch: 2, IsAlive: true, State: wire.WriterAdopted}
	adopted := wire.WriterEvent{Name: "zone", Epoch: 2, State: wire.WriterAdopted}
	earlier, other := wire.WriterEvent{Name: "zone", Epoch: 1}, wire.WriterEvent{Name: "other", Epoch: 3, IsAlive: true}

	watch := (&Client{}).NewWriterWatch("")
	for _, poll := range []struct{ received, expected []wire.WriterEvent }{
		{[]wire.WriterEvent{earlier, other, alive}, []wire.WriterEvent{alive, other}},
		{[]wire.WriterEvent{earlier, alive, other}, nil},
		{[]wire.WriterEvent{lapsing, lapsed}, []wire.WriterEvent{lapsed}},
		{[]wire.WriterEvent{alive, lapsing}, nil},
		{[]wire.WriterEvent{adopting}, []wire.WriterEvent{adopted}},
		{[]wire.WriterEvent{lapsed}, nil},
	} {
		watch.unreported = nil
		watch.mergeReply(&wire.CommandReply{Events: poll.received})
		require.Equal(t, poll.expected, watch.unreported)
	}
}
