package faults

import (
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/net/ports"
	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Each request to the store is delayed by a random time between these.
const leastLatency, mostLatency = 20 * time.Millisecond, 50 * time.Millisecond

// setCredentials gives the server, the nodes and this process the same keys.
var setCredentials = sync.OnceFunc(func() {
	os.Setenv("AWS_ACCESS_KEY_ID", "test")
	os.Setenv("AWS_SECRET_ACCESS_KEY", "only-for-this-test")
})

// startSeaweedFS runs a real S3 server until the scenario ends. It does not sync, since no scenario kills it.
func (r *run) startSeaweedFS() (*os.Process, *url.URL) {
	weed, err := filepath.Abs("../../.tools/weed")
	r.must(err)
	setCredentials()
	dir := filepath.Join(r.dir, "store")
	r.must(os.Mkdir(dir, 0o755))
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-filer", "-s3",
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024",
		"-volume.max=100", "-volume.minFreeSpace=0", "-s3.port.iceberg=0", "-s3.port.lance=0",
		"-filer.localSocket=filer.socket", "-s3.localSocket=s3.socket",
	}
	port := portstest.Take(r, 8)
	for i, part := range []string{"master", "volume", "filer", "s3"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
	}
	output, err := os.Create(filepath.Join(r.dir, "store.log"))
	r.must(err)
	defer output.Close()
	server := exec.CommandContext(r.Context(), weed, args...)
	server.Dir, server.Stdout, server.Stderr = dir, output, output
	server.Env = append(os.Environ(), "GOGC=300") // It has more memory to spare than processor time.
	err = server.Start()
	if err != nil {
		r.Fatalf("this scenario needs SeaweedFS, which `make faults` builds: %v", err)
	}
	r.Cleanup(func() { _ = server.Wait() }) // It has been killed.

	address := &url.URL{Scheme: "http", Host: ports.Loopback(port + 6)}
	probe, err := blob.Open("s3://tidewater/probe?endpoint=" + address.String())
	r.must(err)
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := probe.Put(r.Context(), fmt.Sprint(time.Now().UnixNano()), make([]byte, 10_000))
		if err == nil {
			return server.Process, address
		}
		if time.Since(start) > 2*recoveryTime {
			r.Fatal("SeaweedFS did not start: ", err)
		}
	}
}

// endpoint is one address of the store. It passes each request on after a delay.
//
// Most requests are polls for a view that does not exist yet, and reads of the cluster's ID. SeaweedFS would need
// a core for those alone, and would answer in 300 ms while it shares one with the nodes. So the endpoint answers them itself.
type endpoint struct {
	url    string
	server http.Handler
	silent atomic.Bool // it takes requests, and never answers them

	store     *s3Setting
	clusterID atomic.Pointer[httptest.ResponseRecorder] // the server's reply for that object, which never changes

	gets, getTime atomic.Int64 // how many were passed on, and the nanoseconds that the server took
}

func (r *run) startEndpoint(server *url.URL) *endpoint {
	transport := &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	e := &endpoint{store: r.s3, server: &httputil.ReverseProxy{
		Transport: transport, ErrorLog: log.New(io.Discard, "", 0), BufferPool: &buffers{},
		Rewrite: func(p *httputil.ProxyRequest) {
			p.SetURL(server)
			p.Out.Host = p.In.Host // The signature covers it.
		},
	}}
	listener := httptest.NewServer(e)
	r.Cleanup(listener.Close)
	r.Cleanup(transport.CloseIdleConnections)
	e.url = listener.URL
	return e
}

func (e *endpoint) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if e.silent.Load() {
		_, _ = io.Copy(io.Discard, request.Body) // Only after the body is the caller's leaving noticed.
		<-request.Context().Done()
		return
	}
	time.Sleep(leastLatency + rand.N(mostLatency-leastLatency))
	_, written := e.store.written.Load(request.URL.Path)
	switch {
	case request.Method != http.MethodGet:
		e.store.written.Store(request.URL.Path, true)
		e.server.ServeHTTP(w, request)
	case e.store.paused.Load(): // Every request must then wait for the server.
		e.server.ServeHTTP(w, request)
	case !written && strings.HasPrefix(request.URL.Path, "/tidewater/cluster/"):
		w.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>") // The caller may have left.
	case path.Base(request.URL.Path) == blob.ClusterIDObject && request.Header.Get("Range") == "":
		e.serveClusterID(w, request)
	default:
		defer func(start time.Time) {
			e.gets.Add(1)
			e.getTime.Add(int64(time.Since(start)))
		}(time.Now())
		e.server.ServeHTTP(w, request)
	}
}

func (e *endpoint) serveClusterID(w http.ResponseWriter, request *http.Request) {
	reply := e.clusterID.Load()
	if reply == nil {
		reply = httptest.NewRecorder()
		e.server.ServeHTTP(reply, request)
		if reply.Code == http.StatusOK {
			e.clusterID.Store(reply)
		}
	}
	maps.Copy(w.Header(), reply.Header().Clone())
	w.WriteHeader(reply.Code)
	_, _ = w.Write(reply.Body.Bytes()) // The caller may have left.
}

// buffers saves the proxy from allocating 32 KiB for every request.
type buffers struct{ pool sync.Pool }

func (b *buffers) Put(p []byte) { b.pool.Put(&p) }

func (b *buffers) Get() []byte {
	p, ok := b.pool.Get().(*[]byte)
	if !ok {
		return make([]byte, 128<<10)
	}
	return *p
}

// noteStoreLatency logs what the server has added to the endpoints' delay since the last call. That excuses
// nothing, but it tells the reader of a failure whether the server was short of processor time.
func (r *run) noteStoreLatency() {
	var gets, total int64
	for _, e := range r.s3.endpoints {
		gets, total = gets+e.gets.Swap(0), total+e.getTime.Swap(0)
	}
	r.note("(SeaweedFS itself took %v on average for %d gets)", time.Duration(total/max(1, gets)).Round(time.Millisecond), gets)
}
