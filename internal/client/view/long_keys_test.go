package view

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestAcceptedWatchesOfLongKeysFitInTheMemoryOfANode(t *testing.T) {
	const maxSubscriptions = 1000
	cost := loadLongKeys(t, maxSubscriptions)
	knownissue.Expect(t, "cost of the subscriptions", func(t require.TestingT) {
		require.LessOrEqual(t, cost, maxSubscriptions, "cost of the subscriptions")
	})
}
