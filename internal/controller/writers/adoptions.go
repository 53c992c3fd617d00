package writers

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// MaxAdoptionBytes limits the encoded Table.Adoptions. adoptionSweep makes room, and a further adoption waits for it.
const MaxAdoptionBytes = 1 << 20

// AdoptionChange is a wire.ActionAdopt.
type AdoptionChange struct {
	Adopter Identity `json:"Adopter"`
	Target  Identity `json:"Target"`
	// WriterPatterns is copied from wire.Command.
	WriterPatterns [][]string `json:"WriterPatterns,omitempty"`
}

// adoptWriter runs wire.ActionAdopt.
func (r *Registry) adoptWriter(command wire.Command, done replyFunc) {
	change := &AdoptionChange{Adopter: Identity(command.Writer), Target: Identity{command.Name, *command.ExpectedEpoch}, WriterPatterns: command.WriterPatterns}
	r.Leader.ProposeChange(Change{Adoption: change}, done)
}

// findDeniedName returns a name that the target of change has adopted and that its patterns do not match, or "".
func (t *Table) findDeniedName(change *AdoptionChange) string {
	for _, adoption := range t.Adoptions {
		isDenied := func(patterns []string) bool { return !record.MatchWriterName(patterns, adoption.Name) }
		if adoption.Owner == change.Target.Name && slices.ContainsFunc(change.WriterPatterns, isDenied) {
			return adoption.Name
		}
	}
	return ""
}

// applyAdoption decides who gets the keys of an epoch. Only the winner may repeat the call, and only until it is adopted in turn.
func (t *Table) applyAdoption(change *AdoptionChange) wire.CommandReply {
	adopter, target := change.Adopter, change.Target
	current := t.Writers.Get(target.Name)
	if current.Epoch != 0 && current.State != wire.WriterAdopted && t.mayBeLastEpoch(target.Epoch, current.Epoch) {
		current.Epoch = target.Epoch
	}
	index := slices.IndexFunc(t.Adoptions, func(adoption record.Adoption) bool {
		return adoption.Name == target.Name && adoption.LastEpoch == target.Epoch
	})
	isWinner := current.Epoch == target.Epoch && current.AdopterEpoch != 0 && current.AdopterEpoch == adopter.Epoch
	switch {
	case t.HasEnded(adopter):
		reply := wire.NewFailure(wire.StatusFenced, "epoch %d of the adopting name %q has ended", adopter.Epoch, adopter.Name)
		reply.MayBeApplied = isWinner || index >= 0 && (t.Adoptions[index].Owner == adopter.Name || t.Adoptions[index].DecisionEpoch != target.Epoch)
		return reply
	case t.recovery.RefusesEpoch(target.Epoch):
		return newUncertainEpochRefusal(target.Name, target.Epoch)
	case index >= 0 && (t.Adoptions[index].Owner != adopter.Name || t.Adoptions[index].DecisionEpoch != target.Epoch):
		return wire.NewFailure(wire.StatusFenced, "its keys were adopted, and now belong to %q", t.Adoptions[index].Owner)
	case index >= 0 || isWinner:
	case current.Epoch == 0 || current.Epoch != target.Epoch || current.IsRetired || current.State == wire.WriterAdopted:
		return wire.NewFailure(wire.StatusFenced, "the name was opened again, retired or adopted, and is at epoch %d", current.Epoch)
	case t.findDeniedName(change) != "":
		return wire.NewFailure(wire.StatusDenied, "the credential does not cover the writer name %q, which %q has adopted", t.findDeniedName(change), target.Name)
	default:
		if !t.addAdoption(target, adopter.Name) {
			return wire.NewFailure(wire.StatusOverloaded, "%s", fullAdoptionsAdvice)
		}
		t.setWriter(target.Name, t.markAdopted(current, adopter.Epoch))
		// The keys must not go to a name that returns to closed if its writer crashes.
		t.applyConfirmedOpen(adopter)
	}
	return wire.CommandReply{IsDone: true, Adoptions: t.listAdoptions(adopter.Name)}
}

// markAdopted returns the entry that follows current at its adoption.
func (t *Table) markAdopted(current Entry, adopterEpoch uint64) Entry {
	adopted := Entry{Epoch: current.Epoch, State: wire.WriterAdopted, UnfencedEpoch: current.UnfencedEpoch}
	if current.isOpen() {
		adopted.UnfencedEpoch = cmp.Or(current.UnfencedEpoch, current.Epoch)
	}
	if t.formatVersion >= wire.FormatVersion3 {
		// No writer gets the skipped epoch.
		t.LastWriterEpoch++
		adopted.AdoptionFence, adopted.UnfencedEpoch = t.LastWriterEpoch+1, cmp.Or(adopted.UnfencedEpoch, current.Epoch+1)
	}
	if t.formatVersion >= wire.FormatVersion4 {
		adopted.AdopterEpoch = adopterEpoch
	}
	return adopted
}

// addAdoption gives owner the keys of target, and those that target's name has adopted itself. It reports whether the table has room.
func (t *Table) addAdoption(target Identity, owner string) bool {
	adoptions := slices.Clone(t.Adoptions)
	added := record.Adoption{Name: target.Name, LastEpoch: target.Epoch, Owner: owner, DecisionEpoch: target.Epoch}
	if firstCertain := t.recovery.FirstCertainEpoch; target.Epoch < firstCertain {
		// Keys may name later epochs that a recovery has lost.
		added.LastEpoch = firstCertain - 1
	}
	for index := range adoptions {
		earlier := &adoptions[index]
		if earlier.Name == target.Name {
			added.AfterEpoch = earlier.LastEpoch
		}
		if earlier.Owner == target.Name {
			earlier.Owner, earlier.DecisionEpoch = owner, target.Epoch
		}
	}
	adoptions = append(adoptions, added)
	for countJSONBytes(adoptions) > MaxAdoptionBytes {
		if t.formatVersion >= wire.FormatVersion4 {
			return false
		}
		// Replicas of format version 3 drop the oldest entries.
		adoptions = adoptions[(len(adoptions)+7)/8:]
	}
	t.Adoptions = adoptions
	return true
}

// listAdoptions returns the adoptions that a writer of name needs: those from it and those to it.
func (t *Table) listAdoptions(name string) (adoptions record.Adoptions) {
	for _, adoption := range t.Adoptions {
		if adoption.Name == name || adoption.Owner == name {
			adoptions = append(adoptions, adoption)
		}
	}
	return adoptions
}
