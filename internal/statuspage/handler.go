// Package statuspage renders a cluster's status as one HTML page with a drawing of the ring.
package statuspage

import (
	"bytes"
	"context"
	_ "embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/helmsgate/ringkv/internal/admin"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// cacheLifetime bounds the load on the controller, which probes every node for a status.
const cacheLifetime = time.Second

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"formatBytes":            func(count int64) string { return humanize.IBytes(uint64(max(count, 0))) },
	"roundLag":               func(lag time.Duration) time.Duration { return lag.Round(time.Millisecond) },
	"getSharePercent":        func(slotCount int) float64 { return 100 * float64(slotCount) / ring.SlotCount },
	"describeNodeState":      admin.DescribeNodeState,
	"describeControllerRole": admin.DescribeControllerRole,
	"getNodeClass":           getNodeClass,
}).Parse(pageSource))

// pageData is the input of pageTemplate. It has Status or Failure.
type pageData struct {
	Address  string
	Failure  error
	Status   *wire.ClusterStatus
	Drawing  drawing
	Handoffs []handoff
}

type handler struct {
	address   string
	getStatus func(context.Context) (*wire.ClusterStatus, error)

	mutex      sync.Mutex
	page       []byte
	statusCode int
	renderTime time.Time
	handoffs   handoffTracker
}

// NewHandler returns the page of the node at address. getStatus must bound its own duration.
func NewHandler(address string, getStatus func(context.Context) (*wire.ClusterStatus, error)) http.Handler {
	return &handler{address: address, getStatus: getStatus}
}

// ServeHTTP implements http.Handler.
func (h *handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	page, statusCode, err := h.getPage(context.WithoutCancel(request.Context()))
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:")
	response.Header().Set("Cache-Control", "no-store")
	response.WriteHeader(statusCode)
	_, _ = response.Write(page) // A failed write means that the client has gone.
}

func (h *handler) getPage(ctx context.Context) (page []byte, statusCode int, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.renderTime) < cacheLifetime {
		return h.page, h.statusCode, nil
	}
	data, statusCode := pageData{Address: h.address}, http.StatusServiceUnavailable
	if data.Status, data.Failure = h.getStatus(ctx); data.Failure == nil {
		data.Drawing, data.Handoffs = drawRing(data.Status), h.handoffs.update(data.Status, time.Now())
		statusCode = http.StatusOK
	}
	var buffer bytes.Buffer
	if err := pageTemplate.Execute(&buffer, data); err != nil {
		return nil, 0, err
	}
	h.page, h.statusCode, h.renderTime = buffer.Bytes(), statusCode, time.Now()
	return h.page, h.statusCode, nil
}

// getNodeClass returns the CSS class that colors a node.
func getNodeClass(status wire.NodeStatus) string {
	switch {
	case status.State == ring.NodeMaintenance || status.State == ring.NodeLeaving:
		return "planned"
	case status.State != ring.NodeUp || !status.HasAnswered || status.IsDiskFull:
		return "failed"
	default:
		return "up"
	}
}
