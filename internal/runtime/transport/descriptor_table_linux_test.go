package transport

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
)

func TestListeningGrowsTheDescriptorTable(t *testing.T) {
	loop := NewLoop()
	defer loop.Close()
	_, err := NewNetwork(loop, Config{}).Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, err := os.ReadFile("/proc/self/status")
		require.NoError(t, err)
		_, text, _ := strings.Cut(string(status), "FDSize:")
		var tableLength int
		_, err = fmt.Sscan(text, &tableLength)
		require.NoError(t, err)
		require.GreaterOrEqual(t, tableLength, min(descriptorTableLength, connlimit.GetDescriptorLimit()))
	}, time.Minute, 10*time.Millisecond)
}
