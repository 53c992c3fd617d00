package archive

import (
	"context"
	"sync"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
)

// downloads has, by the name of a file, a function that waits for its content.
type downloads map[string]func() ([]byte, error)

// GetBytes returns the size of the files of b.
func (b *Batch) GetBytes() int64 { return b.runs.getBytes() }

// Prefetch starts to read all files of b into memory at once. Scan alone reads them one after another, each with three requests.
func (b *Batch) Prefetch(ctx context.Context) {
	for index := range b.runs.runs {
		run := &b.runs.runs[index]
		run.downloads = downloads{}
		for _, file := range run.Files {
			download := sync.OnceValues(func() ([]byte, error) { return b.runs.archive.bucket.ReadRange(ctx, file.Name, 0, file.Bytes) })
			run.downloads[file.Name] = download
			go func() { _, _ = download() }()
		}
	}
}

// prefetchedBucket answers from downloads where it can. Any other request goes to the bucket, and so gets its usual error.
type prefetchedBucket struct {
	bucket.Bucket
	downloads downloads
}

func (b prefetchedBucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if download := b.downloads[name]; download != nil {
		if data, err := download(); err == nil && offset+length <= int64(len(data)) {
			return data[offset : offset+length], nil
		}
	}
	return b.Bucket.ReadRange(ctx, name, offset, length)
}
