// Package adoption holds what a writer knows of adoptions.
//
// An adoption is a decision of the controller, which changes no record. Each writer applies it to the newest record that
// phase 1 returns. For example, zone-2 adopts epoch 7 of zone-1: a record of zone-1 up to that epoch is then zone-2's, and
// zone-1 is refused it in epoch 8. A writer knows every adoption that concerns its name: the earlier ones from
// its open, and a later one either is its own or fences it. journal/decisions/takeover.md has the reasons.
package adoption

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/client/writer/epoch"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// Table holds the adoptions from and to the name of one writer.
type Table struct {
	Resolver
	epoch *epoch.Epoch
	// undecidedAdoptions holds the commands whose outcome the writer has not learned, and isResolving is set while it repeats the first.
	undecidedAdoptions []wire.Command
	isResolving        bool
}

// NewTable returns the Table of opened, whose open has returned adoptions.
func NewTable(opened *epoch.Epoch, adoptions record.Adoptions) *Table {
	return &Table{Resolver: Resolver{opened.GetIdentity(), adoptions}, epoch: opened}
}

// Decide asks the controller for the keys of target, under the writerPatterns of wire.Command. done gets the writers whose
// keys that decision has given to the name, oldest first. Its error matches ErrOutcomeUnknown unless the call has no effect.
func (t *Table) Decide(target record.Writer, writerPatterns [][]string, done func(owners []record.Writer, err error)) (cancel func(cause error)) {
	command := wire.Command{Action: wire.ActionAdopt, Writer: t.identity, Name: target.Name, ExpectedEpoch: &target.Epoch, WriterPatterns: writerPatterns}
	return t.decideAdoption(command, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		done(listAdoptedOwners(t.adoptions, func(adoption record.Adoption) bool {
			return adoption.Owner == t.identity.Name && (adoption.DecisionEpoch == target.Epoch || adoption.LastEpoch == target.Epoch)
		}), nil)
	})
}

// decideAdoption runs command, and keeps it in undecidedAdoptions if it ends without the controller's decision.
func (t *Table) decideAdoption(command wire.Command, done func(error)) (cancel func(cause error)) {
	isSent := !t.epoch.IsStopped()
	return t.epoch.RunCommand(command, func(reply *wire.CommandReply, err error) {
		// A denial does not decide a command with other patterns.
		t.undecidedAdoptions = slices.DeleteFunc(t.undecidedAdoptions, func(other wire.Command) bool {
			return other.Name == command.Name && *other.ExpectedEpoch == *command.ExpectedEpoch &&
				(err == nil || slices.EqualFunc(other.WriterPatterns, command.WriterPatterns, slices.Equal))
		})
		switch {
		case err == nil:
			t.mergeAdoptions(reply.Adoptions)
		case reply == nil && isSent:
			t.undecidedAdoptions, err = append(t.undecidedAdoptions, command), outcome.MarkUnknown(err)
		case reply != nil && reply.MayBeApplied:
			err = outcome.MarkUnknown(err)
		}
		done(err)
	})
}

// ResolveAdoptions reports whether the writer knows every adoption to its name. Otherwise it repeats an undecided one, whose
// first request may still arrive at any time, so that only its completion is a final outcome.
func (t *Table) ResolveAdoptions() bool {
	if len(t.undecidedAdoptions) > 0 && !t.isResolving && !t.epoch.IsStopped() {
		t.isResolving = true
		t.decideAdoption(t.undecidedAdoptions[0], func(error) { t.isResolving = false })
	}
	return len(t.undecidedAdoptions) == 0
}

// mergeAdoptions applies the list of a reply, which may predate the list of a concurrent call.
func (t *Table) mergeAdoptions(received record.Adoptions) {
	isReceived := make(map[record.Adoption]bool, len(received))
	for _, adoption := range received {
		isReceived[adoption] = true
	}
	t.adoptions = append(slices.DeleteFunc(slices.Clone(t.adoptions), func(known record.Adoption) bool {
		return known.Owner != t.identity.Name || isReceived[known]
	}), received...)
}

// ListOwnAdoptedOwners is ListOwnersAdoptedBy for the writer's name.
func (t *Table) ListOwnAdoptedOwners() []record.Writer {
	invariant.Check(len(t.undecidedAdoptions) == 0, "writer %v lists its adopted names while an adoption is undecided", t.identity)
	return ListOwnersAdoptedBy(t.adoptions, t.identity.Name)
}

// ListOwnersAdoptedBy returns the name and last epoch of each writer of adoptions that name has adopted, oldest first.
func ListOwnersAdoptedBy(adoptions record.Adoptions, name string) []record.Writer {
	return listAdoptedOwners(adoptions, func(adoption record.Adoption) bool { return adoption.Owner == name })
}

// listAdoptedOwners returns the name and last epoch of each of adoptions that isIncluded accepts, oldest first.
func listAdoptedOwners(adoptions record.Adoptions, isIncluded func(record.Adoption) bool) (owners []record.Writer) {
	for _, adoption := range adoptions {
		if isIncluded(adoption) {
			owners = append(owners, record.Writer{Name: adoption.Name, Epoch: adoption.LastEpoch})
		}
	}
	return owners
}
