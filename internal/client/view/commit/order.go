package commit

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// MayFollow reports whether saved may be, or come after, a write of its key in a commit that is later than
// the version held. A purge erases the flag of a transactional key, and the key's next record then has a new generation.
// For example, a commit deletes "{a}1" at version 3.2 and writes "{a}2". A reader that holds 3.1 and gets the plain record 4.1 must also get that "{a}2".
func MayFollow(saved *record.Record, held record.Version) bool {
	return saved.Transactional || saved.Version.Generation != held.Generation && ring.HasTag(saved.Key)
}
