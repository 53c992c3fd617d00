package view

import "github.com/helmsgate/ringkv/internal/protocol/record"

// IsExistenceBehind reports whether the view of OrderPlainReads may still show a state of key from before
// newest, with a value where that has none or the reverse. For example, it has a value whose tombstone is newest.
func (r *Reader) IsExistenceBehind(key string, newest *record.Header) bool {
	v := r.orderedView
	if v == nil || v.isClosed {
		return false
	}
	held := v.table.LookUp(key).Entry
	if held == nil && !newest.IsLive() || held != nil && held.IsVisible() && held.IsFound() == newest.IsLive() {
		return false
	}
	return (&observedReply{view: v}).isBehind(key, newest.Version)
}
