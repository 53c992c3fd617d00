package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestLoadAheadPassesOnlyLoadsThatWaitForGroups(t *testing.T) {
	for name, block := range map[string]func(*stream, *load){
		"barrier":     func(_ *stream, first *load) { first.isAwaitingBarrier = true },
		"large value": func(_ *stream, first *load) { first.largeValueCount = 1 },
		"disk read":   func(s *stream, first *load) { s.diskReads = []*purpose{{load: first}} },
	} {
		first, second := &load{StreamRequest: &wire.StreamRequest{}, isStarted: true, deferredCount: 1}, &load{StreamRequest: &wire.StreamRequest{}}
		s := &stream{loads: []*load{first, second}}
		require.Same(t, second, s.findLoadAhead())
		block(s, first)
		require.Nil(t, s.findLoadAhead(), "the first load waits for a %s", name)
	}
}
