package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

func TestFullNodeTakesDeletesButNoNewKey(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "held", testValue)
	full := c.nodes[1]
	c.world.RunFor(time.Second)
	full.disk.SetCapacity(full.disk.GetUsedBytes())
	for number := 0; !full.store.IsDiskFull(); number++ {
		c.put(2, fmt.Sprint("fill/", number), make([]byte, 1000))
	}
	require.NotEqual(t, wire.StatusOK, c.prepare(1, "refused", testWriter, record.AcquireImplicit).Status)
	require.Equal(t, wire.StatusOK, c.write(1, "held", generation, 2, nil))

	// The other two voters still have space. Neither their proposal nor a pull adds the key to the full node.
	require.Equal(t, wire.StatusOK, c.prepare(2, "absent", testWriter, record.AcquireImplicit).Status)
	hasKey := func() bool {
		_, isPresent := full.store.Get("absent")
		return isPresent
	}
	c.world.RunFor(2 * time.Second)
	require.False(t, hasKey())
	full.disk.SetCapacity(0)
	c.waitUntil("the key arrives once there is space", hasKey)
}
