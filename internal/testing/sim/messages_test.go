package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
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

// Without the marker, the paused sender could deliver its entry again at voters that lack its fence.
func TestAdopterKeepsAMarkerUntilItsRangeIsFenced(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		e := &messageExchange{cluster: s.cluster, tokens: map[string]string{}, isStopped: true, transferCount: 1}
		sender, adopter := e.openZone(s.startClient(), "sender"), e.openZone(s.startClient(), "adopter")
		s.requireThat("the opens", func() bool { return sender.owner != nil && adopter.owner != nil && adopter.mailbox.Outbox.IsIdle() })
		findEpoch := func(key string) uint64 { return adopter.client.session.GetRing().FindRange(ring.HashKey(key)).Epoch }
		payer, payee := "z/{payer}", "z/{payer}"
		for number := 0; findEpoch(payee) == findEpoch(payer); number++ {
			payee = fmt.Sprintf("z/{payee-%d}", number)
		}
		e.players = []string{payee}
		sender.acquirePlayer(payer)
		s.requireThat("the subscription", func() bool { return len(sender.isAcquiring) == 0 })
		hasForwarded := false
		s.HoldMessages(func(from, _ string, message wire.Message) bool {
			listing, isListing := message.(*wire.ListOwned)
			prepare, isPrepare := message.(*wire.Prepare)
			if isPrepare && from == sender.client.address && ring.GetTag(prepare.Key) == ring.GetTag(payee) {
				hasForwarded = true
				return true
			}
			if isListing && listing.RangeEpoch == findEpoch(payee) {
				listing.RangeEpoch = math.MaxUint64
			}
			return false
		})
		var mail inbox.Mail
		mail.Send(payee, []byte("t1"))
		sender.commitMail(payer, &mail)
		s.requireThat("the sender's first attempt", func() bool { return hasForwarded })
		sender.client.stop(killProcess)
		adopter.owner.Adopt(sender.owner.GetIdentity(), writer.Permissions{}, time.Second, func([]string, error) {
			adopter.client.process.Defer(adopter.mailbox.Outbox.Resume)
		})
		require.True(s.t, s.RunUntil(time.Minute, func() bool { return s.countVoters(inbox.GetKey(payee, "o1"), 0) == 3 }), "the delivery")
		s.advanceTime(time.Second)
		require.Contains(s.t, e.findOutboxKey(func(record.Writer) bool { return true }), ring.GetTag(payee), "the marker")
		require.Zero(s.t, adopter.client.dispatcher.GetStats().PendingBytes, "the delivered message counts against the adopter")

		s.Heal()
		require.True(s.t, s.RunUntil(time.Minute, adopter.mailbox.Outbox.IsIdle), "the end of the transfer")
		s.requireThat("the delete of the marker", func() bool { return e.findOutboxKey(func(record.Writer) bool { return true }) == "" })
	})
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

// messageSender sends empty messages to one address.
type messageSender struct {
	*inbox.Sender
	s *scenario
}

func (s *scenario) startMessageSender() messageSender {
	cl := s.startWriter("shop")
	return messageSender{&inbox.Sender{Loop: cl.process, Conditional: cl.newConditionalClient(), Reader: cl.reader}, s}
}

func (m messageSender) sendMessage(id string, ttl time.Duration) (key string, saved record.Version) {
	message, err := inbox.NewOutgoing("z/{payee}", id, nil, inbox.SendOptions{TTL: ttl})
	require.NoError(m.s.t, err)
	m.Send(message, func(version record.Version, err error) {
		require.NoError(m.s.t, err)
		saved = version
	})
	m.s.requireThat("the send", func() bool { return !saved.IsZero() })
	return message.Key, saved
}

// countVoters returns the number of voters that have a value of key with over minTTL left, or with no TTL.
func (s *scenario) countVoters(key string, minTTL time.Duration) (count int) {
	for _, m := range s.listVoters(key) {
		if _, held := m.node.GetStore().Find(key); held.Saved.IsLive() && (held.Saved.Expiry.TTL == 0 || m.node.GetStore().GetRemainingTTL(key, held.Saved.Expiry) > minTTL) {
			count++
		}
	}
	return count
}

func TestSendReplacesAMessageWhoseDeadlineHasPassed(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		sender := s.startMessageSender()
		for number := range 5 {
			id := fmt.Sprint("gift-", number)
			key, first := sender.sendMessage(id, time.Second)
			_, repeated := sender.sendMessage(id, 0)
			require.Equal(s.t, first, repeated, "a repetition before the deadline")
			var callErr error
			sender.WaitForReply(key, first, func(_ []byte, err error) { callErr = err })
			s.advanceTime(200 * millisecond)
			require.NoError(s.t, callErr, "the call before the deadline")
			s.requireThat("the deadline at every voter", func() bool { return s.countVoters(key, 1) == 0 })
			sender.sendMessage(id, 0)
			s.advanceTime(time.Second)
			require.Equal(s.t, 3, s.countVoters(key, 0), "voters with the second message %s", id)
			require.ErrorIs(s.t, callErr, writer.ErrOutcomeUnknown, "the call must not wait for the reply to the second message")
		}
	})
}

// A voter starts a TTL when it stores the record, so its deadline is late by a pause.
func TestSendAfterADeadlineIsDeliveredDespiteALateVoter(t *testing.T) {
	t.Parallel()
	lostCount := 0
	require.NoError(t, runScenario(drawDirectedSettings(1, 3), Options{}, func(c *cluster) {
		s := &scenario{cluster: c, t: t}
		sender := s.startMessageSender()
		for number := range 30 {
			id, late := fmt.Sprint("gift-", number), c.machines[number%3]
			late.process.Pause()
			key, _ := sender.sendMessage(id, time.Second)
			s.advanceTime(30 * millisecond)
			late.process.Resume()
			s.advanceTime(300 * millisecond)
			s.requireThat("the deadline at two voters", func() bool { return s.countVoters(key, 1) <= 1 })
			sender.sendMessage(id, 0)
			if s.advanceTime(time.Second); s.countVoters(key, 0) == 0 {
				lostCount++
			}
		}
	}).Err)
	knownissue.Expect(t, "lost messages", func(t require.TestingT) { require.Zero(t, lostCount, "lost messages") })
}
