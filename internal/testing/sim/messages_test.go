package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestTransferIsAppliedOnceWhicheverWriteItsSenderDiesAt(t *testing.T) {
	const payer, payee = "z/{payer}", "z/{payee}"
	// The writes are the commit, the message with its marker, and the two deletes.
	for lastWrite := 1; lastWrite <= 4; lastWrite++ {
		t.Run(fmt.Sprint("write ", lastWrite), func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				e := &messageExchange{cluster: s.cluster, tokens: map[string]string{}, players: []string{payer, payee}, isStopped: true, transferCount: 1}
				for _, player := range e.players {
					z := e.openZone(s.startClient(), player)
					s.requireThat("the open", func() bool { return z.owner != nil })
					z.acquirePlayer(player)
					s.requireThat("the subscription", func() bool { return len(z.isAcquiring) == 0 })
					e.zones = append(e.zones, z)
				}
				sender, receiver, seen := e.zones[0], e.zones[1], map[keyVersion]bool{}
				s.onDelivery = func(from, _ string, message wire.Message) {
					if write, isWrite := message.(*wire.Write); isWrite && from == sender.client.address {
						seen[keyVersion{write.Record.Key, write.Record.Version}] = true
					}
				}
				var mail inbox.Mail
				mail.Send(payee, []byte("t1"))
				sender.values[payer] = "-t1"
				sender.commitMail(payer, &mail)
				s.requireThat("the last write", func() bool { return len(seen) == lastWrite })
				sender.client.stop(killProcess)

				// The payee takes what has arrived, and the tombstone of its message is purged.
				s.advanceTime(200 * millisecond)
				receiver.applyMessages("")
				s.advanceTime(500 * millisecond)
				require.Equal(s.t, lastWrite > 1, receiver.values[payee] != "")
				e.checkDelivery()
				require.Equal(s.t, " +t1", e.zones[0].values[payee])
			})
		})
	}
}

func TestSubscriptionThatOutgrowsItsViewEndsWithAnError(t *testing.T) {
	const address = "z/{full}"
	runDirected(t, 3, func(s *scenario) {
		e := &messageExchange{cluster: s.cluster, tokens: map[string]string{}, players: []string{address}, isStopped: true, senders: map[*client]*inbox.Sender{}}
		z := e.openZone(s.startClient(), "zone")
		s.requireThat("the open", func() bool { return z.owner != nil })
		e.zones = append(e.zones, z)
		z.mailbox = inbox.NewMailbox(inbox.Config{Loop: z.client.process, Reader: z.client.reader, Writer: z.owner, MaxViewBytes: 1000})
		z.acquirePlayer(address)
		s.requireThat("the subscription", func() bool { return len(z.isAcquiring) == 0 })
		var overflow error
		for overflow == nil && len(e.isGiftSaved) < 100 {
			e.sendGift(z.client)
			s.advanceTime(5 * millisecond)
			overflow = z.mailbox.TakeOverflow()
		}
		require.ErrorIs(s.t, overflow, view.ErrFull)
		require.Empty(s.t, z.mailbox.Queue.TakeMessages())
		e.checkDelivery()
	})
}

func TestSendReplacesAMessageWhoseDeadlineHasPassed(t *testing.T) {
	const address = "z/{payee}"
	runDirected(t, 3, func(s *scenario) {
		cl := s.startWriter("shop")
		sender := &inbox.Sender{Loop: cl.process, Conditional: cl.newConditionalClient(), Reader: cl.reader}
		sendMessage := func(id string, ttl time.Duration) (saved record.Version) {
			message, err := inbox.NewOutgoing(address, id, nil, inbox.SendOptions{TTL: ttl})
			require.NoError(s.t, err)
			sender.Send(message, func(version record.Version, err error) {
				require.NoError(s.t, err)
				saved = version
			})
			s.requireThat("the send", func() bool { return !saved.IsZero() })
			return saved
		}
		for number := range 5 {
			id := fmt.Sprint("gift-", number)
			key, first := inbox.GetKey(address, id), sendMessage(id, time.Second)
			require.Equal(s.t, first, sendMessage(id, 0), "a repetition before the deadline")
			s.advanceTime(200 * millisecond)
			s.requireThat("the deadline at every voter", func() bool {
				return !slices.ContainsFunc(s.listVoters(key), func(m *machine) bool {
					_, held := m.node.GetStore().Find(key)
					return held.Saved.IsLive() && m.node.GetStore().GetRemainingTTL(key, held.Saved.Expiry) > 1
				})
			})
			second := sendMessage(id, 0)
			s.advanceTime(time.Second)
			for _, m := range s.listVoters(key) {
				_, held := m.node.GetStore().Find(key)
				require.True(s.t, held.Saved.IsLive(), "the second message %s of version %v is lost", id, second)
			}
		}
	})
}
