package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// The snapshots have a delta record, whose anchor is in an older segment. The key then gets other anchors, and the cleaner frees both segments, before the first read.
func TestCutHasADeltaRecordWhoseAnchorWasReplacedBeforeItsRead(t *testing.T) {
	for name, isResync := range map[string]bool{"from the change sets": false, "by a resync": true} {
		t.Run(name, func(t *testing.T) {
			runAdjusted(t, func(drawn *settings) {
				drawn.hasDeltas, drawn.node.Storage.CacheBytes = true, 1
				drawn.node.Storage.SegmentBytes, drawn.node.Storage.LogRetentionBytes, drawn.node.Storage.MaxRetainedEntries = 4<<10, 4<<10, 4
			}, func(s *scenario) {
				owner, w := s.startWriter("zone"), s.startArchiver()
				w.requestTimeout = 10 * time.Second
				w.closeCoordinator()
				fillSegments := func(writeCount int) {
					for index := range writeCount {
						s.saveThroughClient(owner, history.Put, fmt.Sprint("filler/", index%2))
					}
				}
				var expected *history.Write
				for expected == nil || s.getState(s.a).Saved.Anchor.Length == 0 {
					fillSegments(40)
					expected = s.saveThroughClient(owner, history.Put, s.key)
					s.requireThat("the saved record", func() bool { return s.getState(s.a).Saved.Version == expected.Version })
				}
				anchor := s.getState(s.a).Saved.Anchor
				for _, m := range []*machine{s.a, s.b} {
					if isResync {
						s.stopNode(m, closeNode)
						s.startNode(m)
						s.waitUntilHealthy()
					}
				}

				isReading := false
				s.HoldMessages(func(_, _ string, message wire.Message) bool {
					_, isRead := message.(*wire.ReadSnapshot)
					isReading = isReading || isRead
					return isRead
				})
				awaitResult := s.startRound(w)
				s.requireThat("the first read", func() bool { return isReading })
				for s.getState(s.a).Saved.Anchor == anchor || s.getState(s.a).Saved.Anchor.Length == 0 {
					s.saveThroughClient(owner, history.Put, s.key)
				}
				fillSegments(200)
				s.HoldMessages(nil)
				require.NoError(s.t, awaitResult())
				archived := w.records[s.key]
				value, err := record.DecompressValue(archived.Header, archived.Value)
				require.NoError(s.t, err)
				require.Equal(s.t, anchor, archived.Anchor)
				require.Equal(s.t, expected.Content.Value, string(value))
				require.Equal(s.t, isResync, s.counts[ArchiveResyncs] > 0)
			})
		})
	}
}

func TestEndOfARetentionIsArchivedOnlyInPlaceOfItsDelete(t *testing.T) {
	const retention = 300 * millisecond
	for name, isDeleteArchived := range map[string]bool{"after a cut with the delete": true, "before any such cut": false} {
		t.Run(name, func(t *testing.T) {
			runAdjusted(t, func(drawn *settings) { drawn.shortenRetention(retention) }, func(s *scenario) {
				formerOwner, nextOwner := s.startWriter("seller"), s.startWriter("buyer")
				s.saveThroughClient(formerOwner, history.Put, s.key)
				s.saveThroughClient(nextOwner, history.Force, s.key)
				w := s.startArchiver()
				deleted := s.saveThroughClient(nextOwner, history.Delete, s.key)
				if isDeleteArchived {
					s.requireThat("the tombstone at every voter", func() bool {
						return s.getState(s.a).Saved.Deleted && s.getState(s.b).Saved.Deleted && s.getState(s.c).Saved.Deleted
					})
					s.publishCut(w)
					require.Equal(s.t, deleted.Version, w.records[s.key].Version)
				}
				s.awaitPurge(s.a, s.b, s.c)
				s.publishCut(w)
				require.False(s.t, w.records[s.key].IsLive())
				require.Equal(s.t, isDeleteArchived, w.records[s.key].Version == deleted.Version, "a second delete replaces the archived version")
			})
		})
	}
}
