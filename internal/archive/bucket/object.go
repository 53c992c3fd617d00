package bucket

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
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

// ObjectReader reads one version of an object. Its requests end with the context of OpenObject.
type ObjectReader struct {
	ctx        context.Context
	parent     *s3Bucket
	name, etag string
	size       int64
}

// OpenObject returns the object at url, s3://BUCKET/KEY, and its size. A read fails if it has been replaced since.
func OpenObject(ctx context.Context, url string) (*ObjectReader, int64, error) {
	parent, name, err := openParent(url)
	if err != nil {
		return nil, 0, err
	}
	var info minio.ObjectInfo
	if err = parent.runRequest(ctx, name, 0, func(ctx context.Context) (err error) {
		// The response to a HEAD never has an error document.
		if info, err = parent.client.StatObject(ctx, parent.name, parent.getKey(name), minio.StatObjectOptions{}); minio.ToErrorResponse(err).Code == minio.NoSuchKey {
			return minio.ErrorResponse{XMLName: xml.Name{Local: "Error"}, Code: minio.NoSuchKey}
		}
		return err
	}); err != nil {
		return nil, 0, err
	}
	return &ObjectReader{ctx: ctx, parent: parent, name: name, etag: info.ETag, size: info.Size}, info.Size, nil
}

// ReadAt implements io.ReaderAt. Each call is one request for the bytes of data, so the caller buffers small reads.
func (r *ObjectReader) ReadAt(data []byte, offset int64) (count int, err error) {
	if length := min(int64(len(data)), r.size-offset); length > 0 {
		fetched, err := r.parent.readVersion(r.ctx, r.name, r.etag, offset, length)
		if errors.Is(err, ErrExists) {
			return 0, fmt.Errorf("the object %s was replaced while it was read", r.name)
		} else if err != nil {
			return 0, err
		}
		count = copy(data, fetched)
	}
	if count < len(data) {
		return count, io.EOF
	}
	return count, nil
}

// Close implements io.Closer. No connection stays open between two reads.
func (*ObjectReader) Close() error { return nil }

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
