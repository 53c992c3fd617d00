package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/archive/archivetest"
	"github.com/helmsgate/ringkv/internal/archive/bucket"
)

func listObjects(ctx context.Context, source bucket.Bucket, directory string) (objects []bucket.Object, err error) {
	for object, err := range source.List(ctx, directory) {
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
	return objects, nil
}

func checkContract(t *testing.T, url string) {
	ctx := t.Context()
	target, err := bucket.Open(url)
	require.NoError(t, err)
	_, err = target.Read(ctx, "a/absent")
	require.ErrorIs(t, err, bucket.ErrNotFound)
	_, err = target.ReadRange(ctx, "a/absent", 0, 1)
	require.ErrorIs(t, err, bucket.ErrNotFound)
	require.NoError(t, target.Delete(ctx, "a/absent"))

	for _, name := range []string{"a/2", "a/1", "ab/3"} {
		require.NoError(t, target.Create(ctx, name, []byte("012345")))
	}
	data, err := target.ReadRange(ctx, "a/1", 0, 1)
	require.NoError(t, err)
	require.Equal(t, "0", string(data))
	for _, offset := range []int64{4, 6, 9} {
		_, err = target.ReadRange(ctx, "a/1", offset, 3)
		require.ErrorIs(t, err, bucket.ErrTruncated)
	}
	objects, err := listObjects(ctx, target, "a")
	require.NoError(t, err)
	require.Equal(t, []bucket.Object{{Name: "1", Bytes: 6}, {Name: "2", Bytes: 6}}, objects)
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	_, err = listObjects(canceled, target, "a")
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, target.Delete(ctx, "ab/3"))
	objects, err = listObjects(ctx, target, "ab")
	require.NoError(t, err)
	require.Empty(t, objects)

	for race := range 5 {
		name, winners := fmt.Sprint("races/", race), make(chan []byte, 8)
		var group errgroup.Group
		for index := range cap(winners) {
			group.Go(func() error {
				data := bytes.Repeat([]byte{byte(index)}, 100_000)
				err := target.Create(ctx, name, data)
				if err == nil {
					winners <- data
				} else if errors.Is(err, bucket.ErrExists) {
					return nil
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
		require.Len(t, winners, 1)
		data, err := target.Read(ctx, name)
		require.NoError(t, err)
		require.Equal(t, <-winners, data)
	}
}

func TestDirectoryKeepsTheContract(t *testing.T) { checkContract(t, t.TempDir()+"/new/archive") }

func TestS3KeepsTheContract(t *testing.T) {
	server := archivetest.StartMinIO(t)
	server.SetEnvironment(t)
	checkContract(t, server.URL+"/")

	// Neither a missing bucket nor a wrong secret looks like a missing object.
	absent, err := bucket.Open("s3://absent-bucket")
	require.NoError(t, err)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
	denied, err := bucket.Open(server.URL)
	require.NoError(t, err)
	_, err = denied.Read(t.Context(), "a/1")
	require.ErrorContains(t, err, "signature")
	server.SetEnvironment(t)
	_, err = absent.Read(t.Context(), "a/1")
	require.ErrorContains(t, err, "bucket does not exist")
}

func TestOpenRefusesBadURLs(t *testing.T) {
	for _, url := range []string{"", "s3://", "s3:///prefix", "s3://a b/c", "gs://bucket/prefix", "https://127.0.0.1/bucket"} {
		_, err := bucket.Open(url)
		require.Error(t, err, url)
	}
	t.Setenv("AWS_ENDPOINT_URL_S3", "127.0.0.1:9000")
	_, err := bucket.Open("s3://bucket")
	require.ErrorContains(t, err, "$AWS_ENDPOINT_URL must be")
}
