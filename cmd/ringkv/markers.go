package main

import (
	"context"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxNamedMarkers limits the unfinished runs that status describes.
	maxNamedMarkers = 3
	// markerListTimeout bounds the listing of the markers.
	markerListTimeout = 30 * time.Second
)

func (f *clusterFlags) listMarkers(ctx context.Context) (markers []backup.Marker, err error) {
	ctx, cancel := context.WithTimeout(ctx, markerListTimeout)
	defer cancel()
	err = f.runClient(ctx, func(client *ringkv.Client) (err error) {
		markers, err = backup.ListMarkers(ctx, client)
		return err
	})
	return markers, err
}

// addMarkerWarnings names the unfinished runs of a healthy cluster. A standby has those of its primary.
func (f *clusterFlags) addMarkerWarnings(ctx context.Context, status *wire.ClusterStatus) {
	if !status.IsHealthy {
		return
	}
	markers, err := f.listMarkers(ctx)
	if err != nil {
		status.Warnings = append(status.Warnings, fmt.Sprintf("unfinished imports are not checked: %v", err))
	}
	for index, marker := range markers {
		switch {
		case index == maxNamedMarkers:
			status.Warnings = append(status.Warnings, fmt.Sprintf("ringkv scan %q lists %d more unfinished commands", backup.MarkerPrefix, len(markers)-index))
			return
		case status.Standby != nil:
			status.Warnings = append(status.Warnings, fmt.Sprintf("the primary is within %v: until its end, promote needs --accept-unfinished", marker))
		default:
			status.Warnings = append(status.Warnings, marker.FormatWarning())
		}
	}
}

// requireNoMarker is the check of a standby's keys before its promotion.
func (f *clusterFlags) requireNoMarker(ctx context.Context) error {
	markers, err := f.listMarkers(ctx)
	if err != nil {
		return fmt.Errorf("check for an unfinished restore or import: %w; the standby is not promoted, and --accept-unfinished omits this check", err)
	}
	if len(markers) == 0 {
		return nil
	}
	description := markers[0].String()
	if len(markers) > 1 {
		description += fmt.Sprintf(", and %d more that ringkv status names", len(markers)-1)
	}
	return fmt.Errorf("the last cut is within %s, so it has only a part of those changes, and the standby is not promoted: "+
		"add --accept-unfinished, and before the zones start, repeat that command here or restore an earlier time, with --from-cluster", description)
}
