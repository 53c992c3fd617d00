// Package follower applies the cuts of an archive to a standby, and promotes it.
//
// The follower is the writer record.StandbyWriterName, so a later one fences it. It saves its progress in the controller
// before each page and after each cut. Its successor starts from that, and so rewrites every key of which a write may be pending.
// journal/decisions/standby.md has the safety argument.
//
// It is a deterministic state machine. Call every method on the loop.
package follower

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	defaultLease = 2 * time.Second
	// pollsPerLease is how often a spare asks whether the follower has ended, and how often the follower reports the lag.
	pollsPerLease = 8
	// maxNamesPerUpdate keeps an update within the size of a command. maxSavedNames bounds Follower.savedNames.
	maxNamesPerUpdate, maxSavedNames = 512, 1 << 18
)

// errOtherPromoter keeps two promotions from fencing each other before either has saved a page.
var errOtherPromoter = errors.New("another ringkv promote is running")

// Config configures a Follower.
type Config struct {
	Loop eventloop.Loop
	// Core must have a ring.
	Core client.Core
	// ArchiveURL and AcceptedIncarnation, unless zero, replace the same fields of the stored progress.
	ArchiveURL          string
	AcceptedIncarnation uint64
	// OpenStream returns the pages after progress.Cursor. Its first cut must not precede progress.StartedSequence, or a key could go back.
	OpenStream func(progress wire.StandbyProgress) Stream
	// Promotes fences a running follower instead of waiting for its end, and promotes the standby at the end of the stream.
	// It fails with a transient error if that follower promotes too.
	Promotes bool
	// CheckPromotion, if set, is called once the last cut is saved. It calls done on the loop, with an error to prevent the promotion.
	CheckPromotion func(done func(error))
	// Lease (2 s) is the time after which a spare replaces a follower that has died or is paused.
	Lease time.Duration
	// OnProgress, if set, gets the progress at the start and after each cut.
	OnProgress func(wire.StandbyProgress)
}

// Follower is one epoch of record.StandbyWriterName, with the wait for it.
type Follower struct {
	config Config
	// done is nil once it has been called.
	done       func(error)
	cancelOpen func(cause error)
	writer     *writer.Writer
	stream     Stream
	lag        *lagReporter

	progress    wire.StandbyProgress
	updateCount uint64
	// savedNames says for each name that this follower has saved whether it is retired. savedAdoptions is nil before the first cut.
	savedNames     map[string]bool
	savedAdoptions *record.Adoptions
}

// Start calls done once, never before it returns: with nil if the standby is promoted, and otherwise with the first failure.
// A new Follower continues after any failure.
func Start(config Config, done func(error)) *Follower {
	config.Lease = cmp.Or(config.Lease, defaultLease)
	f := &Follower{config: config, done: done, savedNames: map[string]bool{}}
	f.awaitTurn()
	return f
}

// Stop ends f with cause, unless it has ended.
func (f *Follower) Stop(cause error) {
	done := f.done
	if f.done = nil; done == nil {
		return
	}
	f.config.Core.Control.CancelCommands(f, cause)
	if f.cancelOpen != nil {
		f.cancelOpen(cause)
	}
	if f.writer != nil {
		f.writer.Close()
		f.lag.stop()
	}
	if f.stream != nil {
		f.stream.Close()
	}
	done(cause)
}

// canContinue ends f if err is not nil.
func (f *Follower) canContinue(err error) bool {
	if err != nil {
		f.Stop(err)
	}
	return f.done != nil
}

func (f *Follower) runCommand(command wire.Command, onSuccess func(*wire.CommandReply)) {
	if f.done == nil {
		return
	}
	if f.writer != nil {
		command.Writer = f.writer.GetIdentity()
	}
	f.config.Core.Control.RunCommandFor(f, command, func(reply *wire.CommandReply, err error) {
		if f.canContinue(err) {
			onSuccess(reply)
		}
	})
}

// awaitTurn opens the writer once no other follower has it. Of two spares, the check of the epoch admits one.
func (f *Follower) awaitTurn() {
	f.runCommand(wire.Command{Action: wire.ActionGetStandby}, func(reply *wire.CommandReply) {
		options := writer.Options{Lease: f.config.Lease, IsTool: true, CheckedEpoch: &reply.Epoch}
		switch {
		case reply.Standby.IsPromoted:
			f.Stop(nil)
			return
		case f.config.Promotes && reply.Standby.HasPromoter:
			f.Stop(errOtherPromoter)
			return
		case f.config.Promotes:
			options.CheckedEpoch = nil
		case reply.Standby.HasFollower:
			f.config.Loop.After(f.config.Lease/pollsPerLease, f.awaitTurn)
			return
		}
		f.cancelOpen = f.config.Core.Dispatcher.OpenWriter(record.StandbyWriterName, options, func(opened *writer.Writer, err error) {
			if _, isPreempted := errors.AsType[writer.PreemptedError](err); isPreempted {
				f.awaitTurn()
				return
			}
			if opened != nil && f.done == nil {
				opened.Close()
			} else if f.canContinue(err) {
				f.writer, f.lag = opened, startLagReporter(f.config)
				f.announcePromotion(f.openStream)
			}
		})
	})
}

func (f *Follower) announcePromotion(onSuccess func()) {
	if !f.config.Promotes {
		onSuccess()
		return
	}
	f.runCommand(wire.Command{Action: wire.ActionSaveStandby, StandbyUpdate: &wire.StandbyUpdate{AnnouncesPromotion: true}}, func(*wire.CommandReply) { onSuccess() })
}

// openStream reads the progress again, which no predecessor can change any more.
func (f *Follower) openStream() {
	f.runCommand(wire.Command{Action: wire.ActionGetStandby}, func(reply *wire.CommandReply) {
		f.progress = reply.Standby.Progress
		f.progress.ArchiveURL = cmp.Or(f.config.ArchiveURL, f.progress.ArchiveURL)
		f.progress.AcceptedIncarnation = cmp.Or(f.config.AcceptedIncarnation, f.progress.AcceptedIncarnation)
		f.reportProgress()
		f.stream = f.config.OpenStream(f.progress)
		f.stream.ReadPage(f.handlePage)
		f.watchWriter()
	})
}

// watchWriter ends a follower that is fenced while its archive has no new cut.
func (f *Follower) watchWriter() {
	if !f.config.Promotes && f.canContinue(f.writer.Err()) {
		f.config.Loop.After(f.config.Lease/pollsPerLease, f.watchWriter)
	}
}

func (f *Follower) reportProgress() {
	if f.config.OnProgress != nil {
		f.config.OnProgress(f.progress)
	}
}

func (f *Follower) handlePage(page *Page, err error) {
	if errors.Is(err, ErrEndOfStream) && f.config.Promotes {
		if f.config.CheckPromotion == nil {
			f.promote(nil)
		} else {
			f.config.CheckPromotion(f.promote)
		}
		return
	}
	if !f.canContinue(err) {
		return
	}
	f.lag.addObservations(page.Observations)
	f.progress.Cursor, f.progress.StartedSequence = page.StartCursor, max(f.progress.StartedSequence, page.Cut.Sequence)
	f.progress.SourceEpoch, f.progress.SourceFirstGeneration = max(f.progress.SourceEpoch, page.Cut.LastWriterEpoch), page.Cut.FirstGeneration
	ownerNames, retiredNames := f.listUnsavedNames(page)
	if len(page.Entries)+len(ownerNames)+len(retiredNames) == 0 {
		f.finishPage(page)
		return
	}
	f.saveNames(ownerNames, retiredNames, func() {
		f.writeEntries(page.Entries, func(err error) {
			if f.canContinue(err) {
				f.finishPage(page)
			}
		})
	})
}

// promote ends f, with checkError unless that is nil.
func (f *Follower) promote(checkError error) {
	if f.canContinue(checkError) {
		f.runCommand(wire.Command{Action: wire.ActionPromote}, func(*wire.CommandReply) { f.Stop(nil) })
	}
}

// finishPage follows the save of the entries of page.
func (f *Follower) finishPage(page *Page) {
	if page.EndCursor == "" {
		f.stream.ReadPage(f.handlePage)
		return
	}
	var update wire.StandbyUpdate
	if f.savedAdoptions == nil || !slices.Equal(*f.savedAdoptions, page.Cut.Adoptions) {
		// JSON would turn a nil list into no update.
		update.Adoptions = new(append(record.Adoptions{}, page.Cut.Adoptions...))
		f.savedAdoptions = update.Adoptions
	}
	f.progress.Cursor, f.progress.AppliedSequence = page.EndCursor, page.Cut.Sequence
	f.lag.handleAppliedCut(page.Cut.Sequence)
	f.saveProgress(update, func() {
		f.reportProgress()
		f.stream.ReadPage(f.handlePage)
	})
}

// listUnsavedNames returns the writer names of page that the controller may lack, and counts them as saved.
func (f *Follower) listUnsavedNames(page *Page) (ownerNames, retiredNames []string) {
	if len(f.savedNames) > maxSavedNames {
		clear(f.savedNames)
	}
	addOwner := func(name string) {
		if _, isSaved := f.savedNames[name]; !isSaved && name != "" {
			f.savedNames[name], ownerNames = false, append(ownerNames, name)
		}
	}
	for _, name := range page.Cut.RetiredNames {
		if !f.savedNames[name] {
			f.savedNames[name], retiredNames = true, append(retiredNames, name)
		}
	}
	for _, adoption := range page.Cut.Adoptions {
		addOwner(adoption.Owner)
	}
	for index := range page.Entries {
		addOwner(page.Entries[index].Owner.Name)
	}
	return ownerNames, retiredNames
}

// saveNames saves the progress at least once.
func (f *Follower) saveNames(ownerNames, retiredNames []string, onSuccess func()) {
	ownerCount := min(len(ownerNames), maxNamesPerUpdate)
	retiredCount := min(len(retiredNames), maxNamesPerUpdate-ownerCount)
	f.saveProgress(wire.StandbyUpdate{OwnerNames: ownerNames[:ownerCount], RetiredNames: retiredNames[:retiredCount]}, func() {
		if ownerCount == len(ownerNames) && retiredCount == len(retiredNames) {
			onSuccess()
		} else {
			f.saveNames(ownerNames[ownerCount:], retiredNames[retiredCount:], onSuccess)
		}
	})
}

func (f *Follower) saveProgress(update wire.StandbyUpdate, onSuccess func()) {
	f.updateCount++
	update.Number, update.Progress = f.updateCount, f.progress
	f.runCommand(wire.Command{Action: wire.ActionSaveStandby, StandbyUpdate: &update}, func(*wire.CommandReply) { onSuccess() })
}

// IsTransient reports whether err, a result of Start, comes from the standby and may not recur.
func IsTransient(err error) bool {
	_, isWriteError := errors.AsType[writeError](err)
	return isWriteError || errors.Is(err, control.ErrFenced) || errors.Is(err, errOtherPromoter)
}

// writeError is the failure of a write of key, or of the commit that starts with it.
type writeError struct {
	key   string
	cause error
}

func (e writeError) Error() string { return fmt.Sprintf("write key %.64q: %v", e.key, e.cause) }
