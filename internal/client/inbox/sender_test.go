package inbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// A view may skip every version between a call's message and a receipt.
func TestCallTakesOnlyTheReceiptOfItsMessage(t *testing.T) {
	sent, later := record.Version{Generation: 3, Counter: 1}, record.Version{Generation: 9, Counter: 1}
	for name, test := range map[string]struct {
		acknowledgedGeneration uint64
		receiptVersion         record.Version
		expected               error
	}{
		"its message":                   {3, later, nil},
		"a later message":               {7, later, errNoReceipt},
		"a receipt of release 0.5":      {0, later, nil},
		"the receipt that it has found": {2, sent, nil},
	} {
		ack, err := NewAck(Message{Address: "{shop}", ID: "order", kind: kindMessage, generation: test.acknowledgedGeneration}, []byte("done"))
		require.NoError(t, err)
		finishCount := 0
		sender := &Sender{calls: map[string][]*replyWait{ack.Key: {{version: sent, finish: func(reply []byte, err error) {
			require.Equal(t, test.expected, err, name)
			require.Equal(t, err == nil, string(reply) == "done", name)
			finishCount++
		}}}}}
		sender.checkReply(view.Item{Key: ack.Key, Value: ack.Value, Found: true, Version: test.receiptVersion})
		require.Equal(t, 1, finishCount, name)
	}
}

func TestCallOutlastsARewriteOfItsMessage(t *testing.T) {
	message, err := NewOutgoing("{shop}", "order", nil, SendOptions{})
	require.NoError(t, err)
	waiting := &replyWait{version: record.Version{Generation: 3, Counter: 1}, finish: func(_ []byte, cause error) { err = cause }}
	sender := &Sender{calls: map[string][]*replyWait{message.Key: {waiting}}}
	sender.checkReply(view.Item{Key: message.Key, Value: message.value, Found: true, Version: record.Version{Generation: 4, Counter: 1}})
	knownissue.Expect(t, errNoReceipt.Error(), func(t require.TestingT) { require.NoError(t, err) })
}
