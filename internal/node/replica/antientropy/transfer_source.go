package antientropy

import (
	"errors"
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxChunkKeyCount keeps a reply with keys of the largest size under wire.MaxMessageBytes.
	maxChunkKeyCount = 4096
	// idleScanTimeouts times RequestTimeout ends a scan whose neighbor has stopped asking.
	idleScanTimeouts = 10
)

// sourceScan serves one neighbor's transfer of one range.
type sourceScan struct {
	*storage.FileScan
	pendingCount int
	lastUse      time.Duration
}

// logGrowth is the rate at which one range's entries were appended, measured up to lastEntry at measuredAt.
type logGrowth struct {
	entriesPerSecond, bytesPerSecond int64
	lastEntry                        uint64
	measuredAt                       time.Duration
}

func (e *Engine) answerTransfer(neighbor *peer.Peer, state *rangeState, request *wire.Transfer, reply *wire.TransferReply) {
	link := neighbor.Link
	if !request.IsContinued {
		state.stopScans(func(id ring.NodeID, _ *sourceScan) bool { return id == neighbor.ID })
		firstEntry := request.ChangedAfter.Entry + 1
		if request.ChangedAfter == (record.Position{}) || errors.Is(e.store.CheckPosition(request.ChangedAfter), storage.ErrUnknownPosition) {
			firstEntry = 0
		}
		state.scans[neighbor.ID] = &sourceScan{FileScan: e.store.StartFileScan(state.Span, firstEntry, storage.FilePosition(request.Start))}
	}
	scan := state.scans[neighbor.ID]
	if scan == nil || scan.pendingCount == maxTransferChunks {
		reply.IsRefused = true
		link.Send(reply)
		return
	}
	scan.pendingCount++
	scan.ReadChunk(storage.ChunkRequest{
		MaxKeyCount: max(1, min(request.MaxKeyCount, maxChunkKeyCount)), MaxValueBytes: max(1, min(request.MaxValueBytes, fullChunkBytes)),
		OmitsValues: request.OmitsValues,
		Done: func(read storage.Chunk) {
			scan.pendingCount, scan.lastUse = scan.pendingCount-1, e.loop.Now()
			e.measureGrowth(state)
			for _, key := range read.PromisedKeys {
				e.rememberUnsentKey(key)
			}
			reply.Records, reply.Next, reply.IsEnd = read.Records, wire.FilePosition(read.Next), read.IsEnd
			reply.EntriesPerSecond, reply.BytesPerSecond = state.growth.entriesPerSecond, state.growth.bytesPerSecond
			link.SendTransferReply(reply)
		},
	})
}

func (e *Engine) measureGrowth(state *rangeState) {
	growth, now := &state.growth, e.loop.Now()
	elapsed := now - growth.measuredAt
	if elapsed < e.config.IdlePullInterval {
		return
	}
	// After a long pause the sum would take long, and the entries may be truncated.
	if elapsed < idleScanTimeouts*e.config.RequestTimeout && growth.measuredAt != 0 {
		entryCount, totalBytes := e.store.SumEntries(growth.lastEntry, state.Span)
		growth.entriesPerSecond, growth.bytesPerSecond = int64(float64(entryCount)/elapsed.Seconds()), int64(float64(totalBytes)/elapsed.Seconds())
	}
	growth.lastEntry, growth.measuredAt = e.store.GetHead().Entry, now
}

func (state *rangeState) stopScans(isSelected func(ring.NodeID, *sourceScan) bool) {
	maps.DeleteFunc(state.scans, func(id ring.NodeID, scan *sourceScan) bool {
		if !isSelected(id, scan) {
			return false
		}
		scan.Stop()
		return true
	})
}

func (e *Engine) stopIdleScans(now time.Duration) {
	for _, state := range e.ranges {
		state.stopScans(func(_ ring.NodeID, scan *sourceScan) bool {
			return scan.pendingCount == 0 && now-scan.lastUse > idleScanTimeouts*e.config.RequestTimeout
		})
	}
}
