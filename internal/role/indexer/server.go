// Package indexer is the index role. It routes the shards' sealed rows to their
// regions, compacts regions, merges deltas, writes checkpoints, builds bulk imports, and hands new deltas to a large cluster's query nodes.
//
// Invariant: the rows in a job's files depend on nothing but the job and the files
// that it names. An index node keeps only caches, so any node may run any job, twice too.
package indexer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/peercache"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

const (
	// maxSealJobs bounds the seal jobs, of all collections, that a node runs at
	// once. They have their own pool, so that none waits behind a compaction.
	maxSealJobs = 16
	// maxCompactions bounds the memory that compaction takes on a large machine.
	// A smaller one runs three for two cores, since a job spends a third of its time waiting.
	maxCompactions = 8
	// shelfPerCore is about a minute of what a core writes in a bulk load. It is
	// allowed for shelfCores at most.
	shelfPerCore, shelfCores = 640 << 20, 8
	// tidyEvery is how long the caches may keep what has expired.
	tidyEvery = 10 * time.Second
	// An owner may reach a view a little after it is published. Waiting for it costs
	// far less than replaying a large collection's deltas.
	lendTries, lendPause = 10, 300 * time.Millisecond
)

// Server runs jobs for the coordinator, and refuses those it has no room for.
type Server struct {
	node     cluster.Node
	seconds  *prometheus.HistogramVec
	shelf    *peercache.Shelf
	gateways *peercache.GatewayCache
	mark     string
	courier  courier
	stored   chan storedDelta // see readBack
}

// gatewayCachePerCore lets a node of eight cores hold all the centroids of 400 million rows of 128 dimensions.
const gatewayCachePerCore = 128 << 20

// New registers the role's handlers.
func New(node cluster.Node) *Server {
	s := &Server{node: node, courier: courier{store: node.Store}, seconds: promauto.With(node.Metrics).NewHistogramVec(prometheus.HistogramOpts{
		Name: "tidewater_index_job_seconds", Help: "Time taken by index jobs.",
		Buckets: prometheus.ExponentialBuckets(0.01, 3, 9),
	}, []string{"job", "outcome"})}
	s.stored = make(chan storedDelta, maxReadBacks)
	s.shelf, s.mark = peercache.NewShelf(node.Store, node.Net, shelfPerCore*min(cpu.Cores(), shelfCores)), peercache.Mark(node.Net.Self())
	s.gateways = peercache.ServeGateways(node.Net, node.Store, node.State.Views, gatewayCachePerCore*cpu.Cores())
	w := NewWorker(s.shelf)
	w.Lender, w.Offer = lender(node.Net), peercache.ServeOffers(node.Net, protocol.DeltaOfferMethod).Make
	rewritten := promauto.With(node.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tidewater_index_rewritten_rows_total", Help: "Live rows that compaction has rewritten, evicted ones included.",
	})
	compact := func(ctx context.Context, job protocol.CompactJob) (protocol.Compacted, error) {
		result, err := w.Compact(ctx, job)
		if err == nil {
			rewritten.Add(float64(result.Rows()))
		}
		result.Busy = node.Busy()
		return result, err
	}
	seal := func(ctx context.Context, job protocol.SealJob) (protocol.Sealed, error) {
		result, err := w.Seal(peercache.HeldBy(peercache.Fresh(ctx), job.Holders), job)
		result.Busy = node.Busy()
		return result, err
	}
	handleSeal := handler(s, "seal", atPriority(cpu.Handoff, seal))
	protocol.SealJobMethod.Serve(node.Net, maxSealJobs, func(ctx context.Context, ask protocol.Abridged[protocol.SealJob, *protocol.SealJob]) (protocol.Sealed, error) {
		result, err := handleSeal(ctx, ask)
		if err == nil && ask.Job.OfferBriefly && !ask.Job.Offer {
			s.readBackLater(ask.Collection, result.Delta.File, ask.Job.FanOut)
		}
		return result, err
	})
	protocol.CompactJobMethod.Serve(node.Net, min(cpu.Cores()*3/2, maxCompactions), handler(s, "compact", atPriority(cpu.Compaction, compact)))
	protocol.MergeJobMethod.Serve(node.Net, 1, handler(s, "merge", atPriority(cpu.Compaction, w.Merge)))
	protocol.CheckpointJobMethod.Serve(node.Net, 1, handler(s, "checkpoint", atPriority(cpu.Compaction, w.Checkpoint)))
	protocol.ImportTaskMethod.Serve(node.Net, protocol.ImportSlots(cpu.Cores()), s.importHandler(w))
	protocol.ParcelMethod.Serve(node.Net, maxParcelCalls, s.courier.parcel)
	return s
}

func (s *Server) importHandler(w *Worker) func(context.Context, protocol.ImportTask) (protocol.ImportResult, error) {
	run := atPriority(cpu.Compaction, w.Import)
	return func(ctx context.Context, task protocol.ImportTask) (_ protocol.ImportResult, err error) {
		defer s.node.Panics.Recover("", "a task of a bulk import", &err)
		return run(ctx, task)
	}
}

// lender asks query nodes over the network.
func lender(net *transport.Network) Lender {
	return func(ctx context.Context, owner transport.Addr, ask protocol.AskPage) (page protocol.Page, err error) {
		page, err = protocol.PageMethod.Call(ctx, net, owner, ask)
		for tries := 1; ask.Cursor == 0 && errors.Is(err, failure.NotServed) && tries < lendTries && wait.Sleep(ctx, lendPause) == nil; tries++ {
			page, err = protocol.PageMethod.Call(ctx, net, owner, ask)
		}
		return page, err
	}
}

// Run tidies up until ctx ends. The jobs run on the network's goroutines.
func (s *Server) Run(ctx context.Context) error {
	var chores sync.WaitGroup
	defer panics.WaitOrExit(&chores)
	for range readBacksAtOnce {
		chores.Go(func() { s.readBack(ctx) })
	}
	chores.Go(func() { s.node.WarmLinks(ctx, transport.Bulk) }) // a compaction that cannot borrow must replay
	for wait.Sleep(ctx, tidyEvery) == nil {
		failpoint.Panic("index/run", "")
		s.gateways.Expire(time.Now())
		s.courier.expire(time.Now())
	}
	return nil
}

// Ready is always true: there is nothing to catch up on.
func (s *Server) Ready() bool { return true }

// atPriority runs a kind of job below the priority of searches.
func atPriority[Job, Result any](p cpu.Priority, run func(context.Context, Job) (Result, error)) func(context.Context, Job) (Result, error) {
	return func(ctx context.Context, job Job) (result Result, err error) {
		err = cpu.Run(p, func() (err error) {
			result, err = run(ctx, job)
			return err
		})
		return result, err
	}
}

// handler completes and times a kind of job, and marks the files of one that offers them to its readers.
func handler[Job, Result any, Pointer protocol.JobPointer[Job]](s *Server, name string, run func(context.Context, Job) (Result, error)) func(context.Context, protocol.Abridged[Job, Pointer]) (Result, error) {
	return func(ctx context.Context, abridged protocol.Abridged[Job, Pointer]) (result Result, err error) {
		collection := s.node.State.Catalog().NameOf(abridged.Collection)
		defer s.node.Panics.Recover(collection, "a "+name+" job", &err) // A job keeps no state for the next.
		failpoint.Panic("index/job", collection)
		job, err := abridged.Complete(ctx, s.node.State.Views(abridged.Collection))
		if err != nil {
			return result, err
		}
		ctx, ended := s.node.Attempts.Track(ctx, job)
		defer ended()
		start, outcome := time.Now(), "done"
		if common := Pointer(&job).Common(); common.Offer {
			common.Prefix += s.mark
		} else if common.OfferBriefly {
			common.Prefix += peercache.BriefMark(s.node.Net.Self())
		}
		if err = failpoint.Hit("index/job"); err == nil {
			result, err = run(blob.Provisional(blob.Impatient(ctx)), job)
		}
		if err != nil {
			outcome = "failed"
			uploading := func(file string) bool { return slices.Contains(Pointer(&job).Common().Uploading, file) }
			s.node.ReportDamage(ctx, abridged.Collection, slices.DeleteFunc(segment.DamagedFiles(err), uploading))
		}
		s.seconds.WithLabelValues(name, outcome).Observe(time.Since(start).Seconds())
		return result, err
	}
}
