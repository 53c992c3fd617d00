package adoption

import "github.com/helmsgate/ringkv/internal/protocol/record"

// Resolver applies the adoptions that one writer knows to records. A copy does not see later adoptions.
type Resolver struct {
	identity  record.Writer
	adoptions record.Adoptions
}

// ResolveOwner returns header with the owner that the writer's adoptions give it.
// No adoption keeps a name from the ephemeral values of its predecessor, which only await their expiry.
func (r *Resolver) ResolveOwner(header record.Header) record.Header {
	if header.IsEphemeral && header.Owner.Name == r.identity.Name {
		return header
	}
	if name := r.adoptions.ResolveOwner(header.Owner); name != header.Owner.Name {
		header.Owner = record.Writer{Name: name}
	}
	return header
}

// IsOrphan reports whether newest is an ephemeral record of a fenced writer whose other keys this one
// inherits. The nodes are about to delete it.
func (r *Resolver) IsOrphan(newest record.Header) bool {
	return newest.IsEphemeral && newest.Owner != r.identity && r.ResolveOwner(newest).Owner.Name == r.identity.Name
}
