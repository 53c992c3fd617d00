package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ListAdoptions returns the controller's adoptions by adopted name.
func (c *Client) ListAdoptions(ctx context.Context) (map[string]record.Adoptions, error) {
	reply, err := c.RunCommand(ctx, wire.Command{Action: wire.ActionListAdoptions}, nil)
	if err != nil {
		return nil, err
	}
	adoptions := map[string]record.Adoptions{}
	for _, adoption := range reply.Adoptions {
		adoptions[adoption.Name] = append(adoptions[adoption.Name], adoption)
	}
	return adoptions, nil
}

// ReadOwners returns the writer that the record of each key names, at the given version or later. Unlike a read, it has the epoch.
func (c *Client) ReadOwners(ctx context.Context, keys []wire.KeyVersion) (map[string]record.Writer, error) {
	owners := map[string]record.Writer{}
	err := retryUntilDone(ctx, func() error {
		current, err := c.GetRing(ctx)
		if err != nil {
			return err
		}
		for len(keys) > 0 {
			if err := c.readRangeOwners(ctx, current, keys, owners); err != nil {
				return err
			}
			keys = slices.DeleteFunc(slices.Clone(keys), func(read wire.KeyVersion) bool { _, isKnown := owners[read.Key]; return isKnown })
		}
		return nil
	})
	return owners, err
}

// readRangeOwners adds to owners at least the first of keys, and others of its range. It takes the first voter that has their versions.
func (c *Client) readRangeOwners(ctx context.Context, current *ring.Ring, keys []wire.KeyVersion, owners map[string]record.Writer) error {
	target, request := current.FindRange(ring.HashKey(keys[0].Key)), &wire.ReadHeaders{Incarnation: current.Incarnation}
	keys = slices.DeleteFunc(slices.Clone(keys), func(read wire.KeyVersion) bool { return !target.Contains(ring.HashKey(read.Key)) })
	keys = keys[:min(len(keys), record.MaxCommitKeys)]
	for _, read := range keys {
		request.Keys = append(request.Keys, read.Key)
	}
	var errs []error
	for _, id := range target.Voters {
		callContext, cancel := context.WithTimeout(ctx, inspectWritersTimeout)
		reply, err := callNode[*wire.ReadHeadersReply](callContext, c, current.FindNode(id).Address, request)
		cancel()
		if errs = append(errs, err); err != nil || len(reply.Headers) != len(keys) {
			continue
		}
		for index, header := range reply.Headers {
			if header.Version.Compare(keys[index].Version) >= 0 {
				owners[keys[index].Key] = header.Owner
			}
		}
		if _, isKnown := owners[keys[0].Key]; isKnown {
			return nil
		}
	}
	return errors.Join(append(errs, fmt.Errorf("no voter has reported the owner of key %q", keys[0].Key))...)
}
