package writer

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

// An adoption is a decision of the controller, which changes no record. Each writer applies it to the newest
// record that phase 1 returns. A writer knows every adoption that concerns its name: the earlier ones from
// its open, and a later one either is its own or fences it. journal/takeover.md has the reasons.

// resolveOwner returns header with the owner that the writer's adoptions give it.
func (w *Writer) resolveOwner(header record.Header) record.Header {
	if name := w.adoptions.ResolveOwner(header.Owner); name != header.Owner.Name {
		header.Owner = record.Writer{Name: name}
	}
	return header
}

// Adopt asks the controller for the keys of target, and fails with ErrFenced if they are another's. It then
// calls done with those that still name their old owner, as ListKeys does. Submit a KindResume for each.
func (w *Writer) Adopt(target record.Writer, timeout time.Duration, done func(keys []string, err error)) (cancel func(cause error)) {
	command := wire.Command{Action: wire.ActionAdopt, Writer: w.identity, Name: target.Name, ExpectedEpoch: &target.Epoch}
	var cancelStep func(error)
	cancelStep = w.dispatcher.runCommand(command, openHedgeDelay, func(reply *wire.CommandReply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		// The reply may predate that of a concurrent call.
		isReceived := make(map[record.Adoption]bool, len(reply.Adoptions))
		for _, received := range reply.Adoptions {
			isReceived[received] = true
		}
		w.adoptions = append(slices.DeleteFunc(slices.Clone(w.adoptions), func(known record.Adoption) bool {
			return known.Owner != w.identity.Name || isReceived[known]
		}), reply.Adoptions...)
		owners := w.listAdoptedOwners(func(adoption record.Adoption) bool {
			return adoption.DecisionEpoch == target.Epoch || adoption.LastEpoch == target.Epoch
		})
		cancelStep = w.listSelection(keySelection{owners: owners, spans: allSlots}, timeout, done)
	})
	return func(cause error) { cancelStep(cause) }
}

// listAdoptedOwners returns the name and last epoch of each adoption to this writer's name that isIncluded accepts, oldest first.
func (w *Writer) listAdoptedOwners(isIncluded func(record.Adoption) bool) (owners []record.Writer) {
	for _, adoption := range w.adoptions {
		if adoption.Owner == w.identity.Name && isIncluded(adoption) {
			owners = append(owners, record.Writer{Name: adoption.Name, Epoch: adoption.LastEpoch})
		}
	}
	return owners
}
