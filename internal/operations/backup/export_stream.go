package backup

import (
	"context"
	"errors"
	"io"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
)

// ExportToStream writes a consistent cut of the cluster to output. After an error the backup lacks its trailer, so no import accepts it.
func ExportToStream(ctx context.Context, config ExportConfig, output io.Writer) (summary Summary, err error) {
	defer config.Source.DiscardCut(context.WithoutCancel(ctx))
	return (&exporter{config: config, openOutput: func(int64) (io.Writer, error) { return output, nil }}).runRounds(ctx)
}

// ExportToBucket writes a consistent cut to the object whose URL is config.Path. It replaces only a backup of the same cluster, and only once it is complete.
func ExportToBucket(ctx context.Context, config ExportConfig) (summary Summary, err error) {
	existing, existingBytes, err := bucket.OpenObject(ctx, config.Path)
	if err == nil {
		if existingBytes > 0 {
			err = checkBackupOfCluster(io.NewSectionReader(existing, 0, existingBytes), config.Path, config.Header, config.IsHeld)
		}
		_ = existing.Close() // The object is only read.
	}
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return Summary{}, err
	}
	err = bucket.UploadObject(ctx, config.Path, func(output io.Writer) (err error) {
		summary, err = ExportToStream(ctx, config, output)
		return err
	})
	return summary, err
}
