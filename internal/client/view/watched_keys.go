package view

import (
	"slices"
	"strings"
)

// ListWatchedKeys returns the keys with a value under prefix, which is watched and loaded, in order. Unlike ListKeys, it takes any
// number of steps, in proportion to the keys of the prefixes that cover prefix or are being unwatched.
func (v *View) ListWatchedKeys(prefix string) (keys []string) {
	watches := slices.Collect(v.listCoveringWatches(prefix))
	for _, closing := range v.prefixes.closing {
		if strings.HasPrefix(prefix, closing.prefix) {
			watches = append(watches, closing)
		}
	}
	for _, watch := range watches {
		for memberIndex, keyTag := range watch.members {
			if member := v.table.lookUpMember(keyTag, watch.id, memberIndex).entry; member.isFound() && strings.HasPrefix(member.getKey(), prefix) {
				keys = append(keys, member.getKey())
			}
		}
	}
	slices.Sort(keys)
	return keys
}
