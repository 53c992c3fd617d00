package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// requestTimeout ends a transfer that has stalled. It lets the largest data file pass at 0.6 MB/s.
	requestTimeout = 2 * time.Minute
	// maxAttemptCount is low, since the callers that outlive an outage repeat their work anyway.
	maxAttemptCount    = 4
	maxIdleConnections = 256
)

type s3Bucket struct {
	client       minio.Core
	name, prefix string
}

// openS3 takes the endpoint, the region and the credentials from the variables and the file that the AWS tools read.
func openS3(location string) (*s3Bucket, error) {
	name, prefix, _ := strings.Cut(location, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("the URL must be s3://BUCKET/PREFIX: %w", err)
	}
	endpoint, err := url.Parse(strings.TrimSpace(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")))
	if err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("$AWS_ENDPOINT_URL must be http://HOST:PORT or https://HOST:PORT")
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnections
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(listCredentialProviders()), Secure: endpoint.Scheme == "https", Transport: transport,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, err
	}
	return &s3Bucket{client: *client, name: name, prefix: strings.Trim(prefix, "/")}, nil
}

// listCredentialProviders has the role of a container only if the environment names one. Otherwise
// that provider would ask the link-local metadata service, which nobody has configured.
func listCredentialProviders() []credentials.Provider {
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.EnvMinio{}, &credentials.FileAWSCredentials{}}
	if cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")) != "" {
		providers = append(providers, &credentials.IAM{})
	}
	return providers
}

func (b *s3Bucket) getKey(name string) string { return path.Join(b.prefix, name) }

func (b *s3Bucket) convertError(name string, err error) error {
	switch code := minio.ToErrorResponse(err).Code; {
	case err == nil:
		return nil
	case code == minio.NoSuchKey:
		err = ErrNotFound
	case code == minio.PreconditionFailed:
		err = ErrExists
	case code == minio.InvalidRange:
		err = ErrTruncated
	}
	return fmt.Errorf("s3://%s/%s: %w", b.name, b.getKey(name), err)
}

func (b *s3Bucket) Create(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// The server verifies the MD5 digest, so no second hash has to cover the data.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.Client.PutObject(ctx, b.name, b.getKey(name), bytes.NewReader(data), int64(len(data)), options)
	return b.convertError(name, err)
}

func (b *s3Bucket) Read(ctx context.Context, name string) ([]byte, error) {
	return b.readObject(ctx, name, minio.GetObjectOptions{})
}

func (b *s3Bucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	data, err := b.readObject(ctx, name, options)
	if err == nil && int64(len(data)) != length {
		return nil, b.convertError(name, ErrTruncated)
	}
	return data, err
}

func (b *s3Bucket) readObject(ctx context.Context, name string, options minio.GetObjectOptions) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, info, _, err := b.client.GetObject(ctx, b.name, b.getKey(name), options)
	if err != nil {
		return nil, b.convertError(name, err)
	}
	defer body.Close()
	data := make([]byte, max(info.Size, 0))
	_, err = io.ReadFull(body, data)
	return data, b.convertError(name, err)
}

func (b *s3Bucket) List(ctx context.Context, directory string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		prefix := b.getKey(directory) + "/"
		for info := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
			if !yield(Object{Name: strings.TrimPrefix(info.Key, prefix), Bytes: info.Size}, b.convertError(directory, info.Err)) || info.Err != nil {
				return
			}
		}
		// The library ends a canceled listing as if it were complete.
		if err := ctx.Err(); err != nil {
			yield(Object{}, err)
		}
	}
}

func (b *s3Bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return b.convertError(name, b.client.RemoveObject(ctx, b.name, b.getKey(name), minio.RemoveObjectOptions{}))
}
