package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"time"
)

// LastCutKey is the key in which the coordinator records its last cut, without an owner. It is in neither an archive nor a backup.
const LastCutKey = ReservedPrefix + "last-cut"

// lastCut is the value of LastCutKey. It is written after the cut's manifest, so an intact bucket never lacks that cut.
type lastCut struct {
	ArchiveID uint64
	Sequence  uint64
	Time      time.Time
}

// EncodeLastCut returns the value of LastCutKey after the publication of published.
func (a *Archive) EncodeLastCut(published Cut) ([]byte, error) {
	return json.Marshal(lastCut{a.GetID(), published.Sequence, published.Time})
}

// CheckLastCut returns an ErrDamaged if the restore point of instant, which is zero for the newest, may be a cut that the bucket has lost.
// value is that of LastCutKey, read before the call. One that is empty, of another archive or of an application proves nothing.
func (a *Archive) CheckLastCut(ctx context.Context, value []byte, instant time.Time) error {
	var recorded lastCut
	if isValid := json.Unmarshal(value, &recorded) == nil; !isValid || recorded.ArchiveID != a.GetID() {
		return nil
	}
	current, err := a.readCatalog(ctx)
	if err != nil || current.newest >= recorded.Sequence {
		return err
	}
	newest, err := current.readCut(ctx, current.newest)
	if err != nil || !instant.IsZero() && !instant.After(newest.Time) {
		return err
	}
	return fmt.Errorf("%w: the cluster has published cut %d, of %s, but the newest at this URL is cut %d, of %s, so the bucket has lost objects or is an old copy",
		ErrDamaged, recorded.Sequence, formatTime(recorded.Time), newest.Sequence, formatTime(newest.Time))
}
