// Package archivetest runs an S3-compatible server for tests.
package archivetest

import (
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/localcluster"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

const (
	accessKey  = "ringkv-test"
	secretKey  = "ringkv-test-secret"
	region     = "us-east-1"
	bucketName = "archives"
)

// MinIO is a server on the loopback interface, with one empty bucket.
type MinIO struct {
	*localcluster.Process
	// URL names a prefix in the bucket.
	URL string
	// Address is HOST:PORT.
	Address string
}

// StartMinIO runs the program minio until the test ends.
func StartMinIO(t testing.TB) *MinIO {
	t.Helper()
	testutil.RequirePrograms(t, "minio")
	addresses, err := localcluster.AllocateAddresses(1)
	require.NoError(t, err)
	directory := t.TempDir()
	command := exec.Command("minio", "server", "--quiet", "--address", addresses[0], filepath.Join(directory, "data"))
	command.Env = []string{
		"HOME=" + directory, "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=on",
	}
	process, err := localcluster.StartWithLog(command, filepath.Join(directory, "log"))
	require.NoError(t, err)
	t.Cleanup(func() { localcluster.Stop(syscall.SIGKILL, process) })
	client, err := minio.New(addresses[0], &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return client.MakeBucket(t.Context(), bucketName, minio.MakeBucketOptions{}) == nil }, 2*time.Minute, 20*time.Millisecond)
	return &MinIO{Process: process, URL: "s3://" + bucketName + "/test", Address: addresses[0]}
}

// GetEnvironment returns the variables with which a process reaches the server.
func (m *MinIO) GetEnvironment() []string {
	return []string{"AWS_ENDPOINT_URL_S3=http://" + m.Address, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_SESSION_TOKEN=", "AWS_REGION=" + region}
}

// SetEnvironment sets those variables in this process, until the test ends. The test cannot be parallel.
func (m *MinIO) SetEnvironment(t testing.TB) {
	for _, assignment := range m.GetEnvironment() {
		name, value, _ := strings.Cut(assignment, "=")
		t.Setenv(name, value)
	}
}
