package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// recoveryRequestTimeout allows for the receiver's two rounds of requests to all nodes, and for the election of a leader.
const recoveryRequestTimeout = 3 * requestTimeout

// These refusals of [Client.Recover] also match ErrRefused.
var (
	// ErrNeedsDataLoss refuses a request without AcceptsDataLoss: a range or the controller has lost its quorum.
	ErrNeedsDataLoss = errors.New("saved writes may be lost")
	// ErrNeedsNewStandby refuses a request with or without AcceptsDataLoss.
	ErrNeedsNewStandby = errors.New("the standby has lost keys or its progress")
	// ErrPlanOutdated asks for a request that is made from the present ring. The nodes may have stopped until then.
	ErrPlanOutdated = errors.New("the cluster has changed since the plan was made")
)

// Recover repeats request, through the node with the newest ring, until it is done. onProgress may be nil.
func (c *Client) Recover(ctx context.Context, request wire.RecoveryRequest, onProgress ProgressFunc) (result wire.RecoveryResult, err error) {
	command, address, isSent := wire.Command{Action: wire.ActionRecover, Recovery: &request}, "", false
	runAttempt := func() (err error) {
		if address == "" {
			if address, _, err = c.findNewestStatus(ctx, c.addresses); address == "" {
				return err
			}
		}
		reply, err := c.sendRecovery(ctx, address, command)
		if err == nil && reply.Token != (wire.CommandToken{}) {
			command.Token, isSent = reply.Token, true
			reply, err = c.sendRecovery(ctx, address, command)
		}
		if err != nil {
			address = ""
			return err
		}
		// Only the node that has restarted the controller knows whether it had a log.
		reply.Recovery.LosesWriterTable = reply.Recovery.LosesWriterTable || result.LosesWriterTable
		if result = reply.Recovery; !reply.IsDone {
			return errors.New(reply.Message)
		}
		return nil
	}
	err = retryUntilDone(ctx, func() error {
		err := runAttempt()
		if err != nil && onProgress != nil && !isPermanent(err) {
			onProgress(0, err.Error())
		}
		return err
	})
	if err != nil && isSent && !isPermanent(err) {
		err = fmt.Errorf("%w; the outcome is unknown: see ringkv status, and repeat the command", err)
	}
	return result, err
}

func (c *Client) sendRecovery(ctx context.Context, address string, command wire.Command) (*wire.CommandReply, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryRequestTimeout)
	defer cancel()
	reply, err := callNode[*wire.CommandReply](ctx, c, address, &command)
	switch {
	case err != nil:
		return nil, err
	case reply.RecoveryRefusal == wire.RecoveryNeedsDataLoss:
		return nil, fmt.Errorf("recover %w: %w: %s", ErrRefused, ErrNeedsDataLoss, reply.Message)
	case reply.RecoveryRefusal == wire.RecoveryNeedsNewStandby:
		return nil, fmt.Errorf("recover %w: %w: %s", ErrRefused, ErrNeedsNewStandby, reply.Message)
	case reply.RecoveryRefusal == wire.RecoveryPlanOutdated:
		return nil, fmt.Errorf("recover %w: %w: %s", ErrRefused, ErrPlanOutdated, reply.Message)
	default:
		return reply, checkCommandReply(address, "recover", reply)
	}
}

// ConfirmWithheldDeletes lets [Client.Resume] end the hold of the recovery with recoveryID.
func (c *Client) ConfirmWithheldDeletes(ctx context.Context, recoveryID uint64) error {
	_, err := c.RunCommand(ctx, wire.Command{Action: wire.ActionConfirmWithheldDeletes, Recovery: &wire.RecoveryRequest{ID: recoveryID}}, nil)
	return err
}

// Resume admits clients after a recovery. With acceptsAnyEpoch, they may reopen and adopt the epochs whose
// successors the recovery may have lost. A repeated call succeeds, and may add that. onProgress may be nil.
func (c *Client) Resume(ctx context.Context, acceptsAnyEpoch bool, onProgress ProgressFunc) error {
	current, err := c.GetRing(ctx)
	if err != nil {
		return err
	}
	if current.Recovery.ID == 0 {
		return fmt.Errorf("resume %w: no ringkv recover --accept-data-loss has started a new incarnation of the cluster", ErrRefused)
	}
	command := wire.Command{Action: wire.ActionResume, Recovery: &wire.RecoveryRequest{ID: current.Recovery.ID}, AcceptsAnyEpoch: acceptsAnyEpoch}
	_, err = c.RunCommand(ctx, command, onProgress)
	return err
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
