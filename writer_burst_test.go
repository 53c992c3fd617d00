package ringkv_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	internalclient "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestTimersRunWhileTheLoopTakesABurstOfWrites(t *testing.T) {
	const writeCount = 20_000
	client, writer := startWriter(t, ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}, "zone")
	loop, isBlocked, isSubmitted, isInterleaved := internalclient.GetTarget(client).Loop, make(chan struct{}), make(chan struct{}), make(chan bool, 1)
	var probe func()
	probe = func() {
		if hasLast := writer.IsQueued(fmt.Sprint(writeCount - 1)); hasLast || writer.IsQueued("0") {
			isInterleaved <- !hasLast
		} else {
			loop.After(0, probe)
		}
	}
	go loop.Call(func() {
		close(isBlocked)
		<-isSubmitted
		probe()
	})
	<-isBlocked
	for index := range writeCount {
		writer.PutAsync(fmt.Sprint(index), nil)
	}
	close(isSubmitted)
	hasRun := <-isInterleaved
	require.NoError(t, writer.Flush(newSetupContext(t)))
	require.True(t, hasRun, "no timer ran during the burst")
}
