package antientropy

import (
	"slices"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/antientropy/resync"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A transfer closes a large difference in bulk: the source sends its saved records in the order of its files, and nobody
// names a key. It runs in rounds, each for the keys that changed during the one before, so it needs no retained log.
// A resync follows and finds what it missed, so a transfer needs to be fast, not exact. journal/decisions/catch-up.md has the measurements.

const (
	// maxTransferChunks bounds the chunks that are requested and not yet durable.
	maxTransferChunks = 32
	// maxUnansweredChunks keeps the source's buffers in its CPU cache and its pools.
	maxUnansweredChunks = 8
	// A paced chunk takes about half a millisecond of each end's loop, and a full one about 2.
	pacedChunkBytes, fullChunkBytes = 256 << 10, 1 << 20
	// A hinted transfer costs the source a scan of its index, and another one also lists every key. They pay if
	// the differing slots hold more than these fractions of the keys.
	hintedShareDivisor, unhintedShareDivisor = 16, 2
	// minTransferBytes qualifies a difference with few keys.
	minTransferBytes = 16 << 20
	// fetchCostBytes is about the value bytes whose transfer costs as much as fetching one key by name.
	fetchCostBytes = 3000
	// A transfer that gets BatchKeyCount times fastLinkFactor bytes in one interval of the pacer, or 20 MiB/s, takes a connection of
	// its own. On a slower path it keeps to the link's bulk stream, whose window leaves no queue in front of votes.
	fastLinkFactor = 4 << 10
	// finalRoundPages times BatchKeyCount is a backlog of entries that is left to pulls.
	finalRoundPages = 8
)

// transferKind orders the transfers of one resync. Each is tried only if the last one left a large difference.
type transferKind uint8

const (
	transferNone transferKind = iota
	// transferHinted covers the keys that changed after a position that this node once held.
	transferHinted
	transferWhole
)

// transfer is the state of a stream in phaseTransferring. Its progress is the stream's resumePoint.
type transfer struct {
	// chunks holds the requests, in order, from the first that is unanswered.
	chunks deque.Deque[*chunk]
	// busyCount counts the chunks and fetches that are unanswered or not durable.
	busyCount int
	state     scanState
	// omitsValues says that this node already held most of the last chunk.
	omitsValues bool
	// missing holds the values that chunks listed without sending them.
	missing deque.Deque[resync.MissingValue]
	// sourceEnd is the end of the source's log at the last probe.
	sourceEnd record.Position
	isProbing bool
	// lastBacklog is the number of entries that the source appended during the last round, or zero.
	lastBacklog uint64
	// recentBytes counts the values stored in this interval of the pacer.
	recentBytes int
	// writeRate is the cost of the range's incoming writes in one second.
	writeRate float64
}

// scanState describes the source's scan for a transfer.
type scanState uint8

const (
	// scanClosed starts a scan with the next request.
	scanClosed scanState = iota
	scanOpen
	// scanFailed has lost a chunk. Later ones do not move the resumePoint.
	scanFailed
	scanEnded
)

type chunk struct {
	isAnswered, isLost, isEnd bool
	next                      wire.FilePosition
}

// isTransferDue reports whether difference is so large that a transfer beats a comparison by page.
func (e *Engine) isTransferDue(s *stream, difference *resync.Difference) bool {
	if s.lastTransfer == transferHinted {
		// A few purged keys make every slot differ. Only missing keys show that the hint was wrong.
		missingCount := difference.KeyCount
		e.store.ScanSlotSummaries(difference.Span, func(_ ring.Slot, summary storage.SlotSummary, _ uint64) bool {
			missingCount -= int64(summary.KeyCount)
			return true
		})
		if missingCount*hintedShareDivisor <= difference.KeyCount {
			return false
		}
	}
	divisor := int64(unhintedShareDivisor)
	if s.lastTransfer == transferNone && s.resumePoint.isHinted() {
		divisor = hintedShareDivisor
	}
	isLarge := difference.DifferingKeyCount >= int64(e.config.BatchKeyCount) || difference.DifferingBytes >= minTransferBytes
	return s.phase == phaseResyncing && s.lastTransfer != transferWhole && isLarge && difference.DifferingKeyCount*divisor > difference.KeyCount
}

// isOtherStreamTransferring keeps a voter from taking the same records from both neighbors.
func isOtherStreamTransferring(s *stream) bool {
	return slices.ContainsFunc(s.state.streams, func(other *stream) bool {
		return other != s && other.phase == phaseTransferring && other.peer.IsReachable() && !other.isRefused
	})
}

func (e *Engine) startTransfer(s *stream) {
	if s.lastTransfer == transferHinted {
		s.resumePoint = resumePoint{}
	}
	if s.lastTransfer = transferWhole; s.resumePoint.isHinted() {
		s.lastTransfer = transferHinted
	}
	if s.resumePoint.roundStart == (record.Position{}) {
		s.resumePoint.roundStart = s.cursor
	}
	e.stats.Transfers++
	s.phase, s.resync, s.unfetched, s.transfer = phaseTransferring, nil, nil, &transfer{sourceEnd: s.cursor}
}

// advanceTransfer sends the requests that the window and the pacer allow, and ends a round that is complete.
func (e *Engine) advanceTransfer(s *stream) {
	t := s.transfer
	if s.isPullDue && !t.isProbing {
		e.sendProbe(s)
	}
	if t.state == scanFailed && t.busyCount == 0 {
		t.state = scanClosed
	}
	for t.busyCount < maxTransferChunks && t.chunks.Len() < maxUnansweredChunks && !s.isRefused && !s.state.IsFull() && (t.missing.Len() > 0 || t.state <= scanOpen) {
		if s.isResyncPaced && !e.admitPacedRequest(t) {
			return
		}
		keyCount, valueBytes := 4*e.config.BatchKeyCount, fullChunkBytes
		if s.isResyncPaced {
			keyCount, valueBytes = max(1, e.config.BatchKeyCount/2), pacedChunkBytes
		}
		if t.missing.Len() > 0 {
			e.fetchListedValues(s, min(keyCount, e.config.BatchKeyCount), valueBytes)
		} else {
			e.requestChunk(s, keyCount, valueBytes)
		}
	}
	if t.state == scanEnded && t.busyCount == 0 && t.missing.Len() == 0 {
		e.endRound(s)
		e.advanceStream(s)
	}
}

// advanceTransfers starts at a random range, so that all share the pacer's rate.
func (e *Engine) advanceTransfers() {
	first := e.loop.Random().IntN(max(1, len(e.ranges)))
	for _, state := range slices.Concat(e.ranges[first:], e.ranges[:first]) {
		for _, s := range state.streams {
			if s.transfer != nil {
				e.advanceStream(s)
			}
		}
	}
}

// resetConnectionState returns the state with which the transfer continues on another connection.
func (t *transfer) resetConnectionState() *transfer {
	return &transfer{omitsValues: t.omitsValues, missing: t.missing, sourceEnd: t.sourceEnd, lastBacklog: t.lastBacklog, writeRate: t.writeRate}
}

// sendProbe asks for the end of the source's log. It also shows that the source is alive while it plans a scan.
func (e *Engine) sendProbe(s *stream) {
	t := s.transfer
	s.isPullDue, t.isProbing = false, true
	sendRequest(s, &wire.Pull{}, func(reply *wire.PullReply) {
		if t.isProbing, s.isRefused = false, reply.IsRefused; !reply.IsRefused {
			t.sourceEnd = reply.Cursor
			s.peer.Witness = wire.Witness{DiskID: s.peer.Link.Hello.DiskID, Position: reply.Cursor}
			e.recordAnswer(s, &reply.PeerReply)
		}
		e.advanceStream(s)
	})
}

func (e *Engine) requestChunk(s *stream, keyCount, valueBytes int) {
	t, requested := s.transfer, &chunk{}
	request := &wire.Transfer{
		IsContinued: t.state == scanOpen, Start: s.resumePoint.filePosition, ChangedAfter: s.resumePoint.changedAfter,
		OmitsValues: t.omitsValues, MaxKeyCount: keyCount, MaxValueBytes: valueBytes,
	}
	t.state = scanOpen
	t.chunks.PushBack(requested)
	sendTransferRequest(e, s, request, func(reply *wire.TransferReply) (cost int) {
		*requested = chunk{isAnswered: true, isLost: reply.IsRefused || s.state.IsFull(), isEnd: reply.IsEnd, next: reply.Next}
		if !requested.isLost {
			t.writeRate = float64(reply.EntriesPerSecond*entryCostBytes + reply.BytesPerSecond)
			cost = e.storeChunk(s, reply.Records, request.OmitsValues)
		}
		for t.chunks.Len() > 0 && t.chunks.Front().isAnswered {
			switch answered := t.chunks.PopFront(); {
			case t.state != scanOpen:
			case answered.isLost:
				t.state = scanFailed
			case answered.isEnd:
				t.state = scanEnded
			default:
				s.resumePoint.filePosition = answered.next
			}
		}
		return cost
	})
}

// sendTransferRequest holds a place in the window until what store makes of the reply is durable. store returns its cost.
func sendTransferRequest[Reply wire.PeerReplyMessage](e *Engine, s *stream, request wire.PeerRequestMessage, store func(Reply) (cost int)) {
	t, isPaced := s.transfer, s.isResyncPaced
	t.busyCount++
	estimate := e.pacer.chargeRequest(isPaced)
	sendRequest(s, request, func(reply Reply) {
		if header := reply.GetPeerReply(); header.IsRefused {
			s.isRefused = true
		} else {
			e.recordAnswer(s, header)
		}
		e.pacer.chargeReply(isPaced, estimate, store(reply))
		e.syncChunks(e.countBusyChunks(), func() {
			t.busyCount--
			e.advanceTransfers()
		})
		e.advanceStream(s)
	})
}

// storeChunk appends the records that are new to this node, and returns the cost of the chunk.
func (e *Engine) storeChunk(s *stream, records []record.Record, omitsValues bool) (cost int) {
	t, listedCount := s.transfer, len(records)
	var offeredBytes, neededBytes, neededCount, storedBytes int
	// A fetch by name would omit the anchors that this node holds.
	heldAnchorBytes := 0
	for index := range records {
		listed := &records[index]
		offeredBytes += int(listed.ValueLength)
		if missingBytes := resync.CountMissingBytes(e.store, listed.Key, &listed.Header); missingBytes < len(listed.Value) {
			if held, _ := e.store.Get(listed.Key); listed.Version.Compare(held.Saved.Version) > 0 {
				heldAnchorBytes += len(listed.Value) - missingBytes
			}
		}
	}
	if omitsValues {
		e.store.PrefetchKeys(len(records), func(index int) string { return records[index].Key })
	}
	records = slices.DeleteFunc(records, func(listed record.Record) bool {
		if listed.MatchesValueLength(listed.Value) {
			return false
		}
		if held, _ := e.store.Get(listed.Key); omitsValues && listed.Version.Compare(held.Saved.Version) > 0 {
			missingBytes := resync.CountMissingBytes(e.store, listed.Key, &listed.Header)
			t.missing.PushBack(resync.MissingValue{Key: listed.Key, ValueBytes: missingBytes})
			neededBytes, neededCount = neededBytes+missingBytes, neededCount+1
		}
		return true
	})
	e.store.AppendSavedBatch(records, func(index int) {
		storedBytes, neededCount = storedBytes+len(records[index].Value), neededCount+1
		if s.state.IsVoter {
			s.state.PublishCopied(ring.HashKey(records[index].Key), &records[index])
		}
	})
	e.countCopiedBytes(s, storedBytes, true)
	if t.recentBytes += storedBytes; t.recentBytes > fastLinkFactor*e.config.BatchKeyCount {
		s.peer.RequestBulkConnection()
	}
	if offeredBytes > 0 {
		t.omitsValues = offeredBytes-neededBytes-storedBytes+heldAnchorBytes > neededCount*fetchCostBytes
	}
	if omitsValues {
		return listedCount * entryCostBytes / 4
	}
	return listedCount*entryCostBytes + offeredBytes
}

// fetchListedValues fetches the next missing values. The resync finds those that the reply omits.
func (e *Engine) fetchListedValues(s *stream, keyCount, valueBytes int) {
	values := s.transfer.takeMissingValues(keyCount, valueBytes)
	sendTransferRequest(e, s, e.buildFetch(values), func(reply *wire.FetchReply) (cost int) {
		_, fetchedBytes := e.mergeFetched(s, values, reply)
		e.countCopiedBytes(s, fetchedBytes, true)
		return len(values)*fetchCostBytes + fetchedBytes
	})
}

// takeMissingValues removes the values of one fetch: up to keyCount, and up to about valueBytes and maxFetchKeyBytes.
func (t *transfer) takeMissingValues(keyCount, valueBytes int) (values []resync.MissingValue) {
	for keyBytes := 0; t.missing.Len() > 0 && len(values) < keyCount && valueBytes > 0 && keyBytes < maxFetchKeyBytes; {
		value := t.missing.PopFront()
		values, valueBytes, keyBytes = append(values, value), valueBytes-value.ValueBytes, keyBytes+len(value.Key)
	}
	return values
}

// endRound starts another round while that shrinks the backlog, and otherwise the resync.
func (e *Engine) endRound(s *stream) {
	t, start := s.transfer, s.resumePoint.roundStart
	backlog := t.sourceEnd.Entry - min(t.sourceEnd.Entry, start.Entry)
	s.resumePoint = resumePoint{changedAfter: start}
	if backlog > uint64(finalRoundPages*e.config.BatchKeyCount) && (t.lastBacklog == 0 || backlog < t.lastBacklog*7/8) {
		s.resumePoint.roundStart, t.lastBacklog, t.state, t.omitsValues = t.sourceEnd, backlog, scanClosed, false
		return
	}
	s.transfer, s.cursor, s.isPullDue = nil, start, true
	s.phase, s.resync = phaseResyncing, e.createFollower(s)
}
