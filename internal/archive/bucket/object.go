package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// uploadPartBytes is held in memory. An object has at most 10,000 parts, so 1.3 TB.
const uploadPartBytes = 128 << 20

// openParent splits the URL of one object.
func openParent(url string) (parent *s3Bucket, name string, err error) {
	location, isS3 := strings.CutPrefix(url, "s3://")
	directory, name := path.Split(location)
	if !isS3 || directory == "" || name == "" {
		return nil, "", errors.New("the URL of an object must be s3://BUCKET/KEY")
	}
	parent, err = openS3(directory)
	return parent, name, err
}

// OpenObject returns the object at url, s3://BUCKET/KEY, and its size. A read fails if it has been replaced since.
func OpenObject(ctx context.Context, url string) (*minio.Object, int64, error) {
	parent, name, err := openParent(url)
	if err != nil {
		return nil, 0, err
	}
	object, err := parent.client.Client.GetObject(ctx, parent.name, parent.getKey(name), minio.GetObjectOptions{})
	if err != nil {
		return nil, 0, parent.convertError(name, err)
	}
	info, err := object.Stat()
	if err != nil {
		return nil, 0, errors.Join(parent.convertError(name, err), object.Close())
	}
	return object, info.Size, nil
}

// UploadObject replaces the object at url, s3://BUCKET/KEY, by what write produces, unless that fails.
func UploadObject(ctx context.Context, url string, write func(io.Writer) error) error {
	parent, name, err := openParent(url)
	if err != nil {
		return err
	}
	input, output := io.Pipe()
	var upload errgroup.Group
	upload.Go(func() error {
		// The library aborts a failed upload with this context, so it must outlast a cancellation. The pipe passes that on.
		_, err := parent.client.Client.PutObject(context.WithoutCancel(ctx), parent.name, parent.getKey(name), input, -1,
			minio.PutObjectOptions{PartSize: uploadPartBytes, DisableContentSha256: true, SendContentMd5: true})
		err = parent.convertError(name, err)
		input.CloseWithError(err)
		return err
	})
	if err := write(output); err != nil {
		// The library would take a bare io.ErrUnexpectedEOF for the end of the data.
		output.CloseWithError(fmt.Errorf("write: %w", err))
		return cmp.Or(err, upload.Wait())
	}
	return errors.Join(output.Close(), upload.Wait())
}
