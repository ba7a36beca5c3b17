package admin

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// This file carries a long job's patience with the object store from its command to the gateway, and the gateway's waits back.

// patientHeader marks a long job's call. It also says that the caller understands chunk.Waiting.
const patientHeader = "Tidewater-Patient"

// repeatedByCaller has the calls that write to the logs. Their callers repeat them, and they must not wait while they hold up others.
var repeatedByCaller = []string{"write", "release", "finish-restore", "resume-restore", "resume-forwarding"}

// LongJob returns a context whose requests to a blob.Patient store, here or in a gateway, outlast its faults.
// Their waits go to the reporter of ReportingWaits.
func LongJob(ctx context.Context) context.Context {
	report, ok := ctx.Value(reporterKey{}).(func(error))
	if !ok {
		report = func(error) {}
	}
	return blob.Patiently(ctx, report)
}

// contextOf returns the context in which a call is served.
func contextOf(route string, r *http.Request, out reply, stream *replyStream) context.Context {
	if r.Header.Get(patientHeader) == "" || slices.Contains(repeatedByCaller, route) {
		return r.Context()
	}
	return blob.Patiently(r.Context(), func(err error) {
		if out.out.Encode(chunk{Waiting: err.Error()}) == nil {
			stream.flush()
		}
	})
}

// replyStream lets any goroutine report a wait, even one that outlives the call.
type replyStream struct {
	mu sync.Mutex
	w  http.ResponseWriter // nil once the call has ended
}

func (s *replyStream) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.w == nil {
		return 0, http.ErrAbortHandler
	}
	return s.w.Write(p)
}

func (s *replyStream) flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.w != nil {
		_ = http.NewResponseController(s.w).Flush() // fails only if the asker has gone
	}
}

func (s *replyStream) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.w = nil
}
