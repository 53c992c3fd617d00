package standby

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestErrorAdvisesAPromotionOnlyAtAWholeCut(t *testing.T) {
	for _, cause := range []error{&archive.RecoveredError{Incarnation: 9}, archive.ErrCursorExpired} {
		require.ErrorContains(t, explainError(cause, wire.StandbyProgress{AppliedSequence: 2, StartedSequence: 2}), "promote")
		require.NotContains(t, explainError(cause, wire.StandbyProgress{AppliedSequence: 2, StartedSequence: 3}).Error(), "promote")
	}
}
