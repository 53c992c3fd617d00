package recovery

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// saveIntactCopies writes a new backup to the directory of plan, with each of keys that the node at address cannot read and another node can.
//
// A voter repairs a value only from its learners, and the comparison saves no record that a copy shares with the source.
// So a node that has handed the range off may have the only intact value. It keeps that until the range has three voters.
func (o *Operator) saveIntactCopies(ctx context.Context, plan *Plan, address string, keys []string) error {
	survey, err := o.Admin.SurveyDisks(ctx)
	if err != nil {
		return err
	}
	if survey.Disks[address] == nil {
		return fmt.Errorf("node %s did not answer: %w", address, survey.Errors[address])
	}
	copies := []Copy{{DiskReader: survey.Disks[address]}}
	for _, survivor := range listSurvivors(survey, nil) {
		copies = append(copies, Copy{DiskReader: survivor.DiskReader})
	}
	path := filepath.Join(plan.Directory, fmt.Sprintf("unreadable-%016x.backup", rand.Uint64()))
	file, err := backup.NewFileWriter(path, backup.Header{ClusterID: survey.Ring.ClusterID, Incarnation: survey.Ring.Incarnation})
	if err != nil {
		return err
	}
	defer file.Discard()
	hasRecord := false
	batcher := recordBatcher{onRecord: func(copied wire.CopiedRecord) error {
		if copied.IsUnreadable || copied.IsReplaced {
			return nil
		}
		hasRecord = true
		return file.AddRecord(copied.Record)
	}}
	compareKeys := func(a, b string) int { return wire.GetScanPosition(a).Compare(wire.GetScanPosition(b)) }
	for _, key := range slices.SortedFunc(slices.Values(keys), compareKeys) {
		err := visitSlots(ctx, ring.Span{First: ring.HashKey(key), Last: ring.HashKey(key)}, copies[:1], func(slot *slotStates) error {
			if states := slot.states[key]; states != nil && isDurableValue(selectRecord(states[0])) {
				return batcher.addRecord(ctx, difference{holder: &copies[0], copies: copies, key: key, header: selectRecord(states[0])})
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err = batcher.flush(ctx); err == nil && hasRecord {
		_, err = file.Publish()
	}
	return err
}
