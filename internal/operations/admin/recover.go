package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Recover restarts the ranges, and the controller, that have lost their quorum. It returns each distinct result,
// also with an error, and no request of it is valid once it has returned. So it may outlast ctx by the
// lifetime of a token. onProgress must not be nil.
func (c *Client) Recover(ctx context.Context, isDryRun bool, onProgress ProgressFunc) ([]*wire.CommandReply, error) {
	r := recovery{client: c, command: wire.Command{Action: wire.ActionRecover, IsDryRun: isDryRun}}
	err := retryUntilDone(ctx, func() error {
		err := r.runAttempt(ctx)
		if err != nil && !isPermanent(err) {
			onProgress(0, err.Error())
		}
		return err
	})
	if err == nil || r.command.Token == (wire.CommandToken{}) {
		return r.results, err
	}
	onProgress(0, "waiting until no request that was sent can take effect")
	time.Sleep(time.Until(r.tokenExpiry))
	r.command.IsDryRun = true
	switch reply, queryErr := c.sendCommandTo(context.WithoutCancel(ctx), r.address, r.command); {
	case queryErr == nil && reply.IsApplied:
		r.addResult(reply)
		return r.results, nil
	case len(r.results) > 0 || queryErr != nil && !errors.Is(err, ErrRefused):
		return r.results, fmt.Errorf("%w; the outcome is unknown: see ringkv status", err)
	default:
		return nil, fmt.Errorf("%w; nothing was changed", err)
	}
}

// recovery is the state of one call of [Client.Recover].
type recovery struct {
	client  *Client
	command wire.Command
	// address is the node that got the last request.
	address     string
	tokenExpiry time.Time
	results     []*wire.CommandReply
	// incompatibleAddresses lists the nodes of format version 3 or lower that have rejected the nonce of the node to which they delegate.
	incompatibleAddresses []string
}

// runAttempt returns nil once the recovery is done.
func (r *recovery) runAttempt(ctx context.Context) error {
	if err := r.chooseReceiver(ctx); err != nil {
		return err
	}
	for hasRelayedNonce := false; ; {
		reply, err := r.client.sendCommandTo(ctx, r.address, r.command)
		switch {
		case err != nil:
			return err
		case hasRelayedNonce && reply.Token.IsLeaderless && reply.Token.Nonce == 0:
			if !slices.Contains(r.incompatibleAddresses, r.address) {
				r.incompatibleAddresses = append(r.incompatibleAddresses, r.address)
			}
			return fmt.Errorf("node %s runs an earlier release, and cannot forward the command: waiting for an upgraded node", r.address)
		case reply.Token != (wire.CommandToken{}):
			hasRelayedNonce = reply.Token.Nonce != 0
			r.command.Token, r.tokenExpiry = reply.Token, time.Now().Add(reply.TokenLifetime)
		case reply.IsDone:
			r.addResult(reply)
			return nil
		default:
			r.addResult(reply)
			return errors.New(reply.Message)
		}
	}
}

// addResult replaces a restart of the controller with its confirmation.
func (r *recovery) addResult(reply *wire.CommandReply) {
	if last := len(r.results) - 1; last >= 0 && r.results[last].RestartAddress == reply.RestartAddress {
		r.results = r.results[:last]
	}
	r.results = append(r.results, reply)
}

// chooseReceiver asks the client's addresses, and then all other members, for a controller leader. It chooses
// a node that has one, or else the first compatible one with the newest ring. It also notes which members run with their data.
func (r *recovery) chooseReceiver(ctx context.Context) error {
	address, status, err := r.client.findNewestStatus(ctx, r.client.addresses)
	if status == nil {
		return err
	}
	members := map[ring.NodeID]string{}
	for _, member := range status.Nodes {
		members[member.ID] = member.Address
	}
	answers := r.client.probeNodes(ctx, status.ClusterID, members, nil, r.client.addresses...)
	if len(answers.moveWaits) > 0 {
		return fmt.Errorf("recover %w: %s, or stop it to recover without it", ErrRefused, answers.moveWaits[0])
	}
	if err := r.client.checkRecoveryReleases(status, answers); err != nil {
		return err
	}
	r.address, r.command.RunningNodes = address, nil
	var others, compatible []string
	for _, member := range status.Nodes {
		if _, isRunning := answers.reports[member.ID]; isRunning {
			r.command.RunningNodes = append(r.command.RunningNodes, member.ID)
			if status.Leader == "" && !slices.Contains(r.client.addresses, member.Address) {
				others = append(others, member.Address)
			}
		}
	}
	if address, other, _ := r.client.findNewestStatus(ctx, others); other != nil && other.Leader != "" && other.ClusterID == status.ClusterID {
		r.address = address
	} else if status.Leader == "" && slices.Contains(r.incompatibleAddresses, r.address) {
		for _, member := range status.Nodes {
			hasAnswered := slices.Contains(r.command.RunningNodes, member.ID) || slices.Contains(answers.otherDiskAddresses, member.Address)
			if hasAnswered && !slices.Contains(r.incompatibleAddresses, member.Address) {
				compatible = append(compatible, member.Address)
			}
		}
		if address, other, _ := r.client.findNewestStatus(ctx, compatible); other != nil && other.ClusterID == status.ClusterID {
			r.address = address
		}
	}
	return nil
}

// checkRecoveryReleases refuses a recovery that may have to choose between copies of a range, while a member runs format
// version 3 or lower. Such a node reports nothing of a damaged disk, and ignores those reports and all cursors if it decides.
// Any member may decide, as the leader or as the receiver's delegate.
func (c *Client) checkRecoveryReleases(status *wire.ClusterStatus, answers probeAnswers) error {
	isIntact := map[string]bool{}
	var outdated []string
	for _, member := range status.Nodes {
		_, isIntact[member.Address] = answers.reports[member.ID]
		version, isKnown := c.formatVersions.Load(member.Address)
		if (isIntact[member.Address] || slices.Contains(answers.otherDiskAddresses, member.Address)) && isKnown && version.(uint8) < wire.FormatVersion4 {
			outdated = append(outdated, member.Address)
		}
	}
	countIntact := func(addresses []string) int {
		return len(slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return !isIntact[address] }))
	}
	needsChoice := len(answers.otherDiskAddresses) > 0 || slices.ContainsFunc(status.Ranges, func(current wire.RangeStatus) bool {
		voterCount := countIntact(current.Voters)
		return voterCount == 0 || voterCount < ring.QuorumSize && countIntact(current.Learners) > 0
	})
	if !needsChoice || len(outdated) == 0 {
		return nil
	}
	subject := "node " + outdated[0] + " runs"
	if len(outdated) > 1 {
		subject = "nodes " + strings.Join(outdated, ", ") + " run"
	}
	return fmt.Errorf("recover %w: %s an earlier release, which could discard the last copy of a range; "+
		"restart each with this release, on its data directory, and run recover again", ErrRefused, subject)
}

// findNewestStatus returns the status with the newest ring, of those with a leader if there is one, and the first of addresses that has it.
func (c *Client) findNewestStatus(ctx context.Context, addresses []string) (address string, newest *wire.ClusterStatus, err error) {
	replies, err := callEach(ctx, addresses, func(ctx context.Context, address string) (*wire.CommandReply, error) {
		return c.sendCommandTo(ctx, address, wire.Command{Action: wire.ActionStatus})
	})
	for index, reply := range replies {
		if reply == nil || reply.Cluster == nil {
			continue
		}
		switch status := reply.Cluster; {
		case newest != nil && newest.ClusterID != status.ClusterID:
			return "", nil, fmt.Errorf("%w: node %s belongs to cluster %d, and node %s to cluster %d; check --cluster, or set --cluster-id",
				ErrRefused, address, newest.ClusterID, addresses[index], status.ClusterID)
		case newest == nil, newest.Leader == "" && status.Leader != "", (newest.Leader == "") == (status.Leader == "") && status.RingVersion > newest.RingVersion:
			address, newest = addresses[index], status
		}
	}
	if newest == nil && err == nil {
		err = errors.New("no node sent a status")
	}
	return address, newest, err
}
