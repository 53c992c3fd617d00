package simnet

import (
	"slices"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// fileRequest is a request of StartFileIO whose callback has not run.
type fileRequest struct {
	eventloop.FileRequest
	hasRun bool
	err    error
}

func (r *fileRequest) run() {
	if r.hasRun {
		return
	}
	if r.hasRun = true; r.IsDurableWrite {
		r.err = r.File.WriteDurableAt(r.Buffer, r.Offset)
	} else {
		r.err = r.File.ReadAt(r.Buffer, r.Offset)
	}
}

// StartFileIO implements eventloop.Loop, with the delays of RunBlocking. It refuses
// every fourth request, so that the caller's use of RunBlocking runs too.
func (p *Process) StartFileIO(request eventloop.FileRequest) bool {
	if p.fileRequestCount++; p.fileRequestCount%4 == 0 {
		return false
	}
	started := &fileRequest{FileRequest: request}
	p.fileRequests = append(p.fileRequests, started)
	p.RunBlocking(started.run, func() { p.completeFileRequest(started) })
	return true
}

func (p *Process) completeFileRequest(request *fileRequest) {
	if index := slices.Index(p.fileRequests, request); index >= 0 {
		p.fileRequests = slices.Delete(p.fileRequests, index, index+1)
		request.run()
		request.Done(request.err)
	}
}

// WaitForFileIO implements eventloop.Loop.
func (p *Process) WaitForFileIO() {
	for len(p.fileRequests) > 0 {
		p.completeFileRequest(p.fileRequests[0])
	}
}
