// Package statuspage renders a cluster's state as one HTML page, which a script updates in place.
package statuspage

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/printable"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// cacheLifetime bounds the load on the cluster: one rendering asks every node.
const cacheLifetime = time.Second

var (
	//go:embed page.html
	pageSource string
	//go:embed page.css
	styleSource string
	//go:embed page.js
	scriptSource string

	scriptHash     = sha256.Sum256([]byte(scriptSource))
	securityPolicy = fmt.Sprintf("default-src 'none'; style-src 'unsafe-inline'; img-src data:; connect-src 'self'; script-src 'sha256-%s'",
		base64.StdEncoding.EncodeToString(scriptHash[:]))
)

func formatBytes(count float64) string { return humanize.IBytes(uint64(max(count, 0))) }

func quoteList(names []string) string { return printable.Quote(joinNames(names)) }

// joinNames names the first maxTableRows of names.
func joinNames(names []string) string {
	text := strings.Join(names[:min(len(names), maxTableRows)], ", ")
	if len(names) > maxTableRows {
		text += fmt.Sprintf(" and %d more", len(names)-maxTableRows)
	}
	return text
}

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"getStyle":               func() template.CSS { return template.CSS(styleSource) },
	"getScript":              func() template.HTML { return template.HTML("<script>" + scriptSource + "</script>") },
	"quote":                  printable.Quote,
	"quoteList":              quoteList,
	"quoteBytes":             func(text []byte) string { return printable.Quote(string(text)) },
	"formatBytes":            func(count int64) string { return formatBytes(float64(count)) },
	"formatByteRate":         formatBytes,
	"formatRate":             activity.FormatRate,
	"roundLag":               func(lag time.Duration) time.Duration { return lag.Round(time.Millisecond) },
	"roundSilence":           func(silence time.Duration) time.Duration { return silence.Round(time.Second) },
	"getSharePercent":        func(slotCount int) float64 { return 100 * float64(slotCount) / ring.SlotCount },
	"describeNodeState":      admin.DescribeNodeState,
	"describeControllerRole": admin.DescribeControllerRole,
	"getNodeClass":           getNodeClass,
}).Parse(pageSource))

// Config configures the page of one node. Its functions must bound their own duration.
type Config struct {
	Address     string
	GetStatus   func(context.Context) (*wire.ClusterStatus, error)
	GetActivity func(ctx context.Context, maxClientCount int) (activity.Summary, error)
}

type handler struct {
	config Config

	mutex      sync.Mutex
	page       []byte
	statusCode int
	renderTime time.Time
	handoffs   handoffTracker
	history    []activity.ClusterPoint
	// pageURLs keeps the last known page of each node, also while it does not answer.
	pageURLs map[ring.NodeID]string
}

// NewHandler returns the page that config describes.
func NewHandler(config Config) http.Handler {
	return &handler{config: config, pageURLs: map[ring.NodeID]string{}}
}

// ServeHTTP implements http.Handler.
func (h *handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	page, statusCode, err := h.getPage(context.WithoutCancel(request.Context()))
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.Header().Set("Content-Security-Policy", securityPolicy)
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
	var summary activity.Summary
	var group sync.WaitGroup
	// Without a summary the page still has the status, and shows that its figures are missing.
	group.Go(func() { summary, _ = h.config.GetActivity(ctx, maxTableRows) })
	status, failure := h.config.GetStatus(ctx)
	group.Wait()
	data, statusCode := pageData{Address: h.config.Address, Failure: failure}, http.StatusServiceUnavailable
	if failure == nil {
		data, statusCode = h.newPageData(status, summary), http.StatusOK
	}
	var buffer bytes.Buffer
	if err := pageTemplate.Execute(&buffer, data); err != nil {
		return nil, 0, err
	}
	h.page, h.statusCode, h.renderTime = buffer.Bytes(), statusCode, time.Now()
	return h.page, h.statusCode, nil
}
