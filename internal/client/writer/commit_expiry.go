package writer

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxExpiryQueryCount bounds the queries, at intervals of Config.MaxRetryDelay, unless a voter may yet reconnect after a partition.
const maxExpiryQueryCount = 10

// isProvableDelete reports whether a saved tombstone of the generation of sent proves its commit. An abort also leaves one, on a key that was absent.
func isProvableDelete(sent record.Record) bool {
	return sent.Deleted && sent.Owner.Name == "" && !sent.Link.WasAbsent
}

// mayBePurged reports whether c, which may be nil, has sent a delete that may be saved, and that voters remember after its purge.
func (c *commit) mayBePurged() bool {
	return c != nil && c.isUncertain() && slices.ContainsFunc(c.proposals[len(c.proposals)-1].records, isProvableDelete)
}

// queryEndedGenerations asks the voters how the generations of the last uncertain proposal have ended. A saved delete proves
// it committed. The expiry of a value that the only proposal replaces proves it unapplied. It reports false
// if no answer is needed or expected, and otherwise has queue, which a member leads, advance again later.
func (c *commit) queryEndedGenerations(queue *keyQueue) bool {
	d, proposed := queue.writer.dispatcher, c.proposals[len(c.proposals)-1]
	var keys []wire.KeyGeneration
	for index := range proposed.records {
		if sent := &proposed.records[index]; isProvableDelete(*sent) || len(c.proposals) == 1 && proposed.replacedExpiryIDs[index] != 0 {
			keys = append(keys, wire.KeyGeneration{Key: sent.Key, Generation: sent.Version.Generation})
		}
	}
	if c.isUnapplied || len(keys) == 0 {
		return false
	}
	if now := d.loop.Now(); now >= c.nextQueryTime {
		if c.expiryQueryCount >= maxExpiryQueryCount && now >= d.session.GetReconnectDeadline(d.session.GetRing().FindRange(queue.key.slot).Voters) {
			return false
		}
		c.expiryQueryCount, c.nextQueryTime = c.expiryQueryCount+1, now+d.config.MaxRetryDelay
		c.sendGenerationQueries(queue, proposed, keys)
	}
	d.schedule.setDeadline(queue, c.nextQueryTime)
	return true
}

func (c *commit) sendGenerationQueries(queue *keyQueue, proposed commitProposal, keys []wire.KeyGeneration) {
	w, d := queue.writer, queue.writer.dispatcher
	for _, id := range d.listHeaderSources(d.session.GetRing().FindRange(queue.key.slot)) {
		d.sendRequest(id, func(requestID uint64) wire.Message {
			// A later incarnation may have granted the generations to another writer.
			return &wire.ReadExpiries{RequestID: requestID, Incarnation: proposed.incarnation, Keys: keys}
		}, func(message wire.Message) {
			reply, isReply := message.(*wire.ReadExpiriesReply)
			if isReply && c.sender != nil && slices.ContainsFunc(reply.Deleted, func(deleted wire.KeyGeneration) bool {
				index := c.findMember(deleted.Key)
				return index >= 0 && isProvableDelete(proposed.records[index])
			}) {
				c.complete(w, proposed, false)
				return
			}
			if !isReply || len(c.proposals) != 1 || c.proposals[0].records[0].Version != proposed.records[0].Version {
				return
			}
			for _, expired := range reply.Expired {
				if index := c.findMember(expired.Key); index >= 0 && !c.sender.mayHaveExpired(&proposed.records[index], c.operation.submittedAt) {
					c.isUnapplied = true
				}
			}
		})
	}
}
