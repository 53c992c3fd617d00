package node

import (
	"cmp"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	maxOpenInspections = 64
	// A page of records ends at the first of these limits.
	maxPageKeys  = 4096
	maxPageSlots = 4096
	maxPageBytes = 2 << 20

	maxReportedCorruptKeys = 10
)

// inspector answers the requests of verify.
type inspector struct {
	node      *Node
	openCount int
}

func (i *inspector) addRoutes(router *eventloop.Router) {
	addLimitedRoute(i, router, &wire.InspectDigestsReply{Status: wire.StatusOverloaded}, i.readDigests)
	addLimitedRoute(i, router, &wire.InspectRecordsReply{Status: wire.StatusOverloaded}, i.readRecords)
	addLimitedRoute(i, router, &wire.ScrubReply{Status: wire.StatusOverloaded}, i.scrub)
	i.addCopyRoutes(router)
	eventloop.AddRoute(router, i.reportHealth)
	eventloop.AddRoute(router, i.handleUnreadableKeys)
	eventloop.AddRoute(router, func(connection eventloop.Connection, request *wire.StartRepair) {
		i.node.replica.StartRepair(request.Span)
		connection.Send(&wire.StartRepairReply{})
	})
}

func (i *inspector) reportHealth(connection eventloop.Connection, _ *wire.InspectHealth) {
	stats := i.node.store.GetStats()
	reply := &wire.InspectHealthReply{Accepting: i.node.replica.ListAcceptingRanges(), StoredBytes: stats.LiveBytes, FreeBytes: stats.FreeBytes}
	if i.node.ring != nil {
		reply.ClusterID = i.node.ring.ClusterID
		if member := i.node.ring.FindNodeByDisk(i.node.identity.DiskID); member != nil {
			reply.Node = member.ID
		}
	}
	connection.Send(reply)
}

func (i *inspector) handleUnreadableKeys(connection eventloop.Connection, request *wire.UnreadableKeys) {
	if len(request.KeysToDelete) == 0 {
		connection.Send(&wire.UnreadableKeysReply{Keys: i.node.replica.ListUnreadableKeys()})
	} else if deleted := i.node.replica.DeleteUnreadableKeys(request.KeysToDelete); len(deleted) == 0 {
		connection.Send(&wire.UnreadableKeysReply{})
	} else {
		i.node.store.Sync(func() { connection.Send(&wire.UnreadableKeysReply{Keys: deleted}) })
	}
}

// replyFunc ends a request. It must be called once.
type replyFunc func(wire.Message)

// addLimitedRoute routes requests to serve, and answers overloadedReply while maxOpenInspections are open.
func addLimitedRoute[T any, P interface {
	*T
	wire.Message
}](i *inspector, router *eventloop.Router, overloadedReply wire.Message, serve func(P, replyFunc)) {
	eventloop.AddRoute(router, func(connection eventloop.Connection, request P) {
		if i.openCount >= maxOpenInspections {
			connection.Send(overloadedReply)
			return
		}
		i.openCount++
		serve(request, func(reply wire.Message) {
			i.openCount--
			connection.Send(reply)
		})
	})
}

// findVotedRange returns the range with epoch if this node votes in it, or nil.
func (i *inspector) findVotedRange(epoch uint64) *ring.Range {
	current := i.node.ring
	if current == nil {
		return nil
	}
	for index := range current.Ranges {
		if candidate := &current.Ranges[index]; candidate.Epoch == epoch && candidate.HasVoter(i.node.id) {
			return candidate
		}
	}
	return nil
}

// runBarrier calls done with the span of the range with epoch, once the store
// exposes every write that was saved in that range before the call.
func (i *inspector) runBarrier(epoch uint64, done func(ring.Span, wire.Status)) {
	target := i.findVotedRange(epoch)
	if target == nil {
		done(ring.Span{}, wire.StatusWrongNode)
		return
	}
	i.node.replica.RunBarrier(target.First, func(isCompleted bool) {
		switch {
		case i.findVotedRange(epoch) == nil:
			done(ring.Span{}, wire.StatusWrongNode)
		case !isCompleted:
			done(ring.Span{}, wire.StatusUnavailable)
		default:
			done(target.Span, wire.StatusOK)
		}
	})
}

func (i *inspector) readDigests(request *wire.InspectDigests, reply replyFunc) {
	i.runBarrier(request.RangeEpoch, func(span ring.Span, status wire.Status) {
		result := &wire.InspectDigestsReply{Status: status}
		for slot := int(span.First); status == wire.StatusOK && slot <= int(span.Last); slot++ {
			summary := i.node.store.GetSlotSummary(ring.Slot(slot))
			result.Digests = append(result.Digests, summary.LiveDigest)
			result.KeyCount += int64(summary.KeyCount - summary.PurgeableCount)
			result.LiveBytes += summary.LiveBytes
		}
		reply(result)
	})
}

func (i *inspector) readRecords(request *wire.InspectRecords, reply replyFunc) {
	i.runBarrier(request.RangeEpoch, func(span ring.Span, status wire.Status) {
		if status == wire.StatusOK && (request.Start.Slot < uint32(span.First) || request.LastSlot > span.Last) {
			status = wire.StatusInvalid
		}
		if status != wire.StatusOK {
			reply(&wire.InspectRecordsReply{Status: status})
			return
		}
		reply(i.listPage(request))
	})
}

// listPage returns one page of headers.
func (i *inspector) listPage(request *wire.InspectRecords) *wire.InspectRecordsReply {
	page := &wire.InspectRecordsReply{Next: request.Start}
	lastSlot := min(uint32(request.LastSlot), request.Start.Slot+maxPageSlots-1)
	keyCount, pageBytes, isFull := 0, 0, false
	for page.Next.Slot <= lastSlot {
		i.node.store.ScanSlot(ring.Slot(page.Next.Slot), page.Next.Key, func(key string, state record.State) bool {
			if isFull = keyCount == maxPageKeys || pageBytes >= maxPageBytes; isFull {
				page.Next.Key = key
				return false
			}
			keyCount++
			if state.Saved.IsLive() || state.Saved.Owner.Name != "" {
				page.Records = append(page.Records, record.Record{Key: key, Header: state.Saved})
				pageBytes += len(key) + len(state.Saved.Owner.Name)
			}
			return true
		})
		if isFull {
			break
		}
		page.Next = wire.ScanPosition{Slot: page.Next.Slot + 1}
	}
	return page
}

func (i *inspector) scrub(request *wire.Scrub, reply replyFunc) {
	i.node.store.Scrub(request.Span, func(result storage.ScrubResult) {
		reply(&wire.ScrubReply{
			CorruptCount: cmp.Or(len(result.CorruptKeys), len(result.DamagedFiles)),
			CorruptKeys:  result.CorruptKeys[:min(len(result.CorruptKeys), maxReportedCorruptKeys)],
		})
	})
}
