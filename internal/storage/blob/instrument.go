package blob

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// Instrument returns store with metrics, and with the failpoints "blob/read"
// (Get, ReadAt, List) and "blob/write" (Put, Delete). "blob/write/FOLDER" strikes only the Puts
// under one top-level folder. Each request that is answered counts as wait.Progress. reg may be nil.
func Instrument(store Store, reg prometheus.Registerer) Store {
	metrics := promauto.With(reg)
	return &instrumented{
		store: store,
		requests: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "tidewater_blob_requests_total", Help: "Requests to the object store.",
		}, []string{"op", "result"}),
		seconds: metrics.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidewater_blob_request_seconds", Help: "How long requests to the object store took.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}, []string{"op"}),
		read: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tidewater_blob_read_bytes_total", Help: "Bytes read from the object store.",
		}),
		written: metrics.NewCounter(prometheus.CounterOpts{
			Name: "tidewater_blob_written_bytes_total", Help: "Bytes written to the object store.",
		}),
	}
}

type instrumented struct {
	store         Store
	requests      *prometheus.CounterVec
	seconds       *prometheus.HistogramVec
	read, written prometheus.Counter
}

func (s *instrumented) observe(ctx context.Context, op, point string, request func() error) error {
	start := time.Now()
	err := failpoint.Hit(point)
	if err == nil {
		err = request()
	}
	result := "error"
	switch {
	case err == nil:
		result = "ok"
	case errors.Is(err, ErrNotFound):
		result = "not_found"
	case errors.Is(err, ErrExists):
		result = "exists"
	}
	if result != "error" {
		wait.Progress(ctx, 0)
	}
	s.requests.WithLabelValues(op, result).Inc()
	s.seconds.WithLabelValues(op).Observe(time.Since(start).Seconds())
	return err
}

func (s *instrumented) Put(ctx context.Context, name string, data []byte) error {
	err := s.observe(ctx, "put", "blob/write", func() error {
		folder, _, _ := strings.Cut(name, "/")
		if err := failpoint.Hit("blob/write/" + folder); err != nil {
			return err
		}
		return s.store.Put(ctx, name, data)
	})
	if err == nil {
		s.written.Add(float64(len(data)))
	}
	return err
}

func (s *instrumented) Get(ctx context.Context, name string) (data []byte, err error) {
	err = s.observe(ctx, "get", "blob/read", func() error {
		data, err = s.store.Get(ctx, name)
		return err
	})
	s.read.Add(float64(len(data)))
	return data, err
}

func (s *instrumented) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	err := s.observe(ctx, "read_at", "blob/read", func() error { return s.store.ReadAt(ctx, name, p, offset) })
	if err == nil {
		s.read.Add(float64(len(p)))
	}
	return err
}

func (s *instrumented) List(ctx context.Context, folder string) (objects []Object, err error) {
	err = s.observe(ctx, "list", "blob/read", func() error {
		objects, err = s.store.List(ctx, folder)
		return err
	})
	return objects, err
}

func (s *instrumented) Delete(ctx context.Context, name string) error {
	return s.observe(ctx, "delete", "blob/write", func() error { return s.store.Delete(ctx, name) })
}
