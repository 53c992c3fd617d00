package bucket

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive/archivetest"
)

func TestObjectReaderRequestsOnlyTheBytesOfEachRead(t *testing.T) {
	ranges := make(chan string, 8)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			ranges <- request.Header.Get("Range")
		}
		http.ServeContent(response, request, "", time.Now(), bytes.NewReader([]byte("0123456789")))
	}))
	defer server.Close()
	(&archivetest.MinIO{Address: server.Listener.Addr().String()}).SetEnvironment(t)
	object, _, err := OpenObject(t.Context(), "s3://backups/object")
	require.NoError(t, err)
	for _, test := range []struct {
		offset                      int64
		expectedData, expectedRange string
		expectedError               error
	}{{5, "567", "bytes=5-7", nil}, {0, "012", "bytes=0-2", nil}, {8, "89", "bytes=8-9", io.EOF}} {
		data := make([]byte, 3)
		count, err := object.ReadAt(data, test.offset)
		require.Equal(t, test.expectedError, err)
		require.Equal(t, test.expectedData, string(data[:count]))
		require.Equal(t, test.expectedRange, <-ranges)
	}
	_, err = object.ReadAt(make([]byte, 1), 10)
	require.Equal(t, io.EOF, err)
	require.Empty(t, ranges)
}
