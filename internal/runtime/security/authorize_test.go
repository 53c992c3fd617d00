package security

import (
	"bytes"
	"crypto/tls"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// eventHandler queues each message or close cause, and echoes messages if isEcho.
type eventHandler struct {
	events chan any
	isEcho bool
}

func (h *eventHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	h.events <- wire.Retain(message)
	if h.isEcho {
		connection.Send(message)
	}
}

func (h *eventHandler) HandleClose(_ eventloop.Connection, cause error) { h.events <- cause }

func (h *eventHandler) receiveEvent(t *testing.T) any {
	t.Helper()
	select {
	case event := <-h.events:
		return event
	case <-time.After(20 * time.Second):
		t.Fatal("received no event within 20s")
		return nil
	}
}

func (h *eventHandler) expectClose(t *testing.T, expected error, expectedText string) {
	t.Helper()
	cause, _ := h.receiveEvent(t).(error)
	require.ErrorIs(t, cause, expected)
	require.ErrorContains(t, cause, expectedText)
}

func startNetwork(t *testing.T, credentials *Credentials) (*transport.Loop, *transport.Network) {
	t.Helper()
	loop := transport.NewLoop()
	t.Cleanup(loop.Close)
	return loop, transport.NewNetwork(loop, transport.Config{ClientTLS: credentials.GetClientTLS(), ServerTLS: credentials.GetServerTLS()})
}

func startEchoServer(t *testing.T, credentials *Credentials) (string, *eventHandler) {
	t.Helper()
	_, network := startNetwork(t, credentials)
	handler := &eventHandler{events: make(chan any, 256), isEcho: true}
	listener, err := network.Listen("127.0.0.1:0", credentials.Authorize(handler, nil))
	require.NoError(t, err)
	return listener.GetAddress(), handler
}

func sendMessages(t *testing.T, credentials *Credentials, address string, messages ...wire.Message) *eventHandler {
	t.Helper()
	loop, network := startNetwork(t, credentials)
	handler := &eventHandler{events: make(chan any, 256)}
	loop.Call(func() {
		connection := network.Dial(address, handler)
		for _, message := range messages {
			connection.Send(message)
		}
	})
	return handler
}

func appendFile(t *testing.T, path, sourcePath string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	suffix, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.NoError(t, writePrivateFile(path, slices.Concat(content, suffix)))
}

func (c *testCluster) trustCluster(name string, other *testCluster) {
	appendFile(c.t, c.getPath(name), filepath.Join(other.directory, AuthorityCertificateFileName))
}

func TestMissingOrForeignCredentialsAreRefused(t *testing.T) {
	cluster, other := generateTestCluster(t), generateTestCluster(t)
	address, server := startEchoServer(t, cluster.loadCredentials("node"))
	sendMessages(t, nil, address, &wire.Hello{}).expectClose(t, transport.ErrCredentials, "requires credentials")
	sendMessages(t, other.loadCredentials("node"), address, &wire.Hello{}).expectClose(t, transport.ErrCredentials, "unknown authority")
	other.trustCluster("node", cluster)
	sendMessages(t, other.loadCredentials("node"), address, &wire.Hello{}).expectClose(t, transport.ErrCredentials, "unknown certificate authority")
	require.Empty(t, server.events)
}

func TestDialerAcceptsOnlyANode(t *testing.T) {
	cluster := generateTestCluster(t)
	for credentials, expectedText := range map[*Credentials]string{nil: "the peer has none", cluster.loadCredentials("operator"): `expected "node"`} {
		address, server := startEchoServer(t, credentials)
		sendMessages(t, cluster.loadCredentials("writer"), address, &wire.Hello{}).expectClose(t, transport.ErrCredentials, expectedText)
		require.Empty(t, server.events)
	}
}

func TestExpiryEndsConnectionsAndRenewalNeedsNoRestart(t *testing.T) {
	t.Parallel()
	cluster := generateTestCluster(t)
	address, _ := startEchoServer(t, cluster.loadCredentials("node"))
	identity := Identity{Name: "reader", Role: RoleReadOnly}
	credentials := cluster.issueCredentials(identity, 4*time.Second)
	client := sendMessages(t, credentials, address, &wire.Hello{})
	require.IsType(t, &wire.Hello{}, client.receiveEvent(t))
	require.IsType(t, &wire.Refusal{}, client.receiveEvent(t))
	client.expectClose(t, transport.ErrRefused, "expired")
	sendMessages(t, credentials, address, &wire.Hello{}).expectClose(t, transport.ErrCredentials, "expired certificate")
	cluster.issueCredentials(identity, time.Hour)
	require.IsType(t, &wire.Hello{}, sendMessages(t, credentials, address, &wire.Hello{}).receiveEvent(t))
}

func TestAuthorityRotatesWithoutRestart(t *testing.T) {
	previous, next := generateTestCluster(t), generateTestCluster(t)
	address, _ := startEchoServer(t, previous.loadCredentials("node"))
	previous.trustCluster("node", next)
	previous.trustCluster("writer", next)
	next.trustCluster("writer", previous)
	for _, cluster := range []*testCluster{previous, next} {
		require.IsType(t, &wire.Hello{}, sendMessages(t, cluster.loadCredentials("writer"), address, &wire.Hello{}).receiveEvent(t))
	}
	require.NoError(t, os.Rename(next.getPath("node"), previous.getPath("node")))
	require.IsType(t, &wire.Hello{}, sendMessages(t, next.loadCredentials("writer"), address, &wire.Hello{}).receiveEvent(t))
	sendMessages(t, previous.loadCredentials("writer"), address, &wire.Hello{}).expectClose(t, transport.ErrCredentials, "unknown certificate authority")
}

func newWrite(writerName, ownerName, key string) *wire.Write {
	header := record.Header{Version: record.Version{Generation: 1, Counter: 1}, Owner: record.Writer{Name: ownerName}}
	return &wire.Write{RequestID: 9, Writer: record.Writer{Name: writerName}, Record: record.Record{Key: key, Header: header}}
}

// newCommit returns first with the record of member as its second intent.
func newCommit(first, member *wire.Write) *wire.Write {
	first.Record.Transactional, first.Record.Chain = true, &record.IntentChain{NextKey: member.Record.Key}
	first.Members = []record.Record{member.Record}
	return first
}

func TestWriterIsLimitedToItsNamesAndPrefixes(t *testing.T) {
	cluster := generateTestCluster(t)
	credentials := cluster.issueCredentials(Identity{Name: "zone", Role: RoleWriter, WriterNames: []string{"zone-*", "market"}, KeyPrefixes: []string{"player/"}}, 0)
	address, server := startEchoServer(t, cluster.loadCredentials("node"))
	own, foreign := record.Writer{Name: "zone-1"}, record.Writer{Name: "market-2"}
	deniedWrite, deniedPrepare := &wire.WriteReply{RequestID: 9, Status: wire.StatusDenied}, &wire.PrepareReply{RequestID: 9, Status: wire.StatusDenied}
	deniedCommand := &wire.CommandReply{RequestID: 9, Status: wire.StatusDenied}
	for _, denied := range [][2]wire.Message{
		{newWrite("zone-1", "zone-1", "guild/1"), deniedWrite},
		{newWrite("guild", "", "player/1"), deniedWrite},
		{newCommit(newWrite("zone-1", "zone-1", "player/{1}"), newWrite("zone-1", "zone-1", "guild/{1}")), deniedWrite},
		{newCommit(newWrite("zone-1", "zone-1", "player/{1}a"), newWrite("zone-1", "guild", "player/{1}b")), deniedWrite},
		{newWrite("zone-1", "guild", "player/1"), deniedWrite},
		{&wire.Prepare{RequestID: 9, Writer: own, Key: "player"}, deniedPrepare},
		{&wire.Prepare{RequestID: 9, Writer: foreign, Key: "player/1"}, deniedPrepare},
		{&wire.OpenWriter{RequestID: 9, Name: "zone"}, &wire.OpenWriterReply{RequestID: 9, Status: wire.StatusDenied}},
		{&wire.Fence{RequestID: 9, Writer: own, Following: []record.Writer{own, foreign}}, &wire.FenceReply{RequestID: 9, Status: wire.StatusDenied}},
		{&wire.Fence{RequestID: 9, Writer: foreign}, &wire.FenceReply{RequestID: 9, Status: wire.StatusDenied}},
		{&wire.OpenWriter{RequestID: 9, Name: foreign.Name}, &wire.OpenWriterReply{RequestID: 9, Status: wire.StatusDenied}},
		{&wire.ListOwned{RequestID: 9, Writer: own, Following: []record.Writer{own, foreign}}, &wire.ListOwnedReply{RequestID: 9, Status: wire.StatusDenied}},
		{&wire.ListOwned{RequestID: 9, Writer: foreign}, &wire.ListOwnedReply{RequestID: 9, Status: wire.StatusDenied}},
		{&wire.ListOwned{RequestID: 9, Writer: own, Adopted: foreign}, &wire.ListOwnedReply{RequestID: 9, Status: wire.StatusDenied}},
		{&wire.Command{RequestID: 9, Action: wire.ActionAdopt, Writer: own, Name: foreign.Name}, deniedCommand},
		{&wire.Command{RequestID: 9, Action: wire.ActionAdopt, Writer: foreign, Name: own.Name}, deniedCommand},
		{&wire.Command{RequestID: 9, Action: wire.ActionRenewLease, Writer: foreign}, deniedCommand},
		{&wire.RenewLeases{RequestID: 9, Writers: []record.Writer{own, foreign}}, &wire.RenewLeasesReply{RequestID: 9, Status: wire.StatusDenied}},
		{&wire.Command{RequestID: 9, Action: wire.ActionCloseWriter, Writer: foreign}, deniedCommand},
		{&wire.ForceAcquire{Writer: foreign, Members: []wire.KeyGeneration{{Key: "player/1"}}}, &wire.ForceAcquireReply{Status: wire.StatusDenied}},
		{&wire.ForceAcquire{Writer: own, Members: []wire.KeyGeneration{{Key: "player/1"}, {Key: "guild/1"}}}, &wire.ForceAcquireReply{Status: wire.StatusDenied}},
	} {
		require.Equal(t, denied[1], sendMessages(t, credentials, address, denied[0]).receiveEvent(t))
	}
	require.Empty(t, server.events)

	allowed := []wire.Message{
		newWrite("zone-1", "zone-1", "player/1"), newWrite("market", "", "player/"), &wire.Prepare{Writer: own, Key: "player/1"},
		&wire.OpenWriter{Name: "market"}, &wire.Fence{Writer: own}, &wire.ListOwned{Writer: own}, &wire.CloseWriter{Writer: own},
		&wire.OpenWriter{Name: "market"}, &wire.ListOwned{Writer: own, Following: []record.Writer{own}},
		&wire.ForceAcquire{Writer: own, Members: []wire.KeyGeneration{{Key: "player/1"}}},
		&wire.InspectWriters{Name: own.Name}, &wire.Command{Action: wire.ActionAdopt, Writer: own, Name: "zone-2"},
		&wire.RenewLeases{Writers: []record.Writer{own}},
		&wire.Command{Action: wire.ActionRenewLease, Writer: own}, &wire.Command{Action: wire.ActionCloseWriter, Writer: own},
	}
	client := sendMessages(t, credentials, address, allowed...)
	for _, message := range allowed {
		if command, isCommand := message.(*wire.Command); isCommand && command.Action == wire.ActionAdopt {
			message = &wire.Command{Action: wire.ActionAdopt, Writer: own, Name: "zone-2", WriterPatterns: [][]string{{"zone-*", "market"}}}
		}
		require.Equal(t, message, client.receiveEvent(t))
	}
}

func TestOnlyARelayListsItselfAsOne(t *testing.T) {
	heartbeat := &wire.Hello{IsCheckOnly: true, RelayAddress: "relay1:7100"}
	for role, isAllowed := range map[Role]bool{RoleRelay: true, RoleWriter: false, RoleReadOnly: false} {
		require.Equal(t, isAllowed, (&Identity{Role: role}).canSend(heartbeat), role)
	}
}

func TestRolesAllowOnlyTheirKinds(t *testing.T) {
	cluster := generateTestCluster(t)
	address, server := startEchoServer(t, cluster.loadCredentials("node"))
	for _, testCase := range []struct {
		message wire.Message
		// allowedRoles is mostly a prefix of allRoles, which is in descending order of access.
		allowedRoles []Role
	}{
		{&wire.RingUpdate{}, allRoles[:1]}, {&wire.Suspicion{}, allRoles[:1]}, {&wire.RaftEnvelope{}, allRoles[:1]},
		{&wire.Command{Action: wire.ActionStatus}, allRoles}, {&wire.InspectHealth{}, allRoles}, {&wire.SnapshotCommand{}, allRoles[:2]},
		{&wire.Command{Action: wire.ActionWatchWriters}, allRoles}, {&wire.Command{Action: wire.ActionDescribeDiskWait}, allRoles},
		{&wire.Command{Action: wire.ActionLeave}, allRoles[:2]}, {&wire.Command{}, allRoles[:2]}, {&wire.Scrub{}, allRoles[:2]}, {&wire.InspectWriters{}, allRoles[:2]},
		{&wire.CloseWriter{Writer: record.Writer{Name: "zone"}}, allRoles[:4]},
		{&wire.OpenChannel{}, []Role{RoleNode, RoleRelay}}, {&wire.CloseChannel{}, []Role{RoleNode, RoleRelay}},
		{&wire.Hello{}, allRoles}, {&wire.Read{}, allRoles}, {&wire.FeedPull{}, allRoles},
	} {
		for _, role := range allRoles {
			client := sendMessages(t, cluster.loadCredentials(string(role)), address, testCase.message)
			if slices.Contains(testCase.allowedRoles, role) {
				require.IsType(t, testCase.message, client.receiveEvent(t), role)
				require.IsType(t, testCase.message, server.receiveEvent(t), role)
				continue
			}
			require.IsType(t, &wire.Refusal{}, client.receiveEvent(t), role)
			client.expectClose(t, transport.ErrRefused, string(role))
			server.expectClose(t, ErrDenied, string(role))
		}
	}
	client := sendMessages(t, cluster.loadCredentials("read-only"), address, newWrite("zone", "", "key"))
	require.Equal(t, &wire.WriteReply{RequestID: 9, Status: wire.StatusDenied}, client.receiveEvent(t))
}

// kindMessage is a message of any kind, registered or not.
type kindMessage wire.Kind

func (m kindMessage) Kind() wire.Kind     { return wire.Kind(m) }
func (kindMessage) Transcode(*wire.Codec) {}

func TestOnlyNodesSpeakTheNodeProtocol(t *testing.T) {
	for kind := kindMessage(40); kind < 80; kind++ {
		for _, role := range append([]Role{""}, allRoles...) {
			identity := Identity{Role: role, WriterNames: []string{"*"}, KeyPrefixes: []string{""}}
			require.Equal(t, role == RoleNode, identity.canSend(kind), "role %q, kind %d", role, kind)
		}
	}
}

func TestHTTPRequiresACredentialOutsidePublicPaths(t *testing.T) {
	cluster, other := generateTestCluster(t), generateTestCluster(t)
	node := cluster.loadCredentials("node")
	var logged bytes.Buffer
	node.logger = slog.New(slog.NewTextHandler(&logged, nil))
	server := httptest.NewUnstartedServer(node.AuthorizeHTTP(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), "/health"))
	server.Listener, server.Config.ErrorLog = tls.NewListener(server.Listener, node.GetHTTPTLS()), log.New(io.Discard, "", 0)
	server.Start()
	defer server.Close()
	getStatus := func(config *tls.Config, path string) (int, error) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+server.Listener.Addr().String()+path, nil)
		require.NoError(t, err)
		response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return 0, err
		}
		return response.StatusCode, response.Body.Close()
	}
	anonymous := &tls.Config{RootCAs: node.current.authorities, MinVersion: tls.VersionTLS13}
	for _, testCase := range []struct {
		config   *tls.Config
		path     string
		expected int
	}{
		{anonymous, "/health", http.StatusOK},
		{anonymous, "/metrics", http.StatusForbidden},
		{anonymous, "/health/../metrics", http.StatusForbidden},
		{cluster.loadCredentials("read-only").GetClientTLS(), "/metrics", http.StatusOK},
	} {
		status, err := getStatus(testCase.config, testCase.path)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, status, testCase.path)
	}
	other.trustCluster("operator", cluster)
	_, err := getStatus(other.loadCredentials("operator").GetClientTLS(), "/metrics")
	require.Error(t, err)
	server.Close()
	require.Contains(t, logged.String(), "HTTP request denied")
}
