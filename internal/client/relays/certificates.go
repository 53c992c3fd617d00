package relays

import "crypto/x509"

// ListCertificates returns the certificates of the connected relays, any of which may forward the client's next request.
// While none is connected, it returns the last ones. It returns nil without TLS. It is safe on any goroutine, and the result is read-only.
func (s *Selector) ListCertificates() []*x509.Certificate {
	if certificates := s.certificates.Load(); certificates != nil {
		return *certificates
	}
	return nil
}

// updateCertificates follows the first answer of a link, and its end.
func (s *Selector) updateCertificates() {
	var certificates []*x509.Certificate
	for _, target := range s.relays {
		if target.link == nil || target.link.answeredProbeTime == 0 {
			continue
		}
		if secured, isSecured := target.link.connection.(interface{ GetPeerCertificate() *x509.Certificate }); isSecured && secured.GetPeerCertificate() != nil {
			certificates = append(certificates, secured.GetPeerCertificate())
		}
	}
	if certificates != nil {
		s.certificates.Store(&certificates)
	}
}
