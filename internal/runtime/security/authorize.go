package security

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// ErrDenied reports a message that the sender's credential does not allow.
var ErrDenied = wire.ErrDenied

const maxCachedIdentities = 4096

// authenticatedConnection is a connection of the TCP transport.
type authenticatedConnection interface {
	GetPeerCertificate() *x509.Certificate
	GetRemoteAddress() string
}

type identityKey struct{ role, permissions string }

type authorizer struct {
	handler eventloop.Handler
	logger  *slog.Logger
	// identities caches parsed permissions. It holds nothing for each connection,
	// because handler may close one without telling the authorizer.
	identities map[identityKey]*Identity
	denials    DenialLog
}

// Authorize returns a handler for accepted connections that passes to handler only
// what the sender's credential allows. A denied request that has a status in its
// reply gets [wire.StatusDenied]; any other gets a [wire.Refusal], which ends the
// connection. Without credentials it returns handler. logger may be nil.
func (c *Credentials) Authorize(handler eventloop.Handler, logger *slog.Logger) eventloop.Handler {
	if c == nil {
		return handler
	}
	return &authorizer{handler: handler, logger: cmp.Or(logger, c.logger), identities: map[identityKey]*Identity{}}
}

func (a *authorizer) HandleClose(connection eventloop.Connection, cause error) {
	a.handler.HandleClose(connection, cause)
}

func (a *authorizer) HandleMessage(connection eventloop.Connection, message wire.Message) {
	peer, isAuthenticated := connection.(authenticatedConnection)
	if !isAuthenticated || peer.GetPeerCertificate() == nil {
		a.refuse(connection, fmt.Errorf("%w: the connection has no certificate", ErrDenied))
		return
	}
	certificate := peer.GetPeerCertificate()
	identity := a.getIdentity(certificate)
	if identity.canSend(message) {
		a.handler.HandleMessage(connection, identity.restrictAdoption(message))
		return
	}
	cause := fmt.Errorf("%w: credential %q with role %q may not %s", ErrDenied, certificate.Subject.CommonName, identity.Role, describeRequest(message))
	a.denials.LogDenial(a.logger, "request denied", peer.GetRemoteAddress(), cause)
	if reply := newDeniedReply(message); reply != nil {
		connection.Send(reply)
	} else {
		a.refuse(connection, cause)
	}
}

func (a *authorizer) refuse(connection eventloop.Connection, cause error) {
	connection.Send(&wire.Refusal{Reason: cause.Error()})
	connection.Close()
	a.handler.HandleClose(connection, cause)
}

// getIdentity returns the zero Identity for a certificate without a valid one.
func (a *authorizer) getIdentity(certificate *x509.Certificate) *Identity {
	uri := findIdentityURI(certificate)
	if uri == nil {
		return &Identity{}
	}
	key := identityKey{uri.Opaque, uri.RawQuery}
	if identity := a.identities[key]; identity != nil {
		return identity
	}
	if len(a.identities) >= maxCachedIdentities {
		clear(a.identities)
	}
	identity, _ := parseIdentity(certificate)
	a.identities[key] = &identity
	return &identity
}

// canSend is an allowlist: a new kind outside the read and operator blocks is for
// nodes only until it is listed here.
func (i *Identity) canSend(message wire.Message) bool {
	if i.Role == RoleNode || i.Role == "" {
		return i.Role == RoleNode
	}
	switch message := message.(type) {
	case *wire.Hello:
		return message.RelayAddress == "" || i.Role == RoleRelay
	case *wire.Refusal, *wire.InspectHealth, *wire.InspectActivity, *wire.RelayProbe, *wire.WindowRequest:
		return true
	case *wire.OpenChannel, *wire.CloseChannel, *wire.Forwarded:
		// The messages in a channel are checked again, by the authorizer of channels.
		return i.Role == RoleRelay
	case *wire.Command:
		return i.CanOperate() || i.canSendCommand(message)
	case *wire.Write:
		for written := range message.ListRecords {
			if owner := written.Owner.Name; !i.canWriteRecord(written) || owner != "" && !i.CanUseWriter(owner) {
				return false
			}
		}
		return message.Writer == record.NamelessWriter || i.CanUseWriter(message.Writer.Name)
	case *wire.Prepare:
		return (message.Writer == record.NamelessWriter || i.CanUseWriter(message.Writer.Name)) && i.CanWriteKey(message.Key)
	case *wire.ForceAcquire:
		return i.CanUseWriter(message.Writer.Name) &&
			!slices.ContainsFunc(message.Members, func(member wire.KeyGeneration) bool { return !i.CanWriteKey(member.Key) })
	case *wire.OpenWriter:
		return i.CanUseWriter(message.Name)
	case *wire.Fence:
		return i.CanUseWriter(message.Writer.Name) && !slices.ContainsFunc(message.Following, func(next record.Writer) bool { return !i.CanUseWriter(next.Name) })
	case *wire.ListOwned:
		return i.CanUseWriter(message.Writer.Name) && (message.Adopted.Name == "" || i.CanUseWriter(message.Adopted.Name)) &&
			!slices.ContainsFunc(message.Following, func(adopted record.Writer) bool { return !i.CanUseWriter(adopted.Name) })
	case *wire.RenewLeases:
		return i.CanOperate() || !slices.ContainsFunc(message.Writers, func(renewed record.Writer) bool { return !i.CanUseWriter(renewed.Name) })
	case *wire.CloseWriter:
		return i.CanUseWriter(message.Writer.Name)
	case *wire.InspectWriters:
		return i.CanOperate() || message.Name != "" && i.CanUseWriter(message.Name)
	}
	kind := message.Kind()
	return kind.IsRead() || i.CanOperate() && kind.IsOperator()
}

// restrictAdoption returns message, or a copy of an adoption with the writer names of i. Only the controller knows the names that it takes.
func (i *Identity) restrictAdoption(message wire.Message) wire.Message {
	command, isCommand := message.(*wire.Command)
	if !isCommand || command.Action != wire.ActionAdopt || i.CanUseAllWriters() {
		return message
	}
	restricted := *command
	restricted.WriterPatterns = append(slices.Clip(command.WriterPatterns), i.WriterNames)
	return &restricted
}

// canSendCommand decides for a credential that is not an operator's.
func (i *Identity) canSendCommand(command *wire.Command) bool {
	switch command.Action {
	case wire.ActionStatus, wire.ActionDescribeDiskWait, wire.ActionWatchWriters, wire.ActionListAdoptions, wire.ActionGetStandbyLag:
		return true
	case wire.ActionRenewLease, wire.ActionCloseWriter:
		return i.CanUseWriter(command.Writer.Name)
	case wire.ActionSkipVersions:
		return i.CanUseWriter(command.Name)
	case wire.ActionAdopt:
		return i.CanUseWriter(command.Writer.Name) && i.CanUseWriter(command.Name)
	default:
		return false
	}
}

// describeRequest returns a verb phrase for a denied request.
func describeRequest(request wire.Message) string {
	const writeFormat = "write key %.64q as writer %.64q"
	const writerFormat = "use writer name %.64q"
	switch request := request.(type) {
	case *wire.Write:
		return fmt.Sprintf(writeFormat, request.Record.Key, request.Writer.Name)
	case *wire.Prepare:
		return fmt.Sprintf(writeFormat, request.Key, request.Writer.Name)
	case *wire.OpenWriter:
		return fmt.Sprintf(writerFormat, request.Name)
	case *wire.Command:
		if request.Action.IsTakeover() {
			return fmt.Sprintf("%s as writer %.64q", request.Action, request.Writer.Name)
		}
	case *wire.InspectWriters:
		if request.Name != "" {
			return fmt.Sprintf(writerFormat, request.Name)
		}
	}
	if request.Kind().IsOperator() {
		return "run operator commands"
	}
	return fmt.Sprintf("send this message of kind %d (%T)", request.Kind(), request)
}

func newDeniedReply(request wire.Message) wire.Message {
	switch request := request.(type) {
	case *wire.Write:
		return &wire.WriteReply{RequestID: request.RequestID, Status: wire.StatusDenied}
	case *wire.ForceAcquire:
		return &wire.ForceAcquireReply{RequestID: request.RequestID, Status: wire.StatusDenied}
	case *wire.Prepare:
		return &wire.PrepareReply{RequestID: request.RequestID, Status: wire.StatusDenied}
	case *wire.OpenWriter:
		return &wire.OpenWriterReply{RequestID: request.RequestID, Status: wire.StatusDenied}
	case *wire.Fence:
		return &wire.FenceReply{RequestID: request.RequestID, Status: wire.StatusDenied}
	case *wire.RenewLeases:
		return &wire.RenewLeasesReply{RequestID: request.RequestID, Status: wire.StatusDenied}
	case *wire.ListOwned:
		return &wire.ListOwnedReply{RequestID: request.RequestID, Status: wire.StatusDenied}
	case *wire.Command:
		if request.Action.IsTakeover() {
			return &wire.CommandReply{RequestID: request.RequestID, Status: wire.StatusDenied}
		}
	}
	return nil
}

// AuthorizeHTTP returns a handler that requires a credential of any role, except
// for publicPaths. Without credentials it returns handler.
func (c *Credentials) AuthorizeHTTP(handler http.Handler, publicPaths ...string) http.Handler {
	if c == nil {
		return handler
	}
	var denials DenialLog
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !slices.Contains(publicPaths, request.URL.Path) {
			if err := checkHTTPPeer(request); err != nil {
				denials.LogDenial(c.logger, "HTTP request denied", request.RemoteAddr, err)
				http.Error(response, fmt.Sprintf("%s: %s", ErrDenied, err), http.StatusForbidden)
				return
			}
		}
		handler.ServeHTTP(response, request)
	})
}

func checkHTTPPeer(request *http.Request) error {
	if request.TLS == nil {
		return errors.New("the request did not use TLS")
	}
	_, err := GetPeerIdentity(*request.TLS)
	return err
}
