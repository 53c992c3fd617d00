package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/helmsgate/ringkv/internal/archive"
)

// latestTime is the value of a time flag that selects the newest cut.
const latestTime = "latest"

func newArchiveCommand() *cobra.Command {
	return newParentCommand("archive", "Keep the history of a cluster in a bucket or a directory", newArchiveRunCommand(), newArchiveStatusCommand())
}

// parsePointTime returns the zero time for latestTime.
func parsePointTime(flagName, text string) (time.Time, error) {
	if trimPadding(&text); text == latestTime {
		return time.Time{}, nil
	}
	// "date --rfc-3339" prints a space in place of the T.
	instant, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1))
	if err != nil || instant.IsZero() {
		return time.Time{}, fmt.Errorf("--%s is %q, expected a time with its zone, such as 2030-01-31T14:05:00Z, or %s", flagName, text, latestTime)
	}
	return instant, nil
}

func formatCutTime(cut archive.Cut) string { return cut.Time.Format(time.RFC3339Nano) }

// archiveStatusJSON has no times while the archive has no cut.
type archiveStatusJSON struct {
	ClusterID         uint64    `json:"cluster_id,string"`
	Incarnation       uint64    `json:"incarnation,string"`
	CutCount          uint64    `json:"cut_count"`
	NewestTime        time.Time `json:"newest_time,omitzero"`
	AgeSeconds        float64   `json:"age_seconds,omitzero"`
	OldestTime        time.Time `json:"oldest_time,omitzero"`
	UnthinnedTime     time.Time `json:"unthinned_time,omitzero"`
	RestorePointCount int       `json:"restore_point_count"`
	Bytes             int64     `json:"bytes"`
	Damage            string    `json:"damage,omitempty"`
}

func newArchiveStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status URL",
		Short: "Print the age, the size and the restore points of an archive; exit with 1 if it has no cut, or the newest is damaged",
		Args:  requireArguments(1, 1),
	}
	isJSON := addJSONFlag(command)
	ignoreClusterFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		trimPadding(&arguments[0])
		source, err := archive.Open(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		status, err := source.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if err = printArchiveStatus(source.GetClusterID(), status, max(status.ReadTime.Sub(status.Newest.Time), time.Millisecond), *isJSON); status.RestorePointCount == 0 || status.Damage != nil {
			return errors.Join(err, errNegativeAnswer)
		}
		return err
	}
	return command
}

// ignoreClusterFlags lets a script pass the same flags to the commands that read only an archive.
func ignoreClusterFlags(command *cobra.Command) {
	for _, name := range []string{"cluster", "credentials"} {
		command.Flags().String(name, "", "")
		cobra.CheckErr(command.Flags().MarkHidden(name))
	}
}

func printArchiveStatus(clusterID uint64, status archive.Status, age time.Duration, isJSON bool) (err error) {
	switch {
	case isJSON:
		encoded := archiveStatusJSON{
			ClusterID: clusterID, Incarnation: status.Newest.Incarnation, CutCount: status.Newest.Sequence, NewestTime: status.Newest.Time,
			OldestTime: status.Oldest.Time, UnthinnedTime: status.FirstUnthinned.Time, RestorePointCount: status.RestorePointCount, Bytes: status.Bytes,
		}
		if status.RestorePointCount > 0 {
			encoded.AgeSeconds = age.Seconds()
		}
		if status.Damage != nil {
			encoded.Damage = status.Damage.Error()
		}
		return printJSON(encoded)
	case status.RestorePointCount == 0:
		_, err = fmt.Fprintf(stdout, "cluster         %d\nnewest cut      none yet\nsize            %s\n", clusterID, formatBytes(status.Bytes))
	default:
		_, err = fmt.Fprintf(stdout, "cluster         %d\nnewest cut      %d, of %s (age %v)\nrestore points  %d since %s, with every cut since %s\nsize            %s\n",
			clusterID, status.Newest.Sequence, formatCutTime(status.Newest), age.Round(time.Millisecond),
			status.RestorePointCount, formatCutTime(status.Oldest), formatCutTime(status.FirstUnthinned), formatBytes(status.Bytes))
	}
	if err == nil && status.Damage != nil {
		_, err = fmt.Fprintf(stdout, "later cuts      cannot be restored until a worker has stored a new base: %v\n", status.Damage)
	}
	return err
}
