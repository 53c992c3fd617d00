package standby

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The XML decoder returns io.EOF for an empty body, and the bucket's error wraps that.
func TestListingWithoutABodyIsNoEndOfTheStream(t *testing.T) {
	a := newTestArchive(t)
	a.publishCuts(2)
	var listingCount atomic.Int64
	files := http.StripPrefix("/bucket/archive", http.FileServer(http.Dir(a.url)))
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			listingCount.Add(1)
		} else {
			files.ServeHTTP(response, request)
		}
	}))
	defer server.Close()
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_REGION": "us-east-1", "AWS_ENDPOINT_URL": server.URL, "AWS_ENDPOINT_URL_S3": server.URL,
	} {
		t.Setenv(name, value)
	}
	var err error
	a.Archive, err = archive.Open(t.Context(), "s3://bucket/archive")
	require.NoError(t, err)

	s := a.openStream(wire.StandbyProgress{}, false)
	defer s.Close()
	_, err = receiveResult(t.Context(), s.pages)
	require.Error(t, err)
	require.NotErrorIs(t, err, follower.ErrEndOfStream)
	require.Positive(t, listingCount.Load())
}
