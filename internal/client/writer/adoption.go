package writer

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// An adoption is a decision of the controller, which changes no record. Each writer applies it to the newest
// record that phase 1 returns. A writer knows every adoption that concerns its name: the earlier ones from
// its open, and a later one either is its own or fences it. journal/decisions/takeover.md has the reasons.

// resolveOwner returns header with the owner that the writer's adoptions give it.
// No adoption keeps a name from the ephemeral values of its predecessor, which only await their expiry.
func (w *Writer) resolveOwner(header record.Header) record.Header {
	if header.IsEphemeral && header.Owner.Name == w.identity.Name {
		return header
	}
	if name := w.adoptions.ResolveOwner(header.Owner); name != header.Owner.Name {
		header.Owner = record.Writer{Name: name}
	}
	return header
}

// Adopt asks the controller for the keys of target, and fails with ErrFenced if they are another's. It then
// calls done with those that still name their old owner, as ListKeys does. Submit a KindResume for each.
// An error matches ErrOutcomeUnknown unless the call has no effect. done may be called before Adopt returns.
func (w *Writer) Adopt(target record.Writer, permissions Permissions, timeout time.Duration, done func(keys []string, err error)) (cancel func(cause error)) {
	command := wire.Command{Action: wire.ActionAdopt, Writer: w.identity, Name: target.Name, ExpectedEpoch: &target.Epoch, WriterPatterns: permissions.WriterPatterns}
	var cancelStep func(error)
	cancelStep = w.decideAdoption(command, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		owners := listAdoptedOwners(w.adoptions, func(adoption record.Adoption) bool {
			return adoption.Owner == w.identity.Name && (adoption.DecisionEpoch == target.Epoch || adoption.LastEpoch == target.Epoch)
		})
		if err := permissions.checkNames(owners); err != nil {
			done(nil, MarkUnknown(err))
			return
		}
		selection := keySelection{owners: owners, spans: allSlots}
		cancelStep = w.listSelection(selection, timeout, func(keys []string, err error) { done(keys, MarkUnknown(err)) })
	})
	return func(cause error) { cancelStep(cause) }
}

// decideAdoption runs command, and keeps it in undecidedAdoptions if it ends without the controller's decision.
func (w *Writer) decideAdoption(command wire.Command, done func(error)) (cancel func(cause error)) {
	isSent := w.stopCause == nil
	return w.runCommand(command, func(reply *wire.CommandReply, err error) {
		// A denial does not decide a command with other patterns.
		w.undecidedAdoptions = slices.DeleteFunc(w.undecidedAdoptions, func(other wire.Command) bool {
			return other.Name == command.Name && *other.ExpectedEpoch == *command.ExpectedEpoch &&
				(err == nil || slices.EqualFunc(other.WriterPatterns, command.WriterPatterns, slices.Equal))
		})
		switch {
		case err == nil:
			w.mergeAdoptions(reply.Adoptions)
		case reply == nil && isSent:
			w.undecidedAdoptions, err = append(w.undecidedAdoptions, command), MarkUnknown(err)
		case reply != nil && reply.MayBeApplied:
			err = MarkUnknown(err)
		}
		done(err)
	})
}

// resolveAdoptions reports whether the writer knows every adoption to its name. Otherwise it repeats an undecided one, whose
// first request may still arrive at any time, so that only its completion is a final outcome.
func (w *Writer) resolveAdoptions() bool {
	if len(w.undecidedAdoptions) > 0 && !w.isResolving && w.stopCause == nil {
		w.isResolving = true
		w.decideAdoption(w.undecidedAdoptions[0], func(error) { w.isResolving = false })
	}
	return len(w.undecidedAdoptions) == 0
}

// mergeAdoptions applies the list of a reply, which may predate that of a concurrent call.
func (w *Writer) mergeAdoptions(received record.Adoptions) {
	isReceived := make(map[record.Adoption]bool, len(received))
	for _, adoption := range received {
		isReceived[adoption] = true
	}
	w.adoptions = append(slices.DeleteFunc(slices.Clone(w.adoptions), func(known record.Adoption) bool {
		return known.Owner != w.identity.Name || isReceived[known]
	}), received...)
}

// listOwnAdoptedOwners is listAdoptedOwners for all that the writer's name has adopted.
func (w *Writer) listOwnAdoptedOwners() []record.Writer {
	return listAdoptedOwners(w.adoptions, func(adoption record.Adoption) bool { return adoption.Owner == w.identity.Name })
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
