package ringkv

import (
	"context"
	"iter"
	"slices"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

// Scan is Writer.Scan for a caller whose identity, unless nil, restricts it beyond the client's credential.
func (a writerAccess) Scan(ctx context.Context, prefix string, caller *security.Identity) iter.Seq2[Item, error] {
	return a.writer.scanKeys(ctx, prefix, caller)
}

// Adopt is Writer.Adopt for a caller as in Scan.
func (a writerAccess) Adopt(ctx context.Context, name string, epoch uint64, caller *security.Identity) iter.Seq2[Item, error] {
	return a.writer.adoptKeys(ctx, name, epoch, caller)
}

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
