package ring

import (
	"errors"
	"fmt"
	"slices"
)

// MaxNodeCount is the limit on the nodes of a cluster.
const MaxNodeCount = 2048

// Validate returns an error unless r keeps the invariants that its methods and
// users rely on. Call it on every ring from the network or the disk. r may be nil.
func (r *Ring) Validate() error {
	if r == nil {
		return errors.New("invalid ring: nil")
	}
	if err := r.validateFields(); err != nil {
		return fmt.Errorf("invalid ring version %d: %w", r.Version, err)
	}
	return nil
}

func (r *Ring) validateFields() error {
	if r.ClusterID == 0 || r.Version == 0 {
		return fmt.Errorf("cluster ID %d and version must not be zero", r.ClusterID)
	}
	if err := r.validateNodes(); err != nil {
		return err
	}
	if err := r.validateNodeSet("controllers", r.Controllers, len(r.Nodes)); err != nil {
		return err
	}
	nextSlot, epochs := 0, make(map[uint64]bool, len(r.Ranges))
	for index := range r.Ranges {
		current := &r.Ranges[index]
		if int(current.First) != nextSlot || current.Last < current.First {
			return fmt.Errorf("range %d-%d must start at slot %d and not be empty", current.First, current.Last, nextSlot)
		}
		if current.Epoch == 0 || epochs[current.Epoch] {
			return fmt.Errorf("range %d-%d: epoch %d is zero or repeated", current.First, current.Last, current.Epoch)
		}
		if err := r.validateRoles(current); err != nil {
			return fmt.Errorf("range %d-%d: %w", current.First, current.Last, err)
		}
		nextSlot, epochs[current.Epoch] = int(current.Last)+1, true
	}
	if nextSlot != SlotCount {
		return fmt.Errorf("ranges cover %d slots, expected %d", nextSlot, SlotCount)
	}
	return nil
}

func (r *Ring) validateNodes() error {
	if len(r.Nodes) == 0 || len(r.Nodes) > MaxNodeCount {
		return fmt.Errorf("%d nodes, expected 1 to %d", len(r.Nodes), MaxNodeCount)
	}
	addresses := make(map[string]bool, len(r.Nodes))
	var previousID NodeID
	for _, node := range r.Nodes {
		if node.ID <= previousID {
			return fmt.Errorf("node ID %d follows %d", node.ID, previousID)
		}
		if node.Address == "" || addresses[node.Address] {
			return fmt.Errorf("node %d: address %q is empty or repeated", node.ID, node.Address)
		}
		previousID, addresses[node.Address] = node.ID, true
	}
	return nil
}

func (r *Ring) validateRoles(current *Range) error {
	if err := errors.Join(
		r.validateNodeSet("voters", current.Voters, ReplicaCount),
		r.validateNodeSet("previous voters", current.Previous, ReplicaCount),
		r.validateNodeSet("learners", current.Learners, len(r.Nodes)),
		r.validateNodeSet("target", current.Target, ReplicaCount),
	); err != nil {
		return err
	}
	for _, id := range current.Learners {
		if current.HasVoter(id) || slices.Contains(current.Previous, id) {
			return fmt.Errorf("learner %d is also a voter or a previous voter", id)
		}
	}
	incoming, _ := current.FindSwap()
	if incoming != 0 && len(current.Voters)+len(current.Previous) != 2*ReplicaCount {
		return fmt.Errorf("a swap from the previous voters %v to %v needs %d of each", current.Previous, current.Voters, ReplicaCount)
	}
	for _, id := range current.Voters {
		if len(current.Previous) > 0 && id != incoming && !slices.Contains(current.Previous, id) {
			return fmt.Errorf("voter %d is not among the previous voters %v", id, current.Previous)
		}
	}
	if current.Joining != 0 && !slices.Contains(current.Learners, current.Joining) {
		return fmt.Errorf("joining node %d is not a learner", current.Joining)
	}
	return nil
}

func (r *Ring) validateNodeSet(role string, ids []NodeID, maxCount int) error {
	if len(ids) > maxCount {
		return fmt.Errorf("%s: %d nodes exceed the limit of %d", role, len(ids), maxCount)
	}
	for index, id := range ids {
		if r.FindNode(id) == nil || slices.Contains(ids[:index], id) {
			return fmt.Errorf("%s: node %d is unknown or repeated", role, id)
		}
	}
	return nil
}
