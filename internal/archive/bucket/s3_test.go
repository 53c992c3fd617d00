package bucket

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive/archivetest"
)

func countObjects(t *testing.T, source Bucket, directory string) (count int, err error) {
	for _, err := range source.List(t.Context(), directory) {
		if err != nil {
			return count, err
		}
		count++
	}
	return count, nil
}

func TestFaultyResponseGivesTheRightResultOrAnError(t *testing.T) {
	store := archivetest.StartServer(t).AddBucket("faults")
	source, err := openS3("faults")
	require.NoError(t, err)
	const objectCount = pageObjectCount + 2
	for index := range objectCount {
		require.NoError(t, source.Create(t.Context(), fmt.Sprint("a/", index), []byte("0123456789")))
	}
	requests := map[string]func() (any, error){
		"0123456789": func() (any, error) { data, err := source.Read(t.Context(), "a/1"); return string(data), err },
		"2345":       func() (any, error) { data, err := source.ReadRange(t.Context(), "a/1", 2, 4); return string(data), err },
		"789": func() (any, error) {
			data := make([]byte, 3)
			_, err := (&ObjectReader{ctx: t.Context(), parent: source, name: "a/1", size: 10}).ReadAt(data, 7)
			return string(data), err
		},
		"1002": func() (any, error) { return countObjects(t, source, "a") },
	}
	for expected, runRequest := range requests {
		source.attemptTimeouts = []time.Duration{50 * time.Millisecond, time.Minute, time.Minute}
		for _, fault := range []archivetest.Fault{archivetest.Stall, archivetest.CloseInBody, archivetest.OmitLength} {
			store.SetFaults(func() (next archivetest.Fault) { next, fault = fault, archivetest.NoFault; return next })
			actual, err := runRequest()
			require.NoError(t, err)
			require.Equal(t, expected, fmt.Sprint(actual))
		}
		source.attemptTimeouts = []time.Duration{time.Minute}
		store.SetFaults(func() archivetest.Fault { return archivetest.GatewayNotFound })
		_, err = runRequest()
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrNotFound)

		source.attemptTimeouts = []time.Duration{time.Millisecond, 20 * time.Millisecond}
		store.SetFaults(func() archivetest.Fault { return archivetest.Stall })
		_, err = runRequest()
		require.ErrorIs(t, err, ErrTimeout)
	}
	source.attemptTimeouts = []time.Duration{time.Minute}
	store.SetFaults(func() archivetest.Fault { return archivetest.ReverseListing })
	count, err := countObjects(t, source, "a")
	require.ErrorIs(t, err, ErrUnordered)
	require.Zero(t, count, "a caller may take the first object for the lowest")
}

func TestOnlyARefusalIsNoOutage(t *testing.T) {
	formatError := func(code string) string { return "<Error><Code>" + code + "</Code></Error>" }
	for _, test := range []struct {
		status   int
		body     string
		isOutage bool
	}{
		{http.StatusOK, "truncated", true},
		{http.StatusNotFound, "no route", true},
		{http.StatusRequestTimeout, "", true},
		{http.StatusTooManyRequests, formatError("SlowDown"), true},
		{http.StatusBadGateway, "", true},
		{http.StatusForbidden, formatError("AccessDenied"), false},
		{http.StatusUnauthorized, "", false},
		{http.StatusNotFound, formatError("NoSuchBucket"), false},
		{http.StatusNotFound, formatError("NoSuchKey"), false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			if test.status == http.StatusOK {
				response.Header().Set("Content-Length", "100")
			}
			response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			response.WriteHeader(test.status)
			_, _ = io.WriteString(response, test.body)
		}))
		t.Cleanup(server.Close)
		(&archivetest.MinIO{Address: server.Listener.Addr().String()}).SetEnvironment(t)
		source, err := openS3("outages")
		require.NoError(t, err)
		_, err = source.Read(t.Context(), "a")
		require.Error(t, err)
		require.Equal(t, test.isOutage, IsOutage(err), "status %d: %v", test.status, err)
	}
}

func TestUnmountedDirectoryProvesNoAbsence(t *testing.T) {
	root := filepath.Join(t.TempDir(), "mount")
	require.NoError(t, (&directoryBucket{root: root}).Create(t.Context(), "marker", []byte{1}))
	source := RequireObject(&directoryBucket{root: root}, "marker")
	_, err := source.Read(t.Context(), "a/1")
	require.ErrorIs(t, err, ErrNotFound)

	require.NoError(t, os.RemoveAll(root))
	_, err = source.Read(t.Context(), "a/1")
	require.ErrorContains(t, err, "not mounted")
	require.NotErrorIs(t, err, ErrNotFound)
	_, err = countObjects(t, source, "a")
	require.ErrorContains(t, err, "not mounted")
	require.ErrorContains(t, source.Create(t.Context(), "a/1", []byte{1}), "not mounted")
}
