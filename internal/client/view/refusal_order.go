package view

import (
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// IsExistenceBehind follows a write's refusal that tells its caller whether key, at version, has a value. With OrderPlainReads, later reads and
// loads of key ask for a barrier. It returns nil unless that view may still show an earlier state, and otherwise the test of its having reached version.
func (r *Reader) IsExistenceBehind(key string, version record.Version) (hasReached func() bool) {
	v := r.orderedView
	if v == nil || v.isClosed {
		return nil
	}
	r.routes.RecordOwnWrite(key)
	observed := observedReply{view: v, arrivalTime: v.loop.Now(), versions: []wire.KeyVersion{{Key: key, Version: version}}}
	if observed.hasReached() {
		return nil
	}
	return func() bool { return v.isClosed || observed.hasReached() }
}
