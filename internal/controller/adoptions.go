package controller

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

// maxAdoptionBytes limits the encoded state.Adoptions. Past it the oldest go, and a
// key that its adopter has not written by then belongs to its old name again.
const maxAdoptionBytes = 1 << 20

// epochState says how the last epoch of a writer name has ended. The values are stored.
type epochState uint8

const (
	epochOpen epochState = iota
	// epochClosed had no lease, and is not fenced.
	epochClosed
	// epochFenced had a lease, which has lapsed or was given up.
	epochFenced
	epochAdopted
)

// adoptionChange is a wire.ActionAdopt.
type adoptionChange struct {
	Adopter storedWriter `json:"Adopter"`
	Target  storedWriter `json:"Target"`
}

// storedWriter is the stored form of a record.Writer.
type storedWriter struct {
	Name  string `json:"Name"`
	Epoch uint64 `json:"Epoch"`
}

func (e writerEntry) isAlive() bool { return e.State == epochOpen && !e.IsRetired }

// hasEnded reports whether the table proves that writer's epoch is over.
func (s *state) hasEnded(writer storedWriter) bool {
	current := s.Writers[writer.Name]
	return current.Epoch > writer.Epoch || current.Epoch == writer.Epoch && !current.isAlive()
}

// applyEpochEnd closes writer or ends its lease, unless the name has moved on.
func (s *state) applyEpochEnd(writer storedWriter) {
	current := s.Writers[writer.Name]
	if current.Epoch == 0 || current.Epoch != writer.Epoch || !current.isAlive() {
		return
	}
	ended := writerEntry{Epoch: current.Epoch, State: epochClosed}
	if current.LeaseMilliseconds > 0 {
		ended.State = epochFenced
	}
	s.Writers[writer.Name] = ended
}

// applyAdoption decides who gets the keys of an epoch. Only the winner may repeat the call, and only until it is adopted in turn.
func (s *state) applyAdoption(change *adoptionChange) wire.CommandReply {
	adopter, target := change.Adopter, change.Target
	current := s.Writers[target.Name]
	index := slices.IndexFunc(s.Adoptions, func(adoption record.Adoption) bool {
		return adoption.Name == target.Name && adoption.LastEpoch == target.Epoch
	})
	switch {
	case s.hasEnded(adopter):
		return wire.NewFailure(wire.StatusFenced, "epoch %d of the adopting name %q has ended", adopter.Epoch, adopter.Name)
	case index >= 0 && (s.Adoptions[index].Owner != adopter.Name || s.Adoptions[index].DecisionEpoch != target.Epoch):
		return wire.NewFailure(wire.StatusFenced, "its keys were adopted, and now belong to %q", s.Adoptions[index].Owner)
	case index >= 0:
	case current.Epoch == 0 || current.Epoch != target.Epoch || current.IsRetired || current.State == epochAdopted:
		return wire.NewFailure(wire.StatusFenced, "the name was opened again, retired or adopted, and is at epoch %d", current.Epoch)
	default:
		s.Writers[target.Name] = writerEntry{Epoch: current.Epoch, State: epochAdopted}
		s.addAdoption(target, adopter.Name)
	}
	return wire.CommandReply{IsDone: true, Adoptions: s.listAdoptions(adopter.Name)}
}

// addAdoption gives owner the keys of target, and those that target's name has adopted itself.
func (s *state) addAdoption(target storedWriter, owner string) {
	adoptions := slices.Clone(s.Adoptions)
	added := record.Adoption{Name: target.Name, LastEpoch: target.Epoch, Owner: owner, DecisionEpoch: target.Epoch}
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
		adoptions = adoptions[(len(adoptions)+7)/8:]
	}
	s.Adoptions = adoptions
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

// getFence returns the lowest epoch that nodes may still accept for name, or zero if its entry fences nothing.
func (s *state) getFence(name string) uint64 {
	switch current := s.Writers[name]; {
	case current.State == epochFenced || current.State == epochAdopted:
		return current.Epoch + 1
	case current.FollowsLease:
		return current.Epoch
	default:
		return 0
	}
}

// listWriterNames returns the names whose entries change may alter.
func (e *entry) listWriterNames() (names []string) {
	if e.Writer != nil {
		names = append(names, e.Writer.Name)
	}
	if e.Adoption != nil {
		names = append(names, e.Adoption.Target.Name)
	}
	for _, writer := range e.EndedWriters {
		names = append(names, writer.Name)
	}
	return names
}

// fenceWriters passes the fences of names to this node, from which they spread between neighbors. Every replica does so.
func (r *raftReplica) fenceWriters(names []string) {
	var fences []record.Writer
	for _, name := range names {
		if epoch := r.state.getFence(name); epoch != 0 {
			fences = append(fences, record.Writer{Name: name, Epoch: epoch})
		}
	}
	if len(fences) > 0 {
		r.config.Host.FenceWriters(fences)
	}
}
