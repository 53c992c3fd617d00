package controller

import (
	"cmp"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxAdoptionBytes limits the encoded state.Adoptions. adoptionSweep makes room, and a further adoption waits for it.
const maxAdoptionBytes = 1 << 20

// adoptionChange is a wire.ActionAdopt.
type adoptionChange struct {
	Adopter storedWriter `json:"Adopter"`
	Target  storedWriter `json:"Target"`
	// WriterPatterns is that of wire.Command.
	WriterPatterns [][]string `json:"WriterPatterns,omitempty"`
}

// adoptWriter runs wire.ActionAdopt.
func (l *leader) adoptWriter(command wire.Command, done replyFunc) {
	change := &adoptionChange{Adopter: storedWriter(command.Writer), Target: storedWriter{command.Name, *command.ExpectedEpoch}, WriterPatterns: command.WriterPatterns}
	l.propose(entry{Adoption: change}, done)
}

// findDeniedName returns a name that the target of change has adopted and that its patterns do not match, or "".
func (s *state) findDeniedName(change *adoptionChange) string {
	for _, adoption := range s.Adoptions {
		isDenied := func(patterns []string) bool { return !record.MatchWriterName(patterns, adoption.Name) }
		if adoption.Owner == change.Target.Name && slices.ContainsFunc(change.WriterPatterns, isDenied) {
			return adoption.Name
		}
	}
	return ""
}

// applyAdoption decides who gets the keys of an epoch. Only the winner may repeat the call, and only until it is adopted in turn.
func (s *state) applyAdoption(change *adoptionChange) wire.CommandReply {
	adopter, target := change.Adopter, change.Target
	current := s.Writers[target.Name]
	if current.Epoch != 0 && current.State != wire.WriterAdopted && s.mayBeLastEpoch(target.Epoch, current.Epoch) {
		current.Epoch = target.Epoch
	}
	index := slices.IndexFunc(s.Adoptions, func(adoption record.Adoption) bool {
		return adoption.Name == target.Name && adoption.LastEpoch == target.Epoch
	})
	isWinner := current.Epoch == target.Epoch && current.AdopterEpoch != 0 && current.AdopterEpoch == adopter.Epoch
	switch {
	case s.hasEnded(adopter):
		reply := wire.NewFailure(wire.StatusFenced, "epoch %d of the adopting name %q has ended", adopter.Epoch, adopter.Name)
		reply.MayBeApplied = isWinner || index >= 0 && (s.Adoptions[index].Owner == adopter.Name || s.Adoptions[index].DecisionEpoch != target.Epoch)
		return reply
	case s.getRecovery().RefusesEpoch(target.Epoch):
		return newUncertainEpochRefusal(target.Name, target.Epoch)
	case index >= 0 && (s.Adoptions[index].Owner != adopter.Name || s.Adoptions[index].DecisionEpoch != target.Epoch):
		return wire.NewFailure(wire.StatusFenced, "its keys were adopted, and now belong to %q", s.Adoptions[index].Owner)
	case index >= 0 || isWinner:
	case current.Epoch == 0 || current.Epoch != target.Epoch || current.IsRetired || current.State == wire.WriterAdopted:
		return wire.NewFailure(wire.StatusFenced, "the name was opened again, retired or adopted, and is at epoch %d", current.Epoch)
	case s.findDeniedName(change) != "":
		return wire.NewFailure(wire.StatusDenied, "the credential does not cover the writer name %q, which %q has adopted", s.findDeniedName(change), target.Name)
	default:
		if !s.addAdoption(target, adopter.Name) {
			return wire.NewFailure(wire.StatusOverloaded, "%s", fullAdoptionsAdvice)
		}
		s.setWriter(target.Name, s.markAdopted(current, adopter.Epoch))
		// The keys must not go to a name that returns to closed if its writer crashes.
		s.applyConfirmedOpen(adopter)
	}
	return wire.CommandReply{IsDone: true, Adoptions: s.listAdoptions(adopter.Name)}
}

// markAdopted returns the entry that follows current at its adoption.
func (s *state) markAdopted(current writerEntry, adopterEpoch uint64) writerEntry {
	adopted := writerEntry{Epoch: current.Epoch, State: wire.WriterAdopted, UnfencedEpoch: current.UnfencedEpoch}
	if current.isOpen() {
		adopted.UnfencedEpoch = cmp.Or(current.UnfencedEpoch, current.Epoch)
	}
	if s.FormatVersion >= wire.FormatVersion3 {
		// No writer gets the skipped epoch.
		s.LastWriterEpoch++
		adopted.AdoptionFence, adopted.UnfencedEpoch = s.LastWriterEpoch+1, cmp.Or(adopted.UnfencedEpoch, current.Epoch+1)
	}
	if s.FormatVersion >= wire.FormatVersion4 {
		adopted.AdopterEpoch = adopterEpoch
	}
	return adopted
}

// addAdoption gives owner the keys of target, and those that target's name has adopted itself. It reports whether the table has room.
func (s *state) addAdoption(target storedWriter, owner string) bool {
	adoptions := slices.Clone(s.Adoptions)
	added := record.Adoption{Name: target.Name, LastEpoch: target.Epoch, Owner: owner, DecisionEpoch: target.Epoch}
	if firstCertain := s.getRecovery().FirstCertainEpoch; target.Epoch < firstCertain {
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
	for len(encodeJSON(adoptions)) > maxAdoptionBytes {
		if s.FormatVersion >= wire.FormatVersion4 {
			return false
		}
		// Replicas of format version 3 drop the oldest entries.
		adoptions = adoptions[(len(adoptions)+7)/8:]
	}
	s.Adoptions = adoptions
	return true
}

// listAdoptions returns the adoptions that a writer of name needs: those from it and those to it.
func (s *state) listAdoptions(name string) (adoptions record.Adoptions) {
	for _, adoption := range s.Adoptions {
		if adoption.Name == name || adoption.Owner == name {
			adoptions = append(adoptions, adoption)
		}
	}
	return adoptions
}
