package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// ErrClusterChanged reports that the cluster ID or the incarnation changed during an operation.
var ErrClusterChanged = errors.New("the cluster was replaced or recovered")

// RecordScanner reads the saved records of the whole cluster, by slot and then
// by key. A page includes every write saved before it was requested. It is not
// safe for concurrent use.
type RecordScanner struct {
	client *Client
	ring   *ring.Ring
	// voterIndex selects the voter to read from, and advances when one fails.
	voterIndex int
}

// NewRecordScanner returns a scanner of the cluster and incarnation of currentRing.
func (c *Client) NewRecordScanner(currentRing *ring.Ring) *RecordScanner {
	return &RecordScanner{client: c, ring: currentRing}
}

// ReadPage returns records from start on, with their stored values, and the start
// of the next page. It tries each voter in turn until ctx ends.
func (s *RecordScanner) ReadPage(ctx context.Context, start wire.ScanPosition) ([]record.Record, wire.ScanPosition, error) {
	var reply *wire.InspectRecordsReply
	err := retryUntilDone(ctx, func() (err error) {
		if reply, err = s.readFromVoter(ctx, start); err == nil {
			return nil
		}
		s.voterIndex++
		if latest, ringErr := s.client.GetRing(ctx); ringErr == nil {
			if latest.ClusterID != s.ring.ClusterID || latest.Incarnation != s.ring.Incarnation {
				return ErrClusterChanged
			}
			s.ring = latest
		}
		return err
	})
	if err != nil {
		return nil, start, fmt.Errorf("read slot %d: %w", start.Slot, err)
	}
	return reply.Records, reply.Next, nil
}

func (s *RecordScanner) readFromVoter(ctx context.Context, start wire.ScanPosition) (*wire.InspectRecordsReply, error) {
	current := s.ring.FindRange(ring.Slot(start.Slot))
	voters := getAddresses(s.ring, current.Voters)
	if len(voters) == 0 {
		return nil, errors.New("its range has no voter")
	}
	request := &wire.InspectRecords{RangeEpoch: current.Epoch, Start: start, LastSlot: current.Last, NeedsValues: true}
	return s.client.inspectRecords(ctx, voters[s.voterIndex%len(voters)], request)
}

func (c *Client) inspectRecords(ctx context.Context, address string, request *wire.InspectRecords) (*wire.InspectRecordsReply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reply, err := callNode[*wire.InspectRecordsReply](ctx, c, address, request)
	if err != nil {
		return nil, err
	}
	return reply, checkStatus(address, reply.Status)
}
