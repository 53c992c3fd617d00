package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/admission"
)

// The node could answer all of them in a second, and none can have a smaller window.
func TestTenThousandClientsWithOneRequestEachAreNotRefused(t *testing.T) {
	path := newWritePath(100*time.Microsecond, time.Millisecond)
	controller := admission.New(path.loop, path, admission.Limits{})
	var clients []*testClient
	for range 10_000 {
		clients = append(clients, path.startClient(controller, 500, 1))
	}
	require.Positive(t, path.measure(3*time.Second, clients...))
	require.Zero(t, controller.GetStats().RequestsShed, "the node refuses requests within their windows")
}
