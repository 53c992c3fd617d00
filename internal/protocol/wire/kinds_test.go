package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachConstructorIsListedUnderItsKind(t *testing.T) {
	for kind, construct := range constructors {
		if construct != nil {
			require.Equal(t, Kind(kind), construct().Kind(), "%T", construct())
		}
	}
}
