package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// startEphemeralOwner returns a writer that has saved the key as ephemeral.
func (s *scenario) startEphemeralOwner(name string) *client {
	owner := s.startLeasedWriter(name)
	require.Equal(s.t, history.Saved, s.awaitOutcome(owner.submitTimedPut(s.key, writer.Timer{IsEphemeral: true})))
	return owner
}

// startHeir returns a writer that inherits the keys of the ephemeral key's owner, before the nodes have deleted that key.
func (s *scenario) startHeir(isAdopter bool) (heir *client, adoptedKeys []string) {
	for attempt := range 10 {
		owner := s.startEphemeralOwner("zone")
		if !isAdopter {
			heir = s.startLeasedWriter("zone")
		} else {
			heir = s.startWriter(fmt.Sprint("adopter", attempt))
			adoption := heir.adoptWriter(owner.writer.GetIdentity(), func([]string) {})
			s.requireThat("the adoption", func() bool { return adoption.End != history.Never })
			require.True(s.t, adoption.IsWon)
			adoptedKeys = adoption.Keys
		}
		if s.countLiveCopies() == 3 {
			return heir, adoptedKeys
		}
		s.awaitExpiry()
	}
	require.FailNow(s.t, "the nodes deleted the key first in every attempt")
	return nil, nil
}

func TestHeirFindsNoEphemeralValueOfAFencedWriter(t *testing.T) {
	for _, test := range []struct {
		kind      history.Kind
		condition history.Condition
		err       error
	}{
		{history.Put, history.IfAbsent, nil}, {history.Put, history.IfExists, writer.ErrNotFound},
		{history.Delete, "", nil}, {history.Delete, history.IfExists, writer.ErrNotFound}, {history.Resume, "", &writer.NotOwnerError{}},
	} {
		for _, isAdopter := range []bool{false, true} {
			t.Run(fmt.Sprint(test.kind, " ", test.condition, " adopter=", isAdopter), func(t *testing.T) {
				runDirectedOnce(t, 3, func(s *scenario) {
					var result writer.Result
					heir, _ := s.startHeir(isAdopter)
					s.awaitOutcome(s.submitWithCondition(heir, test.kind, test.condition, &result))
					if test.kind == history.Resume {
						var refusal *writer.NotOwnerError
						require.ErrorAs(s.t, result.Err, &refusal)
						require.Equal(s.t, test.err, refusal)
					} else {
						require.ErrorIs(s.t, result.Err, test.err)
					}
					require.False(s.t, result.WasLive)
				})
			})
		}
	}
}

func TestAdoptionNeedsNoPermissionForAnEphemeralKey(t *testing.T) {
	runDirectedOnce(t, 3, func(s *scenario) {
		owner, adopter := s.startEphemeralOwner("running"), s.startWriter("checker")
		permissions := writer.Permissions{CheckKey: func(string) error { return session.ErrDenied }}
		checkAdoption := func() (err error) {
			isDone := false
			adopter.writer.CheckAdoption(owner.writer.GetIdentity(), permissions, callTimeout, func(got error) { err, isDone = got, true })
			s.requireThat("the check", func() bool { return isDone })
			return err
		}
		require.NoError(s.t, checkAdoption())
		s.saveThroughClient(owner, history.Put, s.key)
		require.ErrorIs(s.t, checkAdoption(), session.ErrDenied)
		s.saveThroughClient(owner, history.Delete, s.key)
		_, adoptedKeys := s.startHeir(true)
		require.Empty(s.t, adoptedKeys)
	})
}
