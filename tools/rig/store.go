//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// storeProcess is the name under which the rig runs its store and its delay line. In the benchmark's
	// process, their garbage would be charged to the cluster as latency.
	storeProcess = "rig-store"
	// The large run's store had seven endpoints.
	storePort, storeEndpoints = 9000, 7
	// The product moves a large object in so many parts at once, each of this size.
	partsAtOnce, fullPartBytes = 8, 8 << 20
	// conditionsPath is no bucket's name.
	conditionsPath = "/_conditions"
)

// conditions are what the rig tells the store's process.
type conditions struct {
	// Each request waits between Least and Most, and then moves BytesPerSecond, unless that is zero.
	Least, Most    time.Duration
	BytesPerSecond float64
	// PartBytes, unless zero, stands for the size above which the product moves an object as several requests at once.
	PartBytes int
	// UploadBytesPerSecond, unless zero, is shared by all large uploads.
	UploadBytesPerSecond float64
	// Delay is the delay line's.
	Delay time.Duration
}

// largeUpload exempts views and other records from the limit on uploads, which is meant for rows.
const largeUpload = 256 << 10

// A store is as much of an S3 server as Tidewater uses, in memory. It has one bucket under any name, and checks no signature.
type store struct {
	log io.Writer // gets a storeRequest for each request, a line at a time

	mu         sync.Mutex // guards the rest
	conditions conditions
	uploadsEnd time.Time // when the large uploads so far will have passed
	objects    map[string][]byte
	uploads    map[string]map[int][]byte
}

// A storeRequest is a line of store.jsonl.
type storeRequest struct {
	Time   time.Time `json:"time"`
	Ms     float64   `json:"ms"`
	Node   string    `json:"node"`
	Op     string    `json:"op"`
	Key    string    `json:"key"`
	Status int       `json:"status"`
	Bytes  int       `json:"bytes"`
}

func newStore(log io.Writer) *store {
	return &store{log: log, objects: map[string][]byte{}, uploads: map[string]map[int][]byte{}}
}

func storeURL() string {
	var endpoints []string
	for i := range storeEndpoints {
		endpoints = append(endpoints, fmt.Sprintf("endpoint=http://%s:%d", routerHost, storePort+i))
	}
	return "s3://tidewater?" + strings.Join(endpoints, "&")
}

func serveStore(logFile string) error {
	debug.SetGCPercent(25) // The heap is gigabytes of objects, which cost nothing to mark.
	log, err := os.Create(logFile)
	if err != nil {
		return err
	}
	s, mux := newStore(log), http.NewServeMux()
	delayLine := sync.OnceValues(openDelayLine)
	mux.Handle("/", s)
	mux.HandleFunc(conditionsPath, func(w http.ResponseWriter, r *http.Request) {
		var c conditions
		if err := json.NewDecoder(r.Body).Decode(&c); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		s.set(c)
		if c.Delay == 0 {
			return
		}
		if line, err := delayLine(); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		} else {
			line.delay.Store(int64(c.Delay))
		}
	})
	failed := make(chan error)
	for i := range storeEndpoints {
		go func() { failed <- http.ListenAndServe(net.JoinHostPort(routerHost, strconv.Itoa(storePort+i)), mux) }()
	}
	return <-failed
}

func (s *store) set(c conditions) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conditions = c
}

func transferTime(bytes int, bytesPerSecond float64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	return time.Duration(float64(bytes) / bytesPerSecond * float64(time.Second))
}

// moveTime returns how long a body takes. The product's parts are not scaled, so one request here may stand for several.
func (c conditions) moveTime(size int) time.Duration {
	if c.PartBytes > 0 {
		size = max(min(size, c.PartBytes), size/partsAtOnce)
	}
	return transferTime(size, c.BytesPerSecond)
}

func (c conditions) trip() time.Duration { return c.Least + rand.N(c.Most-c.Least+1) }

// admit returns when a request with a body of some size takes effect, and the conditions for its reply.
func (s *store) admit(arrived time.Time, size int) (due time.Time, c conditions) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c = s.conditions
	due = arrived.Add(c.trip() + c.moveTime(size))
	if 0 < c.PartBytes && c.PartBytes < size && size < fullPartBytes {
		due = due.Add(c.trip() + c.trip()) // to begin a multipart upload, and to complete it
	}
	if c.UploadBytesPerSecond > 0 && size >= largeUpload {
		s.uploadsEnd = latest(s.uploadsEnd, arrived).Add(transferTime(size, c.UploadBytesPerSecond))
		due = latest(due, s.uploadsEnd)
	}
	return due, c
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (s *store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	arrived := time.Now()
	body := make([]byte, max(r.ContentLength, 0))
	if _, err := io.ReadFull(r.Body, body); err != nil {
		return
	}
	due, c := s.admit(arrived, len(body))
	time.Sleep(time.Until(due))
	_, key, _ := strings.Cut(r.URL.Path[1:], "/")
	op, status, reply := s.apply(r, key, body)
	time.Sleep(c.moveTime(len(reply)))
	w.Header().Set("ETag", `"0"`)
	w.Header().Set("Last-Modified", arrived.UTC().Format(http.TimeFormat))
	w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
	w.WriteHeader(status)
	_, _ = w.Write(reply) // fails only if the node has gone
	// Each node's access key is its name.
	_, credential, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
	node, _, _ := strings.Cut(credential, "/")
	_ = json.NewEncoder(s.log).Encode(storeRequest{arrived, milliseconds(time.Since(arrived)), node, op, key + r.URL.Query().Get("prefix"), status, len(body) + len(reply)})
}

func s3Error(code string) []byte { return fmt.Appendf(nil, "<Error><Code>%s</Code></Error>", code) }

func (s *store) apply(r *http.Request, key string, body []byte) (op string, status int, reply []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	query := r.URL.Query()
	id := query.Get("uploadId")
	data, exists := s.objects[key]
	parts := s.uploads[id]
	switch {
	case key == "" && r.Method == http.MethodGet:
		return "list", http.StatusOK, s.list(query.Get("prefix"))
	case key == "":
		return "bucket", http.StatusOK, nil
	case query.Has("uploads"):
		id = strconv.FormatUint(rand.Uint64(), 36)
		s.uploads[id] = map[int][]byte{}
		return "part", http.StatusOK, fmt.Appendf(nil, "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", id)
	case id != "" && parts == nil:
		return "part", http.StatusNotFound, s3Error("NoSuchUpload")
	case id != "" && r.Method == http.MethodPut:
		number, _ := strconv.Atoi(query.Get("partNumber"))
		parts[number] = body
		return "part", http.StatusOK, nil
	case id != "" && r.Method == http.MethodDelete:
		delete(s.uploads, id)
		return "part", http.StatusNoContent, nil
	case r.Method == http.MethodDelete:
		delete(s.objects, key)
		return "delete", http.StatusNoContent, nil
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		if !exists {
			return "get", http.StatusNotFound, s3Error("NoSuchKey")
		}
		status, reply = readRange(data, r.Header.Get("Range"))
		return "get", status, reply
	case exists && r.Header.Get("If-None-Match") == "*":
		return "put", http.StatusPreconditionFailed, s3Error("PreconditionFailed")
	case id != "":
		var inOrder [][]byte
		for _, number := range slices.Sorted(maps.Keys(parts)) {
			inOrder = append(inOrder, parts[number])
		}
		s.objects[key] = bytes.Join(inOrder, nil)
		delete(s.uploads, id)
		return "put", http.StatusOK, []byte("<CompleteMultipartUploadResult><Bucket>b</Bucket><ETag>0</ETag></CompleteMultipartUploadResult>")
	}
	s.objects[key] = body
	return "put", http.StatusOK, nil
}

func (s *store) list(prefix string) []byte {
	var keys []string
	for key := range s.objects {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	out := bytes.NewBufferString("<ListBucketResult><IsTruncated>false</IsTruncated>")
	for _, key := range keys {
		out.WriteString("<Contents><Key>")
		_ = xml.EscapeText(out, []byte(key)) // A buffer cannot fail.
		fmt.Fprintf(out, "</Key><Size>%d</Size></Contents>", len(s.objects[key]))
	}
	return append(out.Bytes(), "</ListBucketResult>"...)
}

// readRange serves the forms "bytes=from-to" and "bytes=from-", and otherwise the whole object.
func readRange(data []byte, header string) (status int, reply []byte) {
	from, to := 0, len(data)-1
	if n, _ := fmt.Sscanf(header, "bytes=%d-%d", &from, &to); n == 0 || from < 0 {
		return http.StatusOK, data
	}
	if from >= len(data) || to < from {
		return http.StatusRequestedRangeNotSatisfiable, s3Error("InvalidRange")
	}
	return http.StatusPartialContent, data[from:min(to+1, len(data))]
}
