package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/conditional"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestViewReflectsTheItemOfARefusedConditionalWrite(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		s.key = updatedKey
		winner, loser := s.startWriter("winner"), s.startWriter("loser")
		createKey := func(cl *client) (result *conditional.Result) {
			cl.newConditionalClient().Submit(conditional.NewCreate(s.key, conditional.Change{Value: []byte(cl.address)}, func(ended conditional.Result) { result = &ended }))
			s.requireThat("the result", func() bool { return result != nil })
			return result
		}
		watching, isLoaded := loser.reader.NewView(view.Options{}), false
		watching.Watch([]string{s.key}, func(err error) { isLoaded = err == nil })
		s.requireThat("the watch", func() bool { return isLoaded })
		// The view's source stalls, and another node answers the conditional write.
		var source string
		s.HoldMessages(func(from, to string, message wire.Message) bool {
			_, isUpdate := message.(*wire.FeedBatch)
			if isUpdate = isUpdate && to == loser.address; isUpdate && source == "" {
				source = from
			}
			return isUpdate && from == source
		})
		require.NoError(s.t, createKey(winner).Err)
		require.ErrorIs(s.t, createKey(loser).Err, writer.ErrExists)
		item, _ := watching.Get(s.key)
		require.Equal(s.t, winner.address, string(item.Value))
		s.Heal()
	})
}
