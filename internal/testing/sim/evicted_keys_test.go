package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// checkEvictedExpiries lets the evicted keys of one slot expire beside two displaced ones, and runs awaitPurges before their writer puts them again.
func checkEvictedExpiries(t *testing.T, isReopened bool, awaitPurges func(s *scenario)) {
	const keyCount, displacedCount = 20, 2
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		runOperation := func(w *writer.Writer, index int, operation *writer.Operation) (err error) {
			isDone := false
			operation.Key = fmt.Sprint("{listing}/", index)
			operation.Handler = writer.HandlerFunc(func(result writer.Result) { isDone, err = true, result.Err })
			w.Submit(operation)
			s.requireThat("a result", func() bool { return isDone })
			return err
		}
		openWriter := func(address, name string, options writer.Options) (opened *writer.Writer) {
			process := s.StartProcess(address)
			core := clientcore.New(clientcore.Config{Session: session.Config{Loop: process, Network: process, Addresses: s.listAddresses()}, Router: s.settings.router, Writer: s.settings.writer})
			s.requireThat("the ring", func() bool { return core.Session.GetRing() != nil })
			core.Dispatcher.OpenWriter(name, options, func(result *writer.Writer, err error) {
				require.NoError(s.t, err)
				opened = result
			})
			s.requireThat("an open writer", func() bool { return opened != nil })
			return opened
		}
		options := writer.Options{MaxCachedKeys: 1}
		formerOwner, nextOwner := openWriter("seller", "seller", options), openWriter("buyer", "buyer", writer.Options{})
		for index := range keyCount {
			require.NoError(s.t, runOperation(formerOwner, index, &writer.Operation{Timer: writer.Timer{TTL: 2 * time.Second}}))
		}
		for index := range displacedCount {
			require.NoError(s.t, runOperation(nextOwner, index, &writer.Operation{Kind: writer.KindAcquire, Mode: record.AcquireForce}))
		}
		require.NoError(s.t, runOperation(nextOwner, 0, &writer.Operation{Kind: writer.KindDelete}))
		if isReopened {
			formerOwner.Close()
			formerOwner = openWriter("restarted", "seller", options)
		}
		awaitPurges(s)
		for index := range keyCount {
			if err := runOperation(formerOwner, index, &writer.Operation{}); index < displacedCount {
				require.ErrorIs(s.t, err, writer.ErrNotOwner)
			} else {
				require.NoError(s.t, err)
			}
		}
	})
}

func restartAfterPurges(s *scenario) {
	s.advanceTime(5 * time.Second)
	s.restartAllNodes()
}

func TestWriterIsRefusedOnlyItsLostEvictedKeys(t *testing.T) {
	checkEvictedExpiries(t, false, restartAfterPurges)
}

func TestSuccessorIsRefusedOnlyTheLostKeysOfItsName(t *testing.T) {
	checkEvictedExpiries(t, true, restartAfterPurges)
}

func TestWriterThatMissedTheTombstonesIsRefusedOnlyItsLostEvictedKeys(t *testing.T) {
	checkEvictedExpiries(t, false, func(s *scenario) {
		s.Partition([]string{"seller"}, s.listAddresses())
		s.advanceTime(5 * time.Second)
		s.Heal()
		restartAfterPurges(s)
	})
}
