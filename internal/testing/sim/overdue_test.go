package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// submitAfterDeadline starts a write once the key's deadline has passed at every voter. It returns nil if the nodes have deleted the key by then.
func (s *scenario) submitAfterDeadline(owner *client, kind history.Kind, condition history.Condition, result *writer.Result) *history.Write {
	for _, m := range s.listVoters(s.key) {
		for saved := s.getState(m).Saved; !saved.IsLive() || m.node.GetStore().GetRemainingTTL(s.key, saved.Expiry) > 1; saved = s.getState(m).Saved {
			if saved.IsExpiry() {
				return nil
			}
			s.advanceTime(millisecond / 4)
		}
	}
	return s.submitWithCondition(owner, kind, condition, result)
}

// submitWithCondition starts a write of the key, which stores its outcome in result. A resumption is internal, as in an agent's update.
func (s *scenario) submitWithCondition(owner *client, kind history.Kind, condition history.Condition, result *writer.Result) *history.Write {
	write := s.recordWrite(owner.address, owner.writer.GetIdentity(), kind, s.key)
	write.Condition = condition
	operation := new(newOperation(write))
	operation.IsInternal = kind == history.Resume
	operation.Handler = writer.HandlerFunc(func(got writer.Result) {
		*result = got
		owner.finishWrite(write, got)
	})
	owner.openCount++
	require.NoError(s.t, owner.writer.Reserve(operation))
	owner.writer.Submit(operation)
	return write
}

func TestDeletesAndUpdatesFindNoOverdueValue(t *testing.T) {
	for _, test := range []struct {
		kind      history.Kind
		condition history.Condition
		err       error
	}{{history.Delete, "", nil}, {history.Delete, history.IfExists, writer.ErrNotFound}, {history.Put, history.IfExists, writer.ErrNotFound}} {
		for _, isCached := range []bool{true, false} {
			t.Run(fmt.Sprint(test.kind, " ", test.condition, " cached=", isCached), func(t *testing.T) {
				runDirected(t, 3, func(s *scenario) {
					var (
						result writer.Result
						write  *history.Write
					)
					for attempt := 0; write == nil; attempt++ {
						require.Less(s.t, attempt, 10, "attempts in which the nodes deleted the key first")
						owner := s.startWriter("first")
						if s.putExpiring(owner, 2*time.Second); !isCached {
							owner = s.startWriter("first")
						}
						s.advanceTime(200 * millisecond)
						write = s.submitAfterDeadline(owner, test.kind, test.condition, &result)
					}
					s.awaitOutcome(write)
					require.ErrorIs(s.t, result.Err, test.err)
					require.False(s.t, result.WasLive)
					require.Less(s.t, write.End-write.Start, 2*time.Second)
				})
			})
		}
	}
}
