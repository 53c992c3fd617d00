// Package archive keeps the history of a cluster in a bucket, as the differences between consistent cuts.
//
// Cuts have consecutive sequence numbers from 1. A run is a manifest and its data files, with the newest entry of each key that
// changed in an interval of cuts. Every object is immutable:
//
//	archive                the format version and the cluster
//	runs/LEVEL/SEQUENCE    the manifest of the run that ends at a cut
//	runs/0/SEQUENCE_*      the receipt of a cut, which shows the loss of its manifest
//	data/LEVEL/SEQUENCE-*  the data files of a run
//	writers/SEQUENCE-*     the adoptions and retirements from that cut on
//	horizons/*             how far thinning and expiry have come, and where the chain is damaged
//	corrupt/SEQUENCE-*     the data files that a scrub has found damaged
//	holds/SEQUENCE-*       the runs that a restore still reads
//
// A run of level 0 is one cut, one of level 1 merges 64 cuts, and one of level 2 merges 64 of those. A base has every key.
// For example, the state at cut 4,161 is the runs 0/4161, 1/4160 and 2/4096, of which the first that has a key decides.
package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	// ReservedPrefix starts the keys through which the workers coordinate. They are neither archived nor restored.
	ReservedPrefix = record.ArchivePrefix

	formatVersion  = 3
	descriptorName = "archive"
	defaultFanIn   = 64
	// maxConcurrentRequests bounds each step that reads or deletes many objects.
	maxConcurrentRequests = 32
)

// The types of the data files that callers need.
type (
	// Entry is the newest record of a key.
	Entry = datafile.Entry
	// File describes a data file.
	File = datafile.File
	// FileWriter stores ascending entries.
	FileWriter = datafile.Writer
	// Selection limits a scan.
	Selection = datafile.Selection
)

var (
	// ErrDamaged reports an object that is missing, truncated or corrupt.
	ErrDamaged = datafile.ErrDamaged
	// ErrNoArchive reports a URL at which no archive was created.
	ErrNoArchive = errors.New("there is no archive")
	// ErrNoRestorePoint reports a cut or a time that the archive does not have, or no longer has.
	ErrNoRestorePoint = errors.New("no such restore point")
)

// descriptor is the content of the object descriptorName.
type descriptor struct {
	Format    int    `json:"format"`
	ID        uint64 `json:"id,string"`
	ClusterID uint64 `json:"cluster_id,string"`
	// FanIn is the number of runs that one of the next level merges.
	FanIn uint64 `json:"fan_in"`
}

// Archive is safe for concurrent use, also by several processes.
type Archive struct {
	bucket     bucket.Bucket
	descriptor descriptor
	limits     datafile.Limits
	// recheckDelay separates the two checks that must both find an object damaged.
	recheckDelay time.Duration
}

// Open opens the archive at url, which is s3://BUCKET/PREFIX or a directory. It writes nothing.
func Open(ctx context.Context, url string) (*Archive, error) {
	source, err := bucket.Open(url)
	if err != nil {
		return nil, err
	}
	return openBucket(ctx, source)
}

func openBucket(ctx context.Context, source bucket.Bucket) (*Archive, error) {
	opened := &Archive{bucket: source, limits: datafile.DefaultLimits, recheckDelay: 500 * time.Millisecond}
	err := opened.readObject(ctx, descriptorName, &opened.descriptor)
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return nil, fmt.Errorf("%w: %w", ErrNoArchive, err)
	case err != nil:
		return nil, err
	case opened.descriptor.Format != formatVersion:
		return nil, fmt.Errorf("the archive has format %d, and this binary reads format %d", opened.descriptor.Format, formatVersion)
	case opened.descriptor.FanIn < 2:
		return nil, fmt.Errorf("%w: object %s has a fan-in of %d, expected at least 2", ErrDamaged, descriptorName, opened.descriptor.FanIn)
	}
	opened.bucket = bucket.RequireObject(source, descriptorName)
	return opened, nil
}

// checkDescriptor returns an error unless the bucket still has the descriptor, without which no reader can open the archive.
func (a *Archive) checkDescriptor(ctx context.Context) error {
	current, err := openBucket(ctx, a.bucket)
	if err == nil && current.descriptor.ID != a.descriptor.ID {
		return fmt.Errorf("the URL now has archive %d, and no longer archive %d", current.descriptor.ID, a.descriptor.ID)
	}
	return err
}

// OpenForCluster opens the archive of clusterID for writing, and creates it if url has none.
// It refuses the archive of another cluster, and a bucket that ignores conditional writes or lists in another order.
func OpenForCluster(ctx context.Context, url string, clusterID uint64) (*Archive, error) {
	target, err := bucket.Open(url)
	if err != nil {
		return nil, err
	}
	return createOrOpen(ctx, target, descriptor{Format: formatVersion, ID: rand.Uint64(), ClusterID: clusterID, FanIn: defaultFanIn})
}

func createOrOpen(ctx context.Context, target bucket.Bucket, initial descriptor) (*Archive, error) {
	opened, err := openBucket(ctx, target)
	if errors.Is(err, ErrNoArchive) {
		if err := createDescriptor(ctx, target, initial); err != nil {
			return nil, err
		}
		opened, err = openBucket(ctx, target)
	}
	if err != nil {
		return nil, err
	}
	if opened.descriptor.ClusterID != initial.ClusterID {
		return nil, fmt.Errorf("the archive is of cluster %d, not of cluster %d: choose another URL", opened.descriptor.ClusterID, initial.ClusterID)
	}
	if err = checkBucket(ctx, target); err == nil {
		err = createHorizonDirectory(ctx, target)
	}
	// Only a worker frees a full directory, which has passed checkBucket at the archive's creation.
	if !vfs.IsNoSpace(err) || vfs.IsOutOfDescriptors(err) {
		return opened, err
	}
	return opened, nil
}

func createDescriptor(ctx context.Context, target bucket.Bucket, initial descriptor) error {
	// The cuts of an archive that has lost its descriptor could come from any cluster.
	for object, err := range target.List(ctx, getRunDirectory(cutLevel)) {
		if err != nil {
			return err
		}
		// Another worker may have created the archive since this one looked.
		if _, err = openBucket(ctx, target); errors.Is(err, ErrNoArchive) {
			return fmt.Errorf("%w: it has the cut %s, and lacks the object %q", ErrDamaged, object.Name, descriptorName)
		}
		return err
	}
	if err := checkBucket(ctx, target); err != nil {
		return err
	}
	if err := createObject(ctx, target, descriptorName, initial); !errors.Is(err, bucket.ErrExists) {
		return err
	}
	return nil
}

func checkBucket(ctx context.Context, target bucket.Bucket) error {
	if err := checkConditionalWrites(ctx, target); err != nil {
		return err
	}
	return checkListingOrder(ctx, target)
}

// checkListingOrder lists objects with random names. A bucket with another order could take cuts, and no reader would find the newest.
func checkListingOrder(ctx context.Context, target bucket.Bucket) error {
	const directory, objectCount = "probes", 8
	var creation, deletion errgroup.Group
	names := make([]string, objectCount)
	for index := range names {
		names[index] = fmt.Sprintf("%s/%016x", directory, rand.Uint64())
		creation.Go(func() error { return createEmptyObject(ctx, target, names[index]) })
	}
	err := creation.Wait()
	if err == nil {
		for _, err = range target.List(ctx, directory) {
			break
		}
	}
	for _, name := range names {
		deletion.Go(func() error { return target.Delete(ctx, name) })
	}
	return errors.Join(err, deletion.Wait())
}

// checkConditionalWrites creates one object twice. Without that protection two coordinators could publish the same cut.
func checkConditionalWrites(ctx context.Context, target bucket.Bucket) error {
	name := fmt.Sprintf("probe-%016x", rand.Uint64())
	if err := target.Create(ctx, name, []byte{1}); err != nil && !errors.Is(err, bucket.ErrExists) {
		return err
	}
	err := target.Create(ctx, name, []byte{2})
	if err == nil {
		err = errors.New("the bucket ignores conditional writes (If-None-Match), which an archive requires")
	} else if errors.Is(err, bucket.ErrExists) {
		err = nil
	}
	return errors.Join(err, target.Delete(ctx, name))
}

// GetID returns a random number that is the same under every URL of the archive.
func (a *Archive) GetID() uint64 { return a.descriptor.ID }

// GetClusterID returns the cluster whose history this is.
func (a *Archive) GetClusterID() uint64 { return a.descriptor.ClusterID }

// createEmptyObject makes sure that name exists, which is all that the object says. It takes no block, so a full volume can raise its horizons.
func createEmptyObject(ctx context.Context, target bucket.Bucket, name string) error {
	if err := target.Create(ctx, name, nil); !errors.Is(err, bucket.ErrExists) {
		return err
	}
	return nil
}

// createObject stores value as JSON in a zstd frame, which has a checksum.
func createObject(ctx context.Context, target bucket.Bucket, name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return target.Create(ctx, name, datafile.AppendBlock(nil, encoded))
}

// readObject reverses createObject.
func (a *Archive) readObject(ctx context.Context, name string, value any) error {
	data, err := a.bucket.Read(ctx, name)
	if err != nil {
		return err
	}
	if data, err = datafile.DecodeBlock(data); err == nil {
		err = json.Unmarshal(data, value)
	}
	if err != nil {
		return fmt.Errorf("%w: object %s: %w", ErrDamaged, name, err)
	}
	return nil
}
