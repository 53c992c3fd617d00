package archivetest

import (
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// Fault is what a Server does to one request.
type Fault int

const (
	// NoFault answers correctly.
	NoFault Fault = iota
	// Stall applies the request, and sends half of the response.
	Stall
	// CloseInBody is Stall, and then closes the connection.
	CloseInBody
	// ReverseListing lists in descending order.
	ReverseListing
	// GatewayNotFound answers 404 without an error document.
	GatewayNotFound
	// FalseAbsence answers a read as if the object did not exist.
	FalseAbsence
	// OmitLength answers correctly, in chunks.
	OmitLength
	// FaultCount is the number of kinds.
	FaultCount
)

// maxListedObjects is that of Amazon S3.
const maxListedObjects = 1000

// Server is the part of S3 that an archive uses, in memory and with faults. It checks no signature.
type Server struct {
	// Address is HOST:PORT.
	Address string
	buckets sync.Map
}

// Bucket is one bucket of a Server. It is safe for concurrent use.
type Bucket struct {
	// URL is s3://NAME.
	URL string

	mutex       sync.Mutex
	objects     map[string][]byte
	undoLog     []object
	chooseFault func() Fault
}

// object has nil data if it does not exist.
type object struct {
	name string
	data []byte
}

// StartServer runs a Server until the test ends, and points the environment at it. The test cannot be parallel, but its subtests can.
func StartServer(t testing.TB) *Server {
	server := new(Server)
	listener := httptest.NewServer(http.HandlerFunc(server.handleRequest))
	t.Cleanup(listener.Close)
	server.Address = listener.Listener.Addr().String()
	(&MinIO{Address: server.Address}).SetEnvironment(t)
	return server
}

// AddBucket returns a new, empty bucket.
func (s *Server) AddBucket(name string) *Bucket {
	added := &Bucket{URL: "s3://" + name, objects: map[string][]byte{}}
	s.buckets.Store(name, added)
	return added
}

// AddAlias serves existing under name too.
func (s *Server) AddAlias(name string, existing *Bucket) { s.buckets.Store(name, existing) }

// SetFaults makes chooseFault decide each later request, one at a time. It may be nil, and must not call b.
func (b *Bucket) SetFaults(chooseFault func() Fault) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.chooseFault = chooseFault
}

// CopyObjects returns the objects, whose data is read-only.
func (b *Bucket) CopyObjects() map[string][]byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.objects)
}

// LoseObject removes the object name, which no rollback returns.
func (b *Bucket) LoseObject(name string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.objects, name)
}

// Checkpoint keeps the changes so far from being rolled back.
func (b *Bucket) Checkpoint() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.undoLog = nil
}

// RollBackAfter undoes the last changeCount creations and deletions just before the request that follows the next requestCount.
// It replaces the function of SetFaults.
func (b *Bucket) RollBackAfter(requestCount, changeCount int) {
	b.SetFaults(func() Fault {
		if requestCount--; requestCount == -1 {
			for ; changeCount > 0 && len(b.undoLog) > 0; changeCount-- {
				b.storeObject(b.undoLog[len(b.undoLog)-1])
				b.undoLog = b.undoLog[:len(b.undoLog)-1]
			}
		}
		return NoFault
	})
}

func (b *Bucket) storeObject(stored object) {
	if b.objects[stored.name] = stored.data; stored.data == nil {
		delete(b.objects, stored.name)
	}
}

func (s *Server) handleRequest(response http.ResponseWriter, request *http.Request) {
	bucketName, name, _ := strings.Cut(request.URL.Path[1:], "/")
	data, err := io.ReadAll(request.Body)
	target, isFound := s.buckets.Load(bucketName)
	if err != nil || !isFound {
		panic(http.ErrAbortHandler)
	}
	status, body, fault := target.(*Bucket).applyRequest(request, object{name, data})
	response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	if fault != OmitLength {
		response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	isCut := fault == Stall || fault == CloseInBody && len(body) > 0
	if !isCut || len(body) > 0 {
		if response.WriteHeader(status); isCut {
			body = body[:len(body)/2]
		}
		_, _ = response.Write(body)
		_ = http.NewResponseController(response).Flush()
	}
	if fault == Stall {
		<-request.Context().Done()
	}
	if isCut {
		panic(http.ErrAbortHandler)
	}
}

func formatError(code string) []byte {
	return fmt.Appendf(nil, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (b *Bucket) applyRequest(request *http.Request, subject object) (status int, body []byte, fault Fault) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.chooseFault != nil {
		fault = b.chooseFault()
	}
	stored, first, last := b.objects[subject.name], 0, 0
	switch {
	case fault == GatewayNotFound:
		return http.StatusNotFound, []byte("no route"), fault
	case subject.name == "":
		return http.StatusOK, b.formatListing(request, fault), fault
	case request.Method == http.MethodPut && stored != nil:
		return http.StatusPreconditionFailed, formatError("PreconditionFailed"), fault
	case request.Method == http.MethodPut:
		b.undoLog = append(b.undoLog, object{name: subject.name})
		b.storeObject(subject)
		return http.StatusOK, nil, fault
	case request.Method == http.MethodDelete:
		b.undoLog = append(b.undoLog, object{subject.name, stored})
		delete(b.objects, subject.name)
		return http.StatusNoContent, nil, fault
	case stored == nil || fault == FalseAbsence:
		return http.StatusNotFound, formatError("NoSuchKey"), fault
	}
	if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil {
		return http.StatusOK, stored, fault
	}
	if first >= len(stored) {
		return http.StatusRequestedRangeNotSatisfiable, formatError("InvalidRange"), fault
	}
	return http.StatusPartialContent, stored[first:min(last+1, len(stored))], fault
}

func (b *Bucket) formatListing(request *http.Request, fault Fault) []byte {
	type content struct {
		Key  string
		Size int
	}
	var listing struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string
		Contents              []content
	}
	query := request.URL.Query()
	after := max(query.Get("start-after"), query.Get("continuation-token"))
	for name, data := range b.objects {
		if strings.HasPrefix(name, query.Get("prefix")) && name > after {
			listing.Contents = append(listing.Contents, content{name, len(data)})
		}
	}
	slices.SortFunc(listing.Contents, func(first, second content) int { return strings.Compare(first.Key, second.Key) })
	if listing.IsTruncated = len(listing.Contents) > maxListedObjects; listing.IsTruncated {
		listing.Contents, listing.NextContinuationToken = listing.Contents[:maxListedObjects], listing.Contents[maxListedObjects-1].Key
	}
	if fault == ReverseListing {
		slices.Reverse(listing.Contents)
	}
	encoded, _ := xml.Marshal(listing) // It has only strings and numbers.
	return encoded
}
