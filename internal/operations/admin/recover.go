package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
}

// runAttempt returns nil once the recovery is done.
func (r *recovery) runAttempt(ctx context.Context) error {
	if err := r.chooseReceiver(ctx); err != nil {
		return err
	}
	for {
		reply, err := r.client.sendCommandTo(ctx, r.address, r.command)
		switch {
		case err != nil:
			return err
		case reply.Token != (wire.CommandToken{}):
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
// a node that has one, or else the first one with the newest ring. It also notes which members run with their data.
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
	r.address, r.command.RunningNodes = address, nil
	var others []string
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
	}
	return nil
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
