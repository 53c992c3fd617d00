package security

import "crypto/x509"

// IsTrustedWithCutNumbers reports whether certificate belongs to a process that chooses cut numbers, or passes on checked ones.
func IsTrustedWithCutNumbers(certificate *x509.Certificate) bool {
	identity, _ := parseIdentity(certificate) // An invalid identity has no role.
	return identity.CanOperate() || identity.Role == RoleRelay
}
