package backup

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestRedisCertificateNamesTheHostOfTheURLOrOfItsServer(t *testing.T) {
	// The certificate names example.com and 127.0.0.1, but not localhost.
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	authorities := x509.NewCertPool()
	authorities.AddCert(server.Certificate())
	dialServer := func(urlHost, serverHost string, authorities *x509.CertPool) error {
		address := strings.Replace(server.Listener.Addr().String(), "127.0.0.1", serverHost, 1)
		client := newPinnedClient(redis.Options{Addr: address, TLSConfig: &tls.Config{ServerName: urlHost, RootCAs: authorities}})
		defer func() { require.NoError(t, client.Close()) }()
		connection, err := client.Options().Dialer(t.Context(), "tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	}
	require.NoError(t, dialServer("example.com", "localhost", authorities))
	require.NoError(t, dialServer("seed.invalid", "127.0.0.1", authorities))
	require.ErrorAs(t, dialServer("seed.invalid", "localhost", authorities), &x509.HostnameError{})
	require.ErrorAs(t, dialServer("seed.invalid", "127.0.0.1", x509.NewCertPool()), &x509.UnknownAuthorityError{})
}
