package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/writer"
)

func TestEntryThatIsListedAfterItsAbsentMarkerIsDelivered(t *testing.T) {
	const payee = "z/{payee}"
	runDirected(t, 3, func(s *scenario) {
		e := &messageExchange{cluster: s.cluster, tokens: map[string]string{}, players: []string{payee}, isStopped: true}
		z := e.openZone(s.startClient(), "zone")
		s.requireThat("the open", func() bool { return z.owner != nil && z.mailbox.Outbox.IsIdle() })
		entry, err := inbox.NewEntry("payer", "t1", payee, []byte("t1"))
		require.NoError(s.t, err)
		entryKey, isSaved := entry.Key, false
		z.submit(&entry, nil, func(result writer.Result) { isSaved = result.Err == nil })
		z.acquirePlayer(payee)
		s.requireThat("the entry and the subscription", func() bool { return isSaved && len(z.isAcquiring) == 0 })

		z.mailbox.Outbox.ResumeKeys([]string{inbox.OutboxPrefix + "marker/{payee}/t1"})
		z.mailbox.Outbox.ResumeKeys([]string{entryKey})
		s.requireThat("an idle outbox", z.mailbox.Outbox.IsIdle)
		z.applyMessages("")
		require.Equal(s.t, " +t1", z.values[payee])
	})
}
