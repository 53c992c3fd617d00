package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client"
)

func TestToolLeaseOutlastsAPauseOfTheTimeoutBeforeARenewal(t *testing.T) {
	for timeout, expectedPause := range map[time.Duration]time.Duration{
		time.Second: 10 * time.Second, time.Minute: time.Minute, time.Hour: 10 * time.Minute, 0: 10 * time.Minute,
	} {
		var options client.WriterOptions
		WithToolLease(timeout, false)(&options)
		renewalInterval := options.Lease / 4
		require.Equal(t, expectedPause, options.Lease-renewalInterval, "timeout %v", timeout)
	}
}
