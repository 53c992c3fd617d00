// Package monitor serves the HTTP port of a node or an agent: metrics, health
// checks, profiles and an optional status page.
package monitor

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/helmsgate/ringkv/internal/runtime/connlimit"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const (
	defaultMaxConnections = 256
	readTimeout           = 10 * time.Second
	writeTimeout          = time.Minute
	idleTimeout           = 2 * time.Minute
)

// Config configures a Server.
type Config struct {
	Address string
	// Credentials, unless nil, selects TLS. Every path except /health and /ready
	// then needs a credential of the cluster.
	Credentials *security.Credentials
	// IsInsecure allows plaintext on an address other than loopback.
	IsInsecure bool
	Logger     *slog.Logger
	// CheckHealth and CheckReady return the reason for a failure of /health and /ready.
	CheckHealth, CheckReady func(context.Context) error
	// StatusPage serves /, unless it is nil.
	StatusPage http.Handler
	// MaxConnections (256, or a sixteenth of the descriptor limit) limits the open connections. A further one replaces the oldest that is idle or has no credential.
	MaxConnections int
}

// Server is a running HTTP port.
type Server struct {
	// Registry holds the metrics of /metrics. It starts with the process's metrics.
	Registry *prometheus.Registry
	server   *http.Server
	listener net.Listener
}

// Start listens on config.Address. The caller must Close the result.
func Start(config Config) (*Server, error) {
	if err := config.Credentials.CheckListenAddress(config.Address, config.IsInsecure); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", config.Address)
	if err != nil {
		return nil, err
	}
	s := &Server{Registry: newRegistry(config.Credentials), listener: &limitedListener{Listener: listener, maxCount: cmp.Or(config.MaxConnections, min(connlimit.GetDescriptorLimit()/16, defaultMaxConnections))}}
	if tlsConfig := config.Credentials.GetHTTPTLS(); tlsConfig != nil {
		s.listener = tls.NewListener(s.listener, tlsConfig)
	}
	mux := http.NewServeMux()
	if config.StatusPage != nil {
		mux.Handle("GET /{$}", config.StatusPage)
	}
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.Registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /health", newCheckHandler(config.CheckHealth))
	mux.Handle("GET /ready", newCheckHandler(config.CheckReady))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	publicPaths := []string{"/health", "/ready"}
	trust := &trustWatcher{}
	s.server = &http.Server{
		Handler: config.Credentials.AuthorizeHTTP(pinConnections(mux, publicPaths...), publicPaths...),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return trust.addConnection(addSlotToContext(ctx, connection), connection)
		},
		ConnState:         trust.handleState,
		ReadHeaderTimeout: readTimeout,
		WriteTimeout:      writeTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	go func() {
		if err := s.server.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
			config.Logger.Error("the HTTP port has stopped", "address", config.Address, "error", err)
		}
	}()
	return s, nil
}

// Close frees the port and ends all requests.
func (s *Server) Close() error {
	err := s.server.Close()
	_ = s.listener.Close() // The server has closed it, unless Serve had not begun.
	return err
}

func newRegistry(credentials *security.Credentials) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	if credentials != nil {
		registry.MustRegister(prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "ringkv_credential_expiry_timestamp_seconds", Help: "Unix time at which the process's credential expires."},
			func() float64 { return float64(credentials.GetExpiry().Unix()) }))
	}
	return registry
}

func newCheckHandler(check func(context.Context) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if err := check(request.Context()); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(response, "ok\n") // A failed write means that the client has gone.
	}
}
