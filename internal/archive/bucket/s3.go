package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"net/http"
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
	// A transfer gets timeoutPerByte beside its element of attemptTimeouts, up to requestTimeout. That lets the largest data file pass at 0.6 MB/s.
	requestTimeout, timeoutPerByte = 2 * time.Minute, 10 * time.Microsecond
	// pageObjectCount is the number of objects in one response to a listing.
	pageObjectCount = 1000
	// maxAttemptCount is low, since the callers that outlive an outage repeat their work anyway.
	maxAttemptCount    = 4
	maxIdleConnections = 256
)

type s3Bucket struct {
	client       minio.Core
	name, prefix string
	// attemptTimeouts has an element for each attempt of a request that stalls, or whose response ends early.
	attemptTimeouts []time.Duration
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
	attemptTimeouts := []time.Duration{10 * time.Second, 30 * time.Second, 80 * time.Second}
	return &s3Bucket{client: *client, name: name, prefix: strings.Trim(prefix, "/"), attemptTimeouts: attemptTimeouts}, nil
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

// IsOutage reports whether err says that the bucket is unreachable or failing, and not that it has refused the request.
func IsOutage(err error) bool {
	_, isOutage := errors.AsType[outageError](err)
	return isOutage || errors.Is(err, ErrTimeout)
}

// outageError is the failure of a request that was not refused.
type outageError struct{ error }

func (e outageError) Unwrap() error { return e.error }

// isRefusal reports whether the failure err of a request would recur until the request or the configuration changes.
func isRefusal(err error) bool {
	switch response := minio.ToErrorResponse(err); response.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return false
	case http.StatusNotFound:
		return response.XMLName.Local != ""
	default:
		_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
		return isUntrusted || response.StatusCode >= http.StatusMultipleChoices && response.StatusCode < http.StatusInternalServerError
	}
}

// runRequest calls attempt until it has a complete response. byteCount is the size of the transfer, as far as that is known.
func (b *s3Bucket) runRequest(ctx context.Context, name string, byteCount int64, attempt func(context.Context) error) (err error) {
	for _, timeout := range b.attemptTimeouts {
		timeout = min(timeout+time.Duration(byteCount)*timeoutPerByte, requestTimeout)
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		err = attempt(attemptContext)
		isTimedOut := attemptContext.Err() != nil
		cancel()
		// The library has already repeated a request that failed before the body of its response.
		_, isConnectionError := errors.AsType[*url.Error](err)
		if err == nil || ctx.Err() != nil || !isTimedOut && (isConnectionError || minio.ToErrorResponse(err).Code != "") {
			break
		}
		if isTimedOut {
			err = fmt.Errorf("%w within %v", ErrTimeout, timeout)
		}
	}
	isOutage := err != nil && !isRefusal(err)
	// The library gives that code to any 404, such as that of a gateway without a route.
	if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchKey && response.XMLName.Local == "" {
		err = errors.New("the response has status 404 and no error document of S3")
	}
	if err = b.convertError(name, err); isOutage && !errors.Is(err, ErrNotFound) {
		return outageError{err}
	}
	return err
}

func (b *s3Bucket) Create(ctx context.Context, name string, data []byte) error {
	// The server verifies the MD5 digest, so no second hash has to cover the data.
	options := minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true, SendContentMd5: true}
	options.SetMatchETagExcept("*")
	return b.runRequest(ctx, name, int64(len(data)), func(ctx context.Context) error {
		_, err := b.client.Client.PutObject(ctx, b.name, b.getKey(name), bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

func (b *s3Bucket) Read(ctx context.Context, name string) ([]byte, error) {
	return b.readObject(ctx, name, 0, minio.GetObjectOptions{})
}

func (b *s3Bucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return b.readVersion(ctx, name, "", offset, length)
}

// readVersion is ReadRange, and fails with ErrExists if the object has another ETag than etag, unless that is empty.
func (b *s3Bucket) readVersion(ctx context.Context, name, etag string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if etag != "" {
		options.Set("If-Match", `"`+etag+`"`)
	}
	if err := options.SetRange(offset, offset+length-1); err != nil {
		return nil, err
	}
	data, err := b.readObject(ctx, name, length, options)
	if err == nil && int64(len(data)) != length {
		err = b.convertError(name, ErrTruncated)
	}
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (b *s3Bucket) readObject(ctx context.Context, name string, expectedBytes int64, options minio.GetObjectOptions) (data []byte, err error) {
	err = b.runRequest(ctx, name, expectedBytes, func(ctx context.Context) error {
		body, info, _, err := b.client.GetObject(ctx, b.name, b.getKey(name), options)
		if err != nil {
			return err
		}
		defer body.Close()
		// A chunked response has no size. A body that ends early is an error of the read in either case.
		buffer := bytes.NewBuffer(make([]byte, 0, max(info.Size, expectedBytes)+bytes.MinRead))
		_, err = buffer.ReadFrom(body)
		data = buffer.Bytes()
		return err
	})
	return data, err
}

// List checks the order of a whole page before it yields the first object, since a caller may stop there.
func (b *s3Bucket) List(ctx context.Context, directory string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for lastName := ""; ; {
			page, err := b.listPage(ctx, directory, lastName)
			for index := 0; err == nil && index < len(page); index++ {
				if page[index].Name < lastName {
					err = b.convertError(directory, fmt.Errorf("%w: %q follows %q", ErrUnordered, page[index].Name, lastName))
				}
				lastName = page[index].Name
			}
			if err != nil {
				yield(Object{}, err)
				return
			}
			for _, object := range page {
				if !yield(object, nil) {
					return
				}
			}
			if len(page) < pageObjectCount {
				return
			}
		}
	}
}

// listPage returns up to pageObjectCount objects after lastName, which is empty for the first page.
func (b *s3Bucket) listPage(ctx context.Context, directory, lastName string) (page []Object, err error) {
	options := minio.ListObjectsOptions{Prefix: b.getKey(directory) + "/", Recursive: true}
	if lastName != "" {
		options.StartAfter = options.Prefix + lastName
	}
	err = b.runRequest(ctx, directory, 0, func(ctx context.Context) error {
		page = nil
		for info := range b.client.ListObjectsIter(ctx, b.name, options) {
			if page = append(page, Object{Name: strings.TrimPrefix(info.Key, options.Prefix), Bytes: info.Size}); info.Err != nil || len(page) == pageObjectCount {
				return info.Err
			}
		}
		// The library ends a canceled listing as if it were complete.
		return ctx.Err()
	})
	return page, err
}

func (b *s3Bucket) Delete(ctx context.Context, name string) error {
	return b.runRequest(ctx, name, 0, func(ctx context.Context) error {
		return b.client.RemoveObject(ctx, b.name, b.getKey(name), minio.RemoveObjectOptions{})
	})
}
