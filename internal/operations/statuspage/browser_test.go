package statuspage

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/operations/activity"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for screenshots of the page")

// markup is hostile both as HTML and as text.
const markup = "<img src=x onerror=\"document.title='run'\"></td></script>\u202e"

type browser struct {
	t   *testing.T
	ctx context.Context
}

func openPage(t *testing.T, url string, width int64) browser {
	testutil.SkipIfShort(t, "chromium")
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("the test needs chromium, which .ci/run installs")
	}
	ctx, cancelTimeout := context.WithTimeout(context.WithoutCancel(t.Context()), 2*time.Minute)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.NoSandbox)...)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(func() {
		cancelTab()
		cancelAllocator()
		cancelTimeout()
	})
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(width, 800), chromedp.Navigate(url)))
	return browser{t, ctx}
}

// evaluateText returns the value of expression as a string.
func (b browser) evaluateText(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err, expression)
	return text
}

func (b browser) waitForFirstLine(prefix string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("document.body.innerText.startsWith(%q)", prefix))
}

func (b browser) waitForCondition(expression string) {
	b.t.Helper()
	_, err := chromedp.Run(b.ctx, chromedp.Poll[bool](expression, chromedp.WithPollingInterval(50*time.Millisecond)))
	require.NoError(b.t, err, "the page starts with %.200q", b.evaluateText("document.body.innerText"))
}

func (b browser) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600))
	}
}

func newSummary(nodeCount int) activity.Summary {
	summary := activity.Summary{PageURLs: map[ring.NodeID]string{}, Total: activity.Rates{Writes: 150_000}}
	for index := range nodeCount {
		summary.PageURLs[ring.NodeID(index+1)] = fmt.Sprintf("http://ringkv-%d.example:7080/", index)
		rates := activity.Rates{Writes: 9000 / float64(index+1), WrittenBytes: 3e7 / float64(index+1), Reads: 1200, Deliveries: 72_000 / float64(index+1)}
		summary.Keys = append(summary.Keys, activity.Usage{Name: fmt.Appendf(nil, "player/{%d}/position", 1000+index), Rates: rates})
		summary.Clients = append(summary.Clients, activity.Client{
			ID: uint64(index), Address: fmt.Sprintf("10.0.1.%d:51234", index), Process: "zone@game-server-17:4242", Writers: []string{fmt.Sprint("zone-", index)}, Rates: rates, Lag: 24 * time.Millisecond,
		})
	}
	summary.Keys[1].Name, summary.Keys[2].Name = []byte(markup), make([]byte, 1024)
	summary.Clients[1].Process = markup
	summary.Clients[0].Writers, summary.Relays = []string{markup}, []activity.Relay{{Address: markup}}
	for index := range activity.PointCount {
		load := activity.Load{SavedWritesPerSecond: float64(140_000 + index%7*2000), SaveP99: time.Duration(2+index%3) * time.Millisecond, ReaderLag: 24 * time.Millisecond}
		summary.History = append(summary.History, activity.ClusterPoint{Load: load, KeyCount: 2e8, LiveBytes: 2 << 40, HasAllRanges: true})
	}
	return summary
}

func TestPageInABrowser(t *testing.T) {
	const nodeCount = 60
	for _, width := range []int64{320, 390, 1280} {
		t.Run(fmt.Sprint(width, " px"), func(t *testing.T) {
			t.Parallel()
			var status atomic.Pointer[wire.ClusterStatus]
			var isHung atomic.Bool
			status.Store(newStatus(nodeCount))
			page := NewHandler(Config{
				Address:   formatAddress(0),
				GetStatus: func(context.Context) (*wire.ClusterStatus, error) { return status.Load(), nil },
				GetActivity: func(context.Context, int) (activity.Summary, error) {
					summary := newSummary(nodeCount)
					if !status.Load().IsHealthy {
						summary.Clients[0].Lag = 4 * time.Second
					}
					return summary, nil
				},
			})
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if isHung.Load() {
					<-request.Context().Done()
				}
				page.ServeHTTP(response, request)
			}))
			defer server.Close()
			b := openPage(t, server.URL, width)
			b.waitForFirstLine("Writes work. The cluster is healthy")
			b.saveScreenshot(fmt.Sprint("healthy-", width))
			b.evaluateText(`scrollTo(0, 200), nodes.scrollTop = 300, getSelection().selectAllChildren(nodes.querySelector("[data-key='20'] a"))`)

			failed := newStatus(nodeCount)
			failed.IsHealthy, failed.Problems = false, []string{"1 of 60 ranges cannot save writes", markup, "third", "fourth"}
			failed.Nodes[41].HasAnswered, failed.Nodes[42].State, failed.Nodes[42].HasAnswered = false, ring.NodeDown, false
			failed.Nodes[3].Rack, failed.Ranges[41].IsWritable, failed.Ranges[42].Target[0] = markup, false, formatAddress(45)
			failed.Ranges[42].Copies = []wire.CopyStatus{{Address: formatAddress(45), CopiedBytes: 10 << 30, RemainingBytes: 25 << 30}}
			failed.Nodes[50].Address, failed.Ranges[41].Voters[2] = markup, markup
			failed.Ranges[50].Copies = []wire.CopyStatus{{Address: markup, RemainingBytes: 1}}
			status.Store(failed)
			b.waitForFirstLine("Outage: writes fail for 2% of keys")
			require.Equal(t, "true", b.evaluateText(`unwritable.offsetTop < problems.offsetTop`), "the ranges precede their causes")
			require.Equal(t, formatAddress(19), b.evaluateText("getSelection()"))
			require.NotEqual(t, "0", b.evaluateText("Math.min(scrollY, nodes.scrollTop)"))
			require.Equal(t, "42,43,1", b.evaluateText(`[...nodes.querySelectorAll("tbody tr")].slice(0, 3).map(row => row.dataset.key)`))
			require.Equal(t, "0", b.evaluateText(`document.querySelectorAll("img").length`))
			require.Contains(t, b.evaluateText("keys.innerText"), `</td></script>\u202e`)
			require.NotContains(t, b.evaluateText("document.body.innerText"), "\u202e")
			require.Equal(t, "true", b.evaluateText("[document.documentElement, keys, clients].every(element => element.scrollWidth <= element.clientWidth)"))
			b.evaluateText("nodes.scrollTop = 0")
			b.saveScreenshot(fmt.Sprint("outage-", width))

			require.Equal(t, "true", b.evaluateText(`[...nodes.querySelectorAll(".rack, .rack *")].every(element => element.scrollWidth <= element.clientWidth)`))

			// A selected row shows its new state, and marks the figures that the selection holds.
			require.NotContains(t, b.evaluateText("document.body.innerText"), "outdated text")
			b.evaluateText(`getSelection().selectAllChildren(nodes.querySelector("[data-key='5']"))`)
			killed := newStatus(nodeCount)
			killed.IsHealthy, killed.Nodes[4].State, killed.Nodes[4].HasAnswered = false, ring.NodeDown, false
			status.Store(killed)
			b.waitForFirstLine("Writes work, but 5% of keys")
			require.Equal(t, "down", b.evaluateText(`nodes.querySelector("[data-key='5'] b").innerText`))
			require.Equal(t, "100 GiB,150 GiB,21ms", b.evaluateText(`[...nodes.querySelectorAll("[data-frozen]")].map(cell => cell.textContent)`))
			require.Contains(t, b.evaluateText("document.body.innerText"), "outdated text")
			b.saveScreenshot(fmt.Sprint("selected-", width))
			b.evaluateText("getSelection().empty()")

			status.Store(newStatus(nodeCount))
			isHung.Store(true)
			b.waitForFirstLine("Stale since ")
			require.Equal(t, "http://ringkv-1.example:7080/", b.evaluateText(`stale.querySelector("a").href`))
			isHung.Store(false)
			b.waitForFirstLine("Writes work. The cluster is healthy")
			require.NotContains(t, b.evaluateText("document.body.innerText"), "outdated text")
			server.Close()
			b.waitForFirstLine("Stale since ")
			require.NotContains(t, b.evaluateText("document.title + document.body.innerText"), "healthy")
			b.evaluateText("scrollTo(0, 0)")
			b.saveScreenshot(fmt.Sprint("stale-", width))
		})
	}
}

func TestHealthyPageIsMarkedBeforeASlowStatusArrives(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	server := httptest.NewServer(NewHandler(Config{
		GetStatus: func(context.Context) (*wire.ClusterStatus, error) {
			if requestCount.Add(1) > 1 {
				<-t.Context().Done()
			}
			return newStatus(4), nil
		},
		GetActivity: func(context.Context, int) (activity.Summary, error) { return newSummary(4), nil },
	}))
	t.Cleanup(server.Close)
	openPage(t, server.URL, 1280).waitForCondition(`document.body.innerText.includes("is slow to answer")`)
}

func TestBrowserKeepsAnOutageInTheGraphsAfterNodesRestart(t *testing.T) {
	t.Parallel()
	const nodeCount = 4
	newHistory := func(firstIndex int, rates ...float64) (history []activity.ClusterPoint) {
		for index, rate := range rates {
			instant := time.Unix(0, 0).Add(time.Duration(firstIndex+index) * activity.PointInterval)
			history = append(history, activity.ClusterPoint{Time: instant, Load: activity.Load{SavedWritesPerSecond: rate}, HasAllRanges: rate >= 0})
		}
		return history
	}
	status, summary := newStatus(nodeCount), newSummary(nodeCount)
	summary.Clients[0].Lag = 4 * time.Second
	status.Nodes[0].State, status.Ranges[0].Voters = ring.NodeMaintenance, status.Ranges[0].Voters[1:]
	var history atomic.Pointer[[]activity.ClusterPoint]
	history.Store(new(newHistory(0, 800, 800, 0, 0)))
	server := httptest.NewServer(NewHandler(Config{
		GetStatus: func(context.Context) (*wire.ClusterStatus, error) { return status, nil },
		GetActivity: func(context.Context, int) (activity.Summary, error) {
			current := summary
			current.History = *history.Load()
			return current, nil
		},
	}))
	defer server.Close()
	b := openPage(t, server.URL, 1280)
	require.Equal(t, "null", b.evaluateText(`document.getElementById("handoff")`), "a node in maintenance receives no copy")
	require.Equal(t, "4 s", b.evaluateText(`graphs.children[4].querySelector("b").innerText`), "the lag is the slowest reader's own")

	// The nodes have restarted, and lost their histories.
	history.Store(new(newHistory(1, -1, -1, -1, 400)))
	b.waitForCondition(`graphs.children[2].querySelector("b").innerText === "400"`)
	require.Equal(t, "M56 0.0L56 0.0L57 20.0L58 20.0L59 10.0", b.evaluateText(`graphs.children[2].querySelector("path").getAttribute("d")`))
}

func TestBrowserWarnsOfALaggingReader(t *testing.T) {
	t.Parallel()
	summary := newSummary(4)
	summary.Clients[0].Lag, summary.Clients[0].IsSilent = 6*time.Minute, true
	server := httptest.NewServer(NewHandler(Config{
		GetStatus:   func(context.Context) (*wire.ClusterStatus, error) { return newStatus(4), nil },
		GetActivity: func(context.Context, int) (activity.Summary, error) { return summary, nil },
	}))
	t.Cleanup(server.Close)
	b := openPage(t, server.URL, 1280)
	b.waitForFirstLine("Writes work, but a reader lags")
	require.Equal(t, "degraded,failed", b.evaluateText(`[document.querySelector("main h1"), graphs.children[4].querySelector("b")].map(element => element.className)`))
}
