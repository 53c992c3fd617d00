package cut

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestHoldCopiesABorrowedMessage(t *testing.T) {
	participant := &Participant{hold: &hold{}}
	borrowed := &wire.Exchange{Proposals: []wire.Proposal{{ID: 1, Record: record.Record{Value: []byte("value")}}}}
	require.True(t, participant.HoldMessage(nil, nil, borrowed))
	clear(borrowed.Proposals[0].Record.Value)
	clear(borrowed.Proposals)
	require.Equal(t, []wire.Proposal{{ID: 1, Record: record.Record{Value: []byte("value")}}}, participant.hold.events[0].message.(*wire.Exchange).Proposals)
}
