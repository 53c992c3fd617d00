package node

import (
	"errors"
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// addCopyRoutes lets recover and export --node read the data directory, whatever the node's roles.
func (i *inspector) addCopyRoutes(router *eventloop.Router) {
	eventloop.AddRoute(router, i.describeDisk)
	eventloop.AddRoute(router, func(connection eventloop.Connection, request *wire.ListCopy) { connection.Send(i.listCopy(request)) })
	addLimitedRoute(i, router, &wire.ReadCopyReply{Status: wire.StatusOverloaded}, i.readCopy)
}

func (i *inspector) describeDisk(connection eventloop.Connection, request *wire.InspectDisk) {
	reply := &wire.InspectDiskReply{DiskID: i.node.identity.DiskID, IsStopped: i.node.controller.DescribeStop() != ""}
	if current := i.node.ring; current != nil {
		if reply.ClusterID, reply.Incarnation = current.ClusterID, current.Incarnation; current.Version > request.RingVersion {
			reply.Ring = current
		}
	}
	waits := i.node.replica.ListDiskWaits()
	for _, status := range i.node.replica.GetRangeStatuses() {
		if epoch := status.Range.Epoch; status.IsVoter && !slices.ContainsFunc(waits, func(wait wire.DiskWait) bool { return wait.Epoch == epoch }) {
			reply.VerifiedEpochs = append(reply.VerifiedEpochs, epoch)
		}
	}
	connection.Send(reply)
}

func (i *inspector) listCopy(request *wire.ListCopy) *wire.ListCopyReply {
	switch {
	case request.DiskID != i.node.identity.DiskID:
		return &wire.ListCopyReply{Status: wire.StatusWrongNode}
	case request.Start.Slot > uint32(request.LastSlot):
		return &wire.ListCopyReply{Status: wire.StatusInvalid}
	}
	page := &wire.ListCopyReply{Next: wire.ScanPosition{Slot: uint32(request.LastSlot) + 1}}
	keyCount, pageBytes, isFull := 0, 0, false
	span := ring.Span{First: ring.Slot(request.Start.Slot), Last: request.LastSlot}
	i.node.store.ScanSlotSummaries(span, func(slot ring.Slot, _ storage.SlotSummary, floor uint64) bool {
		if len(page.Slots) == maxPageSlots {
			page.Next = wire.ScanPosition{Slot: uint32(slot)}
			return false
		}
		listed, startKey := wire.ListedSlot{Slot: slot, Floor: floor}, ""
		if slot == span.First {
			startKey = request.Start.Key
		}
		i.node.store.ScanSlot(slot, startKey, func(key string, state record.State) bool {
			if isFull = keyCount == maxPageKeys || pageBytes >= maxPageBytes; isFull {
				page.Next = wire.ScanPosition{Slot: uint32(slot), Key: key}
				return false
			}
			if keyCount++; !state.GetNewest().Version.IsZero() {
				listed.Keys = append(listed.Keys, wire.ListedKey{Key: key, Saved: state.Saved, Pending: state.Pending})
				pageBytes += (1 + len(state.Pending)) * (len(key) + len(state.GetNewest().Owner.Name))
			}
			return true
		})
		page.Slots = append(page.Slots, listed)
		return !isFull
	})
	return page
}

func (i *inspector) readCopy(request *wire.ReadCopy, reply replyFunc) {
	if request.DiskID != i.node.identity.DiskID {
		reply(&wire.ReadCopyReply{Status: wire.StatusWrongNode})
		return
	}
	var records []record.Record
	for pageBytes := 0; len(records) < min(len(request.Records), maxPageKeys) && pageBytes < maxPageBytes; {
		requested := request.Records[len(records)]
		found := record.Record{Key: requested.Key, Header: record.Header{Version: requested.Version}}
		state, _ := i.node.store.Get(requested.Key)
		if requested.Version == wire.NewestVersion {
			requested.Version, found.Version = state.GetNewest().Version, record.Version{}
		}
		for _, held := range append([]record.Header{state.Saved}, state.Pending...) {
			if held.Version == requested.Version {
				found.Header = held
				found.Expiry.TTL = i.node.store.GetRemainingTTL(found.Key, held.Expiry)
			}
		}
		records, pageBytes = append(records, found), pageBytes+len(found.Key)+int(found.ValueLength)
	}
	i.node.store.BorrowValues(records, func(errs []error) {
		page := &wire.ReadCopyReply{Records: make([]wire.CopiedRecord, len(records))}
		for index, read := range records {
			switch copied := &page.Records[index]; {
			case errs == nil || errs[index] == nil || read.Version.IsZero():
				copied.Record = read
			case vfs.IsOutOfDescriptors(errs[index]):
				reply(&wire.ReadCopyReply{Status: wire.StatusOverloaded})
				return
			default:
				copied.Key, copied.IsReplaced = read.Key, errors.Is(errs[index], storage.ErrNotHeld)
				copied.IsUnreadable = !copied.IsReplaced
			}
		}
		reply(page)
	})
}
