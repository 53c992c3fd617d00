package recovery

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// adviceTimeout bounds the dry run of AddAdvice.
const adviceTimeout = 10 * time.Second

// ListSilentMembers returns the sorted addresses of the members whose admitted disk has neither answered nor been given up.
func ListSilentMembers(survey *admin.DiskSurvey) (addresses []string) {
	for _, member := range survey.Ring.Nodes {
		if member.DiskID != ring.RetiredDiskID && survey.FindDisk(member.DiskID) == nil {
			addresses = append(addresses, member.Address)
		}
	}
	slices.Sort(addresses)
	return addresses
}

// FormatCommand returns the command line that gives up lostAddresses.
func FormatCommand(lostAddresses []string, acceptsDataLoss bool) string {
	command := "ringkv recover"
	if len(lostAddresses) > 0 {
		command += " --lost " + strings.Join(lostAddresses, ",")
	}
	if acceptsDataLoss {
		return command + " --accept-data-loss --save-to DIR"
	}
	return command + " --disks-not-restored"
}

// AddAdvice adds the one command that would end the outage to the problems of status, if one of them refers to ringkv recover.
// The cluster chooses the command in a dry run. It refuses both beside a node that waits on a new address, or that only other nodes fail to reach.
func AddAdvice(ctx context.Context, client *admin.Client, status *wire.ClusterStatus) {
	hasProblem := func(text string) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
	}
	if !hasProblem("see ringkv recover") && !hasProblem("run ringkv recover") {
		return
	}
	survey, err := client.SurveyDisks(ctx)
	if err != nil {
		return
	}
	operator := Operator{Admin: client, LostAddresses: ListSilentMembers(survey), StepTimeout: adviceTimeout}
	request, err := operator.buildRequest(survey)
	if request.IsDryRun = true; err == nil {
		_, err = operator.sendRequest(ctx, request)
	}
	advice := "if the cause cannot be repaired"
	if len(operator.LostAddresses) > 0 {
		advice = "if the data directory of " + strings.Join(operator.LostAddresses, " and ") + " cannot return"
	}
	switch {
	case errors.Is(err, admin.ErrNeedsNewStandby):
		advice += ", form a new standby on empty directories, and let it follow the archive"
	case errors.Is(err, admin.ErrNeedsDataLoss):
		advice += ", this restarts the cluster, and may lose saved writes: " + FormatCommand(operator.LostAddresses, true)
	case err == nil && (len(operator.LostAddresses) > 0 || hasProblem("too full")):
		advice += ", and no other disk was restored from a copy, this loses nothing: " + FormatCommand(operator.LostAddresses, false)
	case len(operator.LostAddresses) == 0:
		advice = "every node answers this command: unless another line names the cause, check the network between them"
	default:
		return
	}
	status.Problems = slices.Insert(status.Problems, 1, advice)
}
