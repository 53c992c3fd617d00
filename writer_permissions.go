package ringkv

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// getPermissions returns what both the client's credential and caller, which may be nil, permit.
func (w *Writer) getPermissions(caller *security.Identity) (permissions writer.Permissions) {
	var identities []security.Identity
	if w.client.credentials != nil {
		identities = append(identities, w.client.credentials.GetIdentity())
	}
	if caller != nil {
		identities = append(identities, *caller)
		if !caller.CanUseAllWriters() {
			// The node adds the patterns of the client's credential.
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
