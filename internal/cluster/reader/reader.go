// Package reader answers a call's reads from one view, at one snapshot. It routes each to the query nodes, has
// a read replica finish it, and asks again until the collector and the stopping rule are satisfied. Which
// view to use, and when to give it up, are for its caller to decide.
//
// Invariant: every part of an answer comes from the same view and the same snapshot.
package reader

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/index/recall"
)

// Host is what the readers of one process share.
type Host struct {
	fanout        *fanout.Client
	log           *slog.Logger
	searches      admission.SearchQueue
	bulkyReads    *admission.Queue
	samples       chan sample   // those that wait for TakeSamples
	costlySamples chan sample   // and for TakeCostlySamples
	closeCallBy   time.Duration // the constant, except in tests
	metrics       struct{ reasks, rounds, closeCalls, duplicates, keyedToQuery prometheus.Counter }
}

// NewHost returns a Host, and registers its metrics. It adds to keyedCalls the calls that it makes for reads by key.
func NewHost(client *fanout.Client, log *slog.Logger, registry prometheus.Registerer, keyedCalls prometheus.Counter) *Host {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	h := &Host{fanout: client, log: log, bulkyReads: admission.NewLargeReplyQueue(), samples: make(chan sample, maxWaitingSamples)}
	h.costlySamples, h.closeCallBy = make(chan sample, maxWaitingSamples), closeCallBy
	h.metrics.reasks = counter("tidewater_read_reasks_total", "Reads asked again because too few rows were left.")
	h.metrics.rounds = counter("tidewater_search_extra_rounds_total", "Rounds of probing that searches needed after their first.")
	h.metrics.closeCalls = counter("tidewater_search_close_calls_total", "Searches whose last row and the next were scored again from disk.")
	h.metrics.duplicates = counter("tidewater_merge_duplicates_total", "Rows that a merge found twice. Anything but zero is a bug.")
	h.metrics.keyedToQuery = keyedCalls
	return h
}

// Reader reads one collection. It is safe for concurrent use.
type Reader struct {
	host          *Host
	replica       readreplica.Finisher
	onPanic       func(work string, recovered any)
	calibrator    recall.Calibrator
	terms         termCache
	remoteQueue   *admission.Queue // used only if the replica is on another node
	nextAudit     atomic.Int64     // the elapsed time at which a sample is next due a full reference
	earliestAudit atomic.Int64     // likewise, when it next may have one; see largeAudit
}

// Open returns a reader whose reads a replica finishes. If the sampling of one of its
// searches panics, onPanic is given what was recovered. Any other panic is the caller's own.
func (h *Host) Open(replica readreplica.Finisher, onPanic func(work string, recovered any)) *Reader {
	return &Reader{host: h, replica: replica, onPanic: onPanic, remoteQueue: admission.NewRemoteSearchQueue()}
}

// Estimates returns what the samples show of each kind of search.
func (r *Reader) Estimates() []recall.Estimate { return r.calibrator.Estimates() }

// recoverPanic must be deferred directly.
func (r *Reader) recoverPanic(work string) {
	if recovered := recover(); recovered != nil {
		r.onPanic(work, recovered)
	}
}
