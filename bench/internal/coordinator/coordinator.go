// Package coordinator gives the load processes of one run a common clock and
// barriers. One process serves; all of them, that one included, are clients.
package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/bench/internal/target"
)

const (
	clockSampleCount  = 200
	maxBarrierCount   = 16
	readHeaderTimeout = 10 * time.Second
)

type barrier struct {
	arrivals   map[string]bool
	released   chan struct{}
	releasedAt time.Duration
}

// Server holds the reference clock and the barriers.
type Server struct {
	processCount int
	origin       time.Time
	listener     net.Listener
	httpServer   *http.Server

	mutex    sync.Mutex
	barriers map[string]*barrier
}

// Listen starts a server on address for processCount processes.
func Listen(address string, processCount int) (*Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("start the coordinator: %w", err)
	}
	s := &Server{processCount: processCount, origin: time.Now(), listener: listener, barriers: map[string]*barrier{}}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /time", func(writer http.ResponseWriter, _ *http.Request) { writeTime(writer, s.getTime()) })
	mux.HandleFunc("GET /barrier/{name}/{process}", s.handleBarrier)
	mux.HandleFunc("GET /barrier/{name}", s.handleBarrier)
	s.httpServer = &http.Server{Handler: mux, ReadHeaderTimeout: readHeaderTimeout}
	go func() { _ = s.httpServer.Serve(listener) }()
	return s, nil
}

// GetAddress returns the address that the server listens on.
func (s *Server) GetAddress() string { return s.listener.Addr().String() }

// Close sends the replies of released barriers, then stops the server.
func (s *Server) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if s.httpServer.Shutdown(ctx) != nil {
		_ = s.httpServer.Close()
	}
}

// getTime returns the Unix time at the server's start plus the monotonic time since.
func (s *Server) getTime() time.Duration {
	return time.Duration(s.origin.UnixNano()) + time.Since(s.origin)
}

func writeTime(writer io.Writer, value time.Duration) {
	_, _ = io.WriteString(writer, strconv.FormatInt(int64(value), 10))
}

func (s *Server) handleBarrier(writer http.ResponseWriter, request *http.Request) {
	current := s.recordArrival(request.PathValue("name"), request.PathValue("process"))
	if current == nil {
		http.Error(writer, "too many barriers", http.StatusBadRequest)
		return
	}
	select {
	case <-current.released:
		writeTime(writer, current.releasedAt)
	case <-request.Context().Done():
	}
}

// recordArrival returns nil if name would exceed maxBarrierCount. An empty process only waits, and is not counted.
func (s *Server) recordArrival(name, process string) *barrier {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.barriers[name]
	if current == nil {
		if len(s.barriers) == maxBarrierCount {
			return nil
		}
		current = &barrier{arrivals: map[string]bool{}, released: make(chan struct{})}
		s.barriers[name] = current
	}
	if process != "" && len(current.arrivals) < s.processCount {
		if current.arrivals[process] = true; len(current.arrivals) == s.processCount {
			current.releasedAt = s.getTime()
			close(current.released)
		}
	}
	return current
}

// Client is one process's access to the server. Its times are the server's Unix times.
type Client struct {
	Address      string
	ProcessIndex int
}

// fetchTime keeps its connection open. A dial would double the round trip, and shift an offset by half of one.
func (c Client) fetchTime(ctx context.Context, path string) (time.Duration, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.Address+path, http.NoBody)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, fmt.Errorf("coordinator %s: %w", c.Address, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	nanoseconds, parseError := strconv.ParseInt(string(body), 10, 64)
	if err = cmp.Or(err, parseError); err != nil {
		return 0, fmt.Errorf("coordinator %s answered %s: %w", c.Address, response.Status, err)
	}
	return time.Duration(nanoseconds), nil
}

// WaitForAll returns once every process has called it with name, and gives the time of the last call.
func (c Client) WaitForAll(ctx context.Context, name string) (releasedAt time.Duration, err error) {
	err = target.RetryUntilSuccess(ctx, 200*time.Millisecond, func() (err error) {
		releasedAt, err = c.fetchTime(ctx, "/barrier/"+name+"/"+strconv.Itoa(c.ProcessIndex))
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("wait for all processes to be %s: %w", name, err)
	}
	return releasedAt, nil
}

// MeasureRoundTrip returns the duration of one request to the server.
func (c Client) MeasureRoundTrip(ctx context.Context) (time.Duration, error) {
	start := time.Now()
	_, err := c.fetchTime(ctx, "/time")
	return time.Since(start), err
}

// MeasureOffset returns the server's time minus the time since origin. The true
// offset differs by at most maxError, which is half of the shortest round trip.
func (c Client) MeasureOffset(ctx context.Context, origin time.Time) (offset, maxError time.Duration, err error) {
	for index := range clockSampleCount {
		sentAt := time.Since(origin)
		serverTime, err := c.fetchTime(ctx, "/time")
		if err != nil {
			return 0, 0, err
		}
		if halfRoundTrip := (time.Since(origin) - sentAt) / 2; index == 0 || halfRoundTrip < maxError {
			offset, maxError = serverTime-sentAt-halfRoundTrip, halfRoundTrip
		}
	}
	return offset, maxError, nil
}
