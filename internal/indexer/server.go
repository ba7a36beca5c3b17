// Package indexer is the index role. It routes the shards' sealed rows to their
// regions, compacts regions, and merges deltas.
//
// Invariant: a job's files depend on nothing but the job and the files that it
// names. An index node keeps only caches, so any node may run any job, twice too.
package indexer

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/protocol"
)

const (
	// maxSealJobs bounds the seal jobs, of all collections, that a node runs at
	// once. They have their own pool, so that none waits behind a compaction.
	maxSealJobs = 16
	// maxCompactions bounds the memory that compaction takes on a large machine.
	maxCompactions = 8
	// restAfter is how long a node waits after its last job before it gives its
	// memory back. It is longer than the time between seals.
	restAfter = 5 * time.Second
)

// Server runs jobs for the coordinator, and refuses those it has no room for.
type Server struct {
	seconds *prometheus.HistogramVec
	rest    *time.Timer // set again as each job ends
}

// New registers the role's handlers.
func New(node cluster.Node) *Server {
	s := &Server{rest: time.NewTimer(restAfter), seconds: promauto.With(node.Metrics).NewHistogramVec(prometheus.HistogramOpts{
		Name: "tidewater_index_job_seconds", Help: "Time taken by index jobs.",
		Buckets: prometheus.ExponentialBuckets(0.01, 3, 9),
	}, []string{"job", "outcome"})}
	w := NewWorker(node.Store)
	protocol.Answer(node.Net, protocol.KindSealJob, maxSealJobs, timed(s, "seal", w.Seal))
	protocol.Answer(node.Net, protocol.KindCompactJob, min(runtime.GOMAXPROCS(0), maxCompactions), timed(s, "compact", w.Compact))
	protocol.Answer(node.Net, protocol.KindMergeJob, 1, timed(s, "merge", w.Merge))
	return s
}

// Run returns when ctx ends. The jobs run on the network's goroutines; all that
// is left to do is free their garbage, which an idle process keeps for minutes.
func (s *Server) Run(ctx context.Context) error {
	for {
		select {
		case <-s.rest.C:
			debug.FreeOSMemory()
		case <-ctx.Done():
			return nil
		}
	}
}

// Ready is always true: there is nothing to catch up on.
func (s *Server) Ready() bool { return true }

func timed[Job, Result any](s *Server, name string, run func(context.Context, Job) (Result, error)) func(context.Context, Job) (Result, error) {
	return func(ctx context.Context, job Job) (result Result, err error) {
		start, outcome := time.Now(), "done"
		if err = failpoint.Hit("index/job"); err == nil {
			result, err = run(ctx, job)
		}
		if err != nil {
			outcome = "failed"
		}
		s.seconds.WithLabelValues(name, outcome).Observe(time.Since(start).Seconds())
		s.rest.Reset(restAfter)
		return result, err
	}
}
