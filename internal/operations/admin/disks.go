package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// copyRequestTimeout bounds the attempts of one request for a page of a disk.
const copyRequestTimeout = 30 * time.Second

// Disk is the data directory of a running node.
type Disk struct {
	Address string
	wire.InspectDiskReply
	client *Client
}

// DiskSurvey is what the running nodes of a cluster report, with no controller.
type DiskSurvey struct {
	// Ring is the newest that any of them has.
	Ring *ring.Ring
	// Disks has the nodes that answered, by address. It omits the nodes of other clusters.
	Disks map[string]*Disk
	// Errors has the reason for each other address.
	Errors map[string]error
}

// FindDisk returns the disk with diskID, or nil if it has not answered.
func (s *DiskSurvey) FindDisk(diskID uint64) *Disk {
	for _, disk := range s.Disks {
		if disk.DiskID == diskID {
			return disk
		}
	}
	return nil
}

// HasStoppedMember reports whether a recovery has stopped a node whose disk the ring admits, and has not finished.
func (s *DiskSurvey) HasStoppedMember() bool {
	return slices.ContainsFunc(s.Ring.Nodes, func(member ring.Node) bool {
		disk := s.FindDisk(member.DiskID)
		return disk != nil && disk.IsStopped
	})
}

// InspectDisk returns the disk of the node at address, with its ring if that is newer than ringVersion.
func (c *Client) InspectDisk(ctx context.Context, address string, ringVersion uint64) (*Disk, error) {
	reply, err := callWithTimeout[*wire.InspectDiskReply](ctx, c, address, &wire.InspectDisk{RingVersion: ringVersion})
	if err != nil {
		return nil, err
	}
	return &Disk{Address: address, InspectDiskReply: *reply, client: c}, nil
}

// SurveyDisks asks the client's addresses, and every member of the newest ring that the answers lead to.
func (c *Client) SurveyDisks(ctx context.Context) (*DiskSurvey, error) {
	first, err := c.GetRing(ctx)
	if err != nil {
		return nil, err
	}
	survey := &DiskSurvey{Ring: first, Disks: map[string]*Disk{}, Errors: map[string]error{}}
	for {
		addresses := slices.Clone(c.addresses)
		for _, member := range survey.Ring.Nodes {
			addresses = append(addresses, member.Address)
		}
		addresses = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(addresses))), func(address string) bool {
			return survey.Disks[address] != nil || survey.Errors[address] != nil
		})
		if len(addresses) == 0 {
			return survey, ctx.Err()
		}
		type answer struct {
			disk *Disk
			err  error
		}
		answers, _ := callEach(ctx, addresses, func(ctx context.Context, address string) (answer, error) {
			disk, err := c.InspectDisk(ctx, address, survey.Ring.Version)
			return answer{disk, err}, nil
		})
		for index, answered := range answers {
			if answered.err != nil {
				survey.Errors[addresses[index]] = answered.err
				continue
			}
			survey.Disks[addresses[index]] = answered.disk
			if other := answered.disk.Ring; other != nil && other.Version > survey.Ring.Version {
				survey.Ring = other
			}
		}
	}
}

// ListPage returns one page of the disk's headers, from start through lastSlot.
func (d *Disk) ListPage(ctx context.Context, start wire.ScanPosition, lastSlot ring.Slot) (*wire.ListCopyReply, error) {
	request := &wire.ListCopy{DiskID: d.DiskID, Start: start, LastSlot: lastSlot}
	return callDisk(ctx, d, request, func(reply *wire.ListCopyReply) wire.Status { return reply.Status })
}

// ReadRecords returns one result for each of keys.
func (d *Disk) ReadRecords(ctx context.Context, keys []wire.KeyVersion) (records []wire.CopiedRecord, err error) {
	for len(records) < len(keys) {
		request := &wire.ReadCopy{DiskID: d.DiskID, Records: keys[len(records):]}
		reply, err := callDisk(ctx, d, request, func(reply *wire.ReadCopyReply) wire.Status { return reply.Status })
		if err != nil {
			return nil, err
		}
		if len(reply.Records) == 0 || len(reply.Records) > len(request.Records) {
			return nil, fmt.Errorf("node %s returned %d records for %d keys", d.Address, len(reply.Records), len(request.Records))
		}
		records = append(records, reply.Records...)
	}
	return records, nil
}

// callDisk repeats request until disk answers it with StatusOK, for at most copyRequestTimeout.
func callDisk[Reply wire.Message](ctx context.Context, disk *Disk, request wire.Message, getStatus func(Reply) wire.Status) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, copyRequestTimeout)
	defer cancel()
	err = retryUntilDone(ctx, func() (err error) {
		if reply, err = callWithTimeout[Reply](ctx, disk.client, disk.Address, request); err != nil {
			return err
		}
		if err = checkStatus(disk.Address, getStatus(reply)); errors.Is(err, errOtherEpoch) {
			return fmt.Errorf("node %s %w the request: it now runs on another data directory, or has found its own outdated", disk.Address, ErrRefused)
		}
		return err
	})
	return reply, err
}
