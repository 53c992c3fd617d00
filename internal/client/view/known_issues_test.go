package view

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestFirstLoadOfATaggedKeyPrecedesComparison(t *testing.T) {
	isEarly := loadAcrossComparison(t, 20_000, false, "new/{0}")
	knownissue.Expect(t, "waited for the comparison", func(t require.TestingT) {
		require.True(t, isEarly, "one key waited for the comparison of 20,000")
	})
}
