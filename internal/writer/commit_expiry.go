package writer

import "github.com/helmsgate/ringkv/internal/wire"

// maxExpiryQueryCount, at intervals of Config.MaxRetryDelay, outlasts the reconnection of a voter after a partition.
const maxExpiryQueryCount = 10

// queryReplacedValues asks the voters whether a value that the only uncertain proposal replaces has expired as the last record of the member's
// generation. That proves the commit unapplied. It reports false if no answer is needed or expected, and otherwise has propose called again.
func (c *commit) queryReplacedValues(w *Writer) bool {
	d, proposed, queue := w.dispatcher, c.proposals[0], c.getQueue(w, 0)
	var keys []wire.KeyGeneration
	for index := range proposed.records {
		if sent := &proposed.records[index]; proposed.replacedExpiryIDs[index] != 0 {
			keys = append(keys, wire.KeyGeneration{Key: sent.Key, Generation: sent.Version.Generation})
		}
	}
	if c.isUnapplied || len(keys) == 0 || len(c.proposals) > 1 || c.expiryQueryCount == maxExpiryQueryCount {
		return false
	}
	c.expiryQueryCount++
	for _, id := range d.listHistorySources(d.session.GetRing().FindRange(queue.key.slot)) {
		d.sendRequest(id, func(requestID uint64) wire.Message {
			// A later incarnation may have granted the generations to another writer.
			return &wire.ReadExpiries{RequestID: requestID, Incarnation: proposed.incarnation, Keys: keys}
		}, func(message wire.Message) {
			reply, isReply := message.(*wire.ReadExpiriesReply)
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
	d.schedule.setDeadline(queue, d.loop.Now()+d.config.MaxRetryDelay)
	return true
}
