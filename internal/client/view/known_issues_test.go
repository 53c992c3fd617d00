package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestWritesKeepAViewWithinMaxBytes(t *testing.T) {
	const maxBytes = 50_000
	c := startDefaultClient(t, feed.Config{})
	v := c.reader.NewView(Options{MaxBytes: maxBytes})
	require.NoError(t, c.watchPrefix(v, "k/"))
	c.putKeys("k/", 1000, make([]byte, 1000))
	c.World.RunFor(time.Second)
	knownissue.Expect(t, "past its limit", func(t require.TestingT) {
		require.LessOrEqual(t, v.GetBytes(), int64(2*maxBytes), "the view is past its limit")
	})
}

func TestFirstLoadOfATaggedKeyPrecedesComparison(t *testing.T) {
	isEarly := loadAcrossComparison(t, 20_000, false, "new/{0}")
	knownissue.Expect(t, "waited for the comparison", func(t require.TestingT) {
		require.True(t, isEarly, "one key waited for the comparison of 20,000")
	})
}
