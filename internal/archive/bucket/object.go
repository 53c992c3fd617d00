package bucket

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// An upload holds one part in memory, and takes no data while it sends that. So parts start at the least size that S3 accepts,
// and each is larger than the last. An object has at most 10,000 parts, so 1.3 TB.
const firstPartBytes, partGrowthBytes = 5 << 20, 25 << 10

// abortTimeout bounds the request that frees the parts of a failed upload.
const abortTimeout = 10 * time.Second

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
	upload := &partWriter{ctx: ctx, parent: parent, name: name}
	if err = parent.runRequest(ctx, name, 0, func(ctx context.Context) (err error) {
		upload.id, err = parent.client.NewMultipartUpload(ctx, parent.name, parent.getKey(name), minio.PutObjectOptions{})
		return err
	}); err != nil {
		return err
	}
	if err = write(upload); err == nil {
		err = upload.sendPart()
	}
	if err == nil {
		// A repetition would fail if the first request has taken effect.
		completionContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		_, err = parent.client.CompleteMultipartUpload(completionContext, parent.name, parent.getKey(name), upload.id, upload.parts, minio.PutObjectOptions{})
		err = parent.convertError(name, err)
	}
	if err != nil {
		abortContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = parent.client.AbortMultipartUpload(abortContext, parent.name, parent.getKey(name), upload.id) // The caller has the error that matters.
	}
	return err
}

// partWriter is a multipart upload.
type partWriter struct {
	ctx      context.Context
	parent   *s3Bucket
	name, id string
	parts    []minio.CompletePart
	// buffer is the next part.
	buffer []byte
}

// Write sends the buffer first if that is a whole part, so that the last part is not empty.
func (w *partWriter) Write(data []byte) (int, error) {
	if len(w.buffer) >= firstPartBytes+len(w.parts)*partGrowthBytes {
		if err := w.sendPart(); err != nil {
			return 0, err
		}
	}
	w.buffer = append(w.buffer, data...)
	return len(data), nil
}

func (w *partWriter) sendPart() error {
	digest := md5.Sum(w.buffer)
	options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(digest[:]), DisableContentSha256: true}
	return w.parent.runRequest(w.ctx, w.name, int64(len(w.buffer)), func(ctx context.Context) error {
		part, err := w.parent.client.PutObjectPart(ctx, w.parent.name, w.parent.getKey(w.name), w.id, len(w.parts)+1, bytes.NewReader(w.buffer), int64(len(w.buffer)), options)
		if err == nil {
			w.parts, w.buffer = append(w.parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag}), w.buffer[:0]
		}
		return err
	})
}
