package admin

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// WaitUntilWritable returns once the controller has a leader and every range can save a write. After each
// other status it calls onProblem with the status's problems, and treats an error of that like a failed attempt.
func (c *Client) WaitUntilWritable(ctx context.Context, onProblem func(problem string) error) error {
	return retryUntilDone(ctx, func() error {
		status, err := c.GetStatus(ctx)
		if err != nil || status.Leader != "" && !slices.ContainsFunc(status.Ranges, func(current wire.RangeStatus) bool { return !current.IsWritable }) {
			return err
		}
		return errors.Join(errors.New(strings.Join(status.Problems, "; ")), onProblem(status.Problems[0]))
	})
}
