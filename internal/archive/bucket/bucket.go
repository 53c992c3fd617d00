// Package bucket stores immutable objects in an S3-compatible bucket or in a directory.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
)

var (
	// ErrNotFound reports an object that does not exist.
	ErrNotFound = errors.New("the object does not exist")
	// ErrExists reports a name that is taken. A retried request can find its own first attempt.
	ErrExists = errors.New("the object already exists")
	// ErrTruncated reports an object that ends before the requested bytes do.
	ErrTruncated = errors.New("the object is truncated")
	// ErrTimeout reports a request of which the last attempt had no complete response in time.
	ErrTimeout = errors.New("the bucket does not answer")
	// ErrUnordered reports a listing whose names do not ascend.
	ErrUnordered = errors.New("the bucket does not list objects in ascending order, which an archive requires")
)

// Object is one element of a listing.
type Object struct {
	// Name is relative to the listed directory.
	Name  string
	Bytes int64
}

// Bucket is safe for concurrent use. Names are separated by slashes. Every call sees those that ended before it began.
type Bucket interface {
	// Create stores data durably under name, or fails with ErrExists. No reader sees a part of it under that name.
	Create(ctx context.Context, name string, data []byte) error
	// Read returns a whole object.
	Read(ctx context.Context, name string) ([]byte, error)
	// ReadRange returns length bytes from offset. length is positive.
	ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// List yields the objects of directory in ascending order, or fails with ErrUnordered. That includes the objects of an unfinished Create,
	// whose names continue after the intended one.
	List(ctx context.Context, directory string) iter.Seq2[Object, error]
	// Delete removes an object, if it exists.
	Delete(ctx context.Context, name string) error
}

// IsURL reports whether location names a bucket, and no file.
func IsURL(location string) bool { return strings.Contains(location, "://") }

// Open returns the bucket at url, which is s3://BUCKET/PREFIX or the path of a directory. It makes no request.
func Open(url string) (Bucket, error) {
	switch scheme, location, hasScheme := strings.Cut(url, "://"); {
	case url == "":
		return nil, errors.New("the URL is empty, expected s3://BUCKET/PREFIX or a directory")
	case !hasScheme:
		return &directoryBucket{root: url}, nil
	case scheme == "s3":
		return openS3(location)
	default:
		return nil, fmt.Errorf("the URL has the scheme %q, expected s3://BUCKET/PREFIX or a directory", scheme)
	}
}
