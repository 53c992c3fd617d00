package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// planName is the last file of a recovery's directory to be written. No request names a recovery without one.
const planName = "plan.json"

// Plan is one attempt to start a new incarnation.
type Plan struct {
	// ID is random, and names the attempt in the ring.
	ID            uint64      `json:"id,string"`
	LostAddresses []string    `json:"lost"`
	Ranges        []RangePlan `json:"ranges"`
	// UnfinishedID is the ID of an earlier recovery whose withheld keys had not been deleted, or zero.
	UnfinishedID uint64 `json:"unfinished_id,string,omitempty"`
	// Directory has the files of the attempt. It is empty in a dry run.
	Directory string `json:"-"`
}

func getPlanDirectory(saveDirectory string, id uint64) string {
	return filepath.Join(saveDirectory, fmt.Sprintf("recovery-%016x", id))
}

// loadPlan returns the plan with id, or an error that matches fs.ErrNotExist.
func loadPlan(saveDirectory string, id uint64) (*Plan, error) {
	plan := &Plan{Directory: getPlanDirectory(saveDirectory, id)}
	path := filepath.Join(plan.Directory, planName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(encoded, plan); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return plan, nil
}

// save compares the copies, and makes the differences and p durable in a new subdirectory of saveDirectory. A failure removes that.
func (p *Plan) save(ctx context.Context, saveDirectory string, header backup.Header) error {
	p.Directory = getPlanDirectory(saveDirectory, p.ID)
	if err := (vfs.OS{}).MakeDirectory(p.Directory); err != nil {
		return err
	}
	err := SaveDifferences(ctx, p.Ranges, p.Directory, header)
	var encoded []byte
	if err == nil {
		encoded, err = json.MarshalIndent(p, "", "  ")
	}
	if err == nil {
		err = vfs.ReplaceFile(filepath.Join(p.Directory, planName), encoded)
	}
	if err == nil {
		err = vfs.SyncDirectory(p.Directory)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(p.Directory))
	}
	return nil
}

func (p *Plan) hasWithheldKeys() bool {
	return slices.ContainsFunc(p.Ranges, func(planned RangePlan) bool { return planned.CountWithheldKeys() > 0 })
}

// ListEffectivePlans returns the unfinished recoveries before p, oldest first, and then p. The deletes of each are due, so the operator needs the backups of each.
func (p *Plan) ListEffectivePlans() ([]*Plan, error) {
	plans := []*Plan{p}
	for plans[0].UnfinishedID != 0 {
		earlier, err := loadPlan(filepath.Dir(p.Directory), plans[0].UnfinishedID)
		if err != nil {
			return nil, err
		}
		plans = slices.Insert(plans, 0, earlier)
	}
	return plans, nil
}

// ListBackups returns the paths of the backups of p.
func (p *Plan) ListBackups() ([]string, error) {
	names, err := fs.Glob(os.DirFS(p.Directory), "*.backup")
	for index, name := range names {
		names[index] = filepath.Join(p.Directory, name)
	}
	return names, err
}

// ListSources returns the value of [wire.RecoveryRequest.Sources].
func ListSources(plans []RangePlan) (sources []wire.RangeSource) {
	for _, planned := range plans {
		source := wire.RangeSource{Epoch: planned.Epoch}
		if len(planned.Copies) > 0 {
			source.Node, source.DiskID = planned.Copies[0].Node, planned.Copies[0].DiskID
		}
		sources = append(sources, source)
	}
	return sources
}
