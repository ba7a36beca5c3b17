package planner_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/role/indexer"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var (
	studyRows    = flag.Int("rows", 1_000_000, "rows to load first")
	studyChurn   = flag.Float64("churn", 2, "rows to insert afterwards, for each one loaded")
	studyDeletes = flag.Float64("deletes", 1, "random rows deleted for each inserted")
	studyDrift   = flag.Float64("drift", 1, "the workload's drift, in multiples of -rows")
	studyShrink  = flag.Int("shrink", 1, "divides seals, regions and cells, to stand for that many times the rows")
	studyEffort  = flag.Float64("effort", 100, "cells that a query probes")
	studyHosts   = flag.Int("hosts", 3, "query nodes")
)

const (
	studyDim = 128
	// Rows a second on the fake clock, before -shrink.
	loadRate, churnRate = 120_000, 48_000
)

// BenchmarkChurn loads a collection and churns it, with the real planner and
// index jobs but no cluster, and prints how the sealed side fares. The journal's
// tables come from it:
//
//	go test ./internal/role/coordinator/planner -run '^$' -bench Churn -benchtime 1x -timeout 1h -args -rows 3000000
func BenchmarkChurn(b *testing.B) {
	s := newStudy(b)
	s.write(*studyRows, loadRate, 0)
	s.report("loaded")
	s.run(30 * time.Second)
	s.report("rested")
	for third := range 3 * min(1, int(*studyChurn*100)) {
		s.write(int(*studyChurn*float64(*studyRows)/3), churnRate, *studyDeletes)
		s.report(fmt.Sprint("churn ", third+1))
	}
	s.reportAfresh()
	s.reportFanOut()
}

// study is one shard, and query nodes that only keep count.
type study struct {
	*testing.B
	now     time.Time
	random  *rand.Rand
	source  *workload.Synthetic
	store   *countingStore
	views   *view.Ledger
	worker  *indexer.Worker
	planner *planner.Planner
	replies []reply // by rising time

	log    *growing.Segment
	clock  hlc.Timestamp
	next   int64   // the next row to insert
	alive  []int64 // keys
	census census

	tally tally // since the last report
}

type reply struct {
	at    time.Time
	id    planner.CallID
	value any
}

type tally struct {
	inserted, rewritten, evicted, moved, deltas int
	cpu, planning                               time.Duration
	dead                                        float64 // the most for each live row
}

type countingStore struct {
	blob.Store
	written int
}

func (c *countingStore) Put(ctx context.Context, name string, data []byte) error {
	c.written += len(data)
	return c.Store.Put(ctx, name, data)
}

func newStudy(b *testing.B) *study {
	s := &study{
		B: b, now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 1)), log: growing.New(0),
		source: workload.New(workload.Config{Seed: 1, Dim: studyDim, Drift: uint64(*studyDrift * float64(*studyRows))}),
		census: census{dead: map[view.RegionID]int{}, loaded: map[view.RegionID]bool{}},
	}
	s.store = &countingStore{Store: blob.NewMemory()}
	s.views, s.worker = view.NewLedger(s.store.Store, 1), indexer.NewWorker(s.store)
	policy := planner.DefaultPolicy
	policy.SealRows /= *studyShrink
	s.planner = planner.New(s.now, planner.Config{
		Collection: &catalog.Collection{ID: 1, Schema: schema.Schema{Dim: studyDim}, Shards: []catalog.Shard{{Members: []transport.Addr{"stream"}}}},
		View:       &view.View{Collection: 1}, Policy: policy, Rand: s.random, Log: slog.Default(),
	})
	var members []meta.Member
	for _, addr := range machines("index", 2**studyShrink) {
		members = append(members, meta.Member{Addr: addr, Roles: []string{"index"}, Alive: true})
	}
	for _, addr := range machines("query", *studyHosts) {
		members = append(members, meta.Member{Addr: addr, Roles: []string{"query"}, Alive: true})
	}
	s.planner.SetMembers(members)
	return s
}

func machines(role string, n int) (addrs []transport.Addr) {
	for i := range n {
		addrs = append(addrs, transport.Addr(fmt.Sprint(role, i)))
	}
	return addrs
}

// write inserts rows at a steady rate, and waits until they are sealed.
func (s *study) write(rows, rate int, deletes float64) {
	const tick = 100 * time.Millisecond
	for end := s.next + int64(rows); s.next < end; s.run(tick) {
		s.clock = s.clock.Next(s.now)
		c, n := &growing.Change{Time: s.clock}, min(rate / *studyShrink / int(time.Second/tick), int(end-s.next))
		for range int(deletes * float64(n)) {
			i, last := s.random.IntN(len(s.alive)), len(s.alive)-1
			c.Deletes, s.alive[i] = append(c.Deletes, schema.Key{Int: s.alive[i]}), s.alive[last]
			s.alive = s.alive[:last]
		}
		for range n {
			c.Rows.Append(schema.Row{Key: schema.Key{Int: s.next}, Vector: s.source.Row(uint64(s.next))})
			s.alive, s.next = append(s.alive, s.next), s.next+1
		}
		s.log.Append(c)
	}
	for s.tally.inserted += rows; s.planner.View().Frontier < s.clock; {
		s.run(tick)
	}
}

// run lets time pass. Each call is made at once, and answered after a likely delay.
func (s *study) run(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); {
		start := time.Now()
		for len(s.replies) > 0 && !s.replies[0].at.After(s.now) {
			s.planner.Done(s.now, s.replies[0].id, s.replies[0].value, nil)
			s.replies = s.replies[1:]
		}
		actions := s.planner.Step(s.now)
		s.tally.planning += time.Since(start)
		for _, call := range actions.Start {
			value, delay := s.perform(call)
			s.replies = append(s.replies, reply{s.now.Add(delay), call.ID, value})
		}
		slices.SortStableFunc(s.replies, func(a, b reply) int { return a.at.Compare(b.at) })
		if s.now = slices.MinFunc([]time.Time{end, actions.Wake}, time.Time.Compare); len(s.replies) > 0 && s.replies[0].at.Before(s.now) {
			s.now = s.replies[0].at
		}
	}
}

func (s *study) perform(call planner.Call) (value any, delay time.Duration) {
	switch request := call.Request.(type) {
	case planner.StoreWork:
		s.check(request.Do(s.Context(), s.store, s.views))
	case protocol.AskBacklog:
		b := protocol.Backlog{Leader: "stream", Newest: s.clock}
		for _, c := range must(s.log.Changes(request.After, max(s.clock, request.After))) {
			b.Changes += c.Rows.Len() + len(c.Deletes)
			b.Add(c.Time, c.Size(), request.Budget)
		}
		value = b
	case protocol.Seal:
		s.clock = max(s.clock, request.Through)
		s.log.Advance(s.clock)
		s.check(segment.WriteSeal(s.Context(), s.store, request.File, must(s.log.Changes(request.After, request.Through))))
		s.log.Trim(request.Through)
	case protocol.SealJob:
		request.CellRows = cellRows()
		return runJob(s, s.worker.Seal, request), 300 * time.Millisecond
	case protocol.CompactJob:
		request.CellRows = cellRows()
		result, input := runJob(s, s.worker.Compact, request), request.View.Region(request.Input)
		s.tally.evicted += result.Remnant.Rows
		s.tally.rewritten += input.Rows + input.Added - result.Dropped
		return result, time.Duration((input.Rows+input.Added)**studyShrink) * 20 * time.Microsecond
	case protocol.MergeJob:
		return runJob(s, s.worker.Merge, request), time.Second
	case protocol.CheckpointJob:
		return runJob(s, s.worker.Checkpoint, request), time.Second
	case *view.View:
		value = s.host(call.Kind, request)
	}
	return value, 20 * time.Millisecond
}

func cellRows() int { return ivf.RowsPerCell / *studyShrink }

func runJob[Job, Result any](s *study, run func(context.Context, Job) (Result, error), job Job) Result {
	start := cpuTime()
	defer func() { s.tally.cpu += cpuTime() - start }()
	return must(run(s.Context(), job))
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (s *study) check(err error) {
	if err != nil {
		s.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
