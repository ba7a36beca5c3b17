package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// timeouts bound how long an attempt may go without sending or receiving a byte.
// Counting silence instead of duration lets a large object take as long as it needs.
type timeouts struct {
	// slow is when other requests begin to prefer the other endpoints.
	slow time.Duration
	// read and write are when a first attempt is given up. Each further attempt waits twice as long.
	// Writes wait longer, since the store must sync them, and since one that is given up has an unknown outcome.
	read, write time.Duration
	// probeEvery is the least time between probes of a slow endpoint.
	probeEvery time.Duration
}

var defaultTimeouts = timeouts{slow: 500 * time.Millisecond, read: 3 * time.Second, write: 12 * time.Second, probeEvery: 2 * time.Second}

var errSilent = errors.New("the endpoint has stopped answering")

// endpoint is one server of an S3 store. It is also its client's http.RoundTripper, so that it sees every byte move.
type endpoint struct {
	minio.Core
	host      string
	options   minio.Options // of the Core
	transport http.RoundTripper
	unpooled  http.RoundTripper // opens a connection for each request
	timeouts  *timeouts
	slow      atomic.Bool // its last request failed, or fell silent
	probing   atomic.Bool

	identified atomic.Pointer[time.Time] // when it last showed the cluster's ID, or nil
	wrong      atomic.Pointer[error]     // what it has shown instead since, or nil
}

// inOrder returns the endpoints in the order to try them: at random, but with the slow and the wrong ones last.
func (s *s3Store) inOrder() []*endpoint {
	var prompt, slow []*endpoint
	for _, i := range rand.Perm(len(s.endpoints)) {
		if e := s.endpoints[i]; e.slow.Load() || e.wrong.Load() != nil {
			slow = append(slow, e)
		} else {
			prompt = append(prompt, e)
		}
	}
	for _, e := range slow {
		if len(prompt) > 0 && e.probing.CompareAndSwap(false, true) {
			go s.probe(e)
		}
	}
	return slices.Concat(prompt, slow)
}

// probe finds out whether a slow endpoint has recovered, so that no caller's request has to. Any prompt reply will do.
func (s *s3Store) probe(e *endpoint) {
	ctx, cancel := context.WithTimeout(context.Background(), s.timeouts.read)
	defer cancel()
	if s.cluster != "" {
		_ = s.identify(ctx, e) // The endpoint keeps the result.
	} else if body, _, _, err := e.GetObject(ctx, s.bucket, s.prefix+ClusterIDObject, minio.GetObjectOptions{}); err == nil {
		body.Close()
	}
	time.AfterFunc(s.timeouts.probeEvery, func() { e.probing.Store(false) })
}

// identifyEvery is how long an endpoint that has shown the cluster's ID is sent requests without being asked again.
const identifyEvery = time.Second

// identify fails unless e serves the cluster's store. With several endpoints, a Bound store's own
// check may reach another one than the request did, and so miss one that is empty or foreign.
func (s *s3Store) identify(ctx context.Context, e *endpoint) error {
	if s.cluster == "" {
		return nil
	}
	var id []byte
	body, _, _, err := e.GetObject(ctx, s.bucket, s.prefix+ClusterIDObject, minio.GetObjectOptions{})
	if err == nil {
		defer body.Close()
		id, err = io.ReadAll(io.LimitReader(body, int64(len(s.cluster))+1))
	}
	if err != nil && !saysMissing(err, minio.NoSuchKey) && !saysMissing(err, minio.NoSuchBucket) {
		return fmt.Errorf("reading %s: %w", ClusterIDObject, err)
	}
	if string(id) != s.cluster {
		err = fmt.Errorf("%w: the endpoint %s has no object %s that holds %s; mend it, or take it out of --store",
			ErrWrongStore, e.EndpointURL().Host, ClusterIDObject, s.cluster)
		e.identified.Store(nil)
		e.wrong.Store(&err)
		return err
	}
	e.identified.Store(new(time.Now()))
	e.wrong.Store(nil)
	return nil
}

// attempt makes a request of an endpoint that has lately shown the cluster's ID, or shows it now. A request that could
// do no harm to another store goes beside that check, and its result is discarded if the check fails.
func (s *s3Store) attempt(ctx context.Context, e *endpoint, request s3Request) (sent bool, err error) {
	last := e.identified.Load()
	if s.cluster == "" || last != nil && time.Since(*last) < identifyEvery {
		return true, request(ctx, e)
	}
	harmless := last != nil && (ctx.Value(readingKey{}) != nil || isProvisional(ctx) && time.Since(*last) < provisionalTrust)
	if !harmless {
		if err := s.identify(ctx, e); err != nil {
			return false, err
		}
		return true, request(ctx, e)
	}
	identified := make(chan error, 1)
	go func() { identified <- s.identify(ctx, e) }()
	err = request(ctx, e)
	return true, cmp.Or(<-identified, err)
}

type readingKey struct{}

// reading marks a request that changes nothing.
func reading(ctx context.Context) context.Context { return context.WithValue(ctx, readingKey{}, true) }

// attemptKey is the context key of how many attempts have failed, not counting throttled ones.
type attemptKey struct{}

// RoundTrip implements http.RoundTripper.
func (e *endpoint) RoundTrip(request *http.Request) (*http.Response, error) {
	limit := e.timeouts.write
	if request.Method == http.MethodGet {
		limit = e.timeouts.read
	}
	attempt, _ := request.Context().Value(attemptKey{}).(int)
	ctx, cancel := context.WithCancelCause(request.Context())
	w := &watchdog{ctx: ctx, endpoint: e, limit: limit << attempt, cancel: cancel}
	w.slowTimer = time.AfterFunc(e.timeouts.slow, func() {
		w.wasSlow.Store(true)
		e.slow.Store(true)
	})
	w.limitTimer = time.AfterFunc(w.limit, func() { cancel(errSilent) })

	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = watchedBody{request.Body, w}
	}
	transport := e.transport
	if attempt > 0 { // The pool may hold more dead connections: MinIO closes one after each 412.
		transport = e.unpooled
	}
	reply, err := transport.RoundTrip(request)
	if err != nil {
		if ctx.Err() == nil {
			e.slow.Store(true)
		}
		w.stop()
		return nil, err
	}
	if !w.wasSlow.Load() {
		e.slow.Store(false)
	}
	w.progress(0)
	reply.Body = watchedReply{watchedBody{reply.Body, w}}
	return reply, nil
}

// watchdog times the silences of one request.
type watchdog struct {
	ctx                   context.Context // of the request, which hears of its progress
	endpoint              *endpoint
	limit                 time.Duration
	cancel                context.CancelCauseFunc
	slowTimer, limitTimer *time.Timer
	wasSlow, stopped      atomic.Bool
}

func (w *watchdog) progress(bytes int) {
	if !w.stopped.Load() {
		wait.Progress(w.ctx, bytes)
		w.slowTimer.Reset(w.endpoint.timeouts.slow)
		w.limitTimer.Reset(w.limit)
	}
}

func (w *watchdog) stop() {
	w.stopped.Store(true)
	w.slowTimer.Stop()
	w.limitTimer.Stop()
	w.cancel(nil)
}

type watchedBody struct {
	io.ReadCloser
	watchdog *watchdog
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.watchdog.progress(n)
	return n, err
}

// watchedReply is a body whose closing ends the request.
type watchedReply struct{ watchedBody }

func (r watchedReply) Close() error {
	defer r.watchdog.stop()
	return r.ReadCloser.Close()
}
