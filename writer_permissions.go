package ringkv

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// getPermissions returns what the client's credential, each of its connected relays, and caller, which may be nil, all permit.
// It is for a call whose first step cannot be undone, and whose later steps may pass through another relay.
func (w *Writer) getPermissions(caller *security.Identity) writer.Permissions {
	var relays []security.Identity
	if w.client.relays != nil {
		for _, certificate := range w.client.relays.ListCertificates() {
			relays = append(relays, security.GetCertificateIdentity(certificate))
		}
	}
	return w.intersectPermissions(caller, relays)
}

// intersectPermissions returns what the client's credential, identities, and caller, which may be nil, all permit.
func (w *Writer) intersectPermissions(caller *security.Identity, identities []security.Identity) (permissions writer.Permissions) {
	if w.client.credentials != nil {
		identities = append(identities, w.client.credentials.GetIdentity())
	}
	if caller != nil {
		identities = append(identities, *caller)
		if !caller.CanUseAllWriters() {
			// The node adds the patterns of a relay's credential, and the relay or the node those of the client's.
			permissions.WriterPatterns = [][]string{caller.WriterNames}
		}
	}
	checkAll := func(check func(security.Identity, string) error) func(string) error {
		return func(subject string) error {
			for _, identity := range identities {
				if err := check(identity, subject); err != nil {
					return err
				}
			}
			return nil
		}
	}
	if slices.ContainsFunc(identities, func(identity security.Identity) bool { return !identity.CanUseAllWriters() }) {
		permissions.CheckName = checkAll(security.Identity.CheckWriterName)
	}
	if slices.ContainsFunc(identities, func(identity security.Identity) bool { return !identity.CanWriteKey("") }) {
		permissions.CheckKey = checkAll(security.Identity.CheckKey)
	}
	return permissions
}
