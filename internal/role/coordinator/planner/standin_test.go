package planner

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	standInRowBytes = 4*128 + 10
	// A step is one seal, and a compaction is committed standInJobTime after it began.
	standInStep, standInJobTime = 2 * time.Second, 6 * time.Second
	// The rows that a compaction evicts go to standInNeighbours regions.
	standInNeighbours = 8
)

// standInOwners hold every region. Placement is no part of this model.
var standInOwners = []transport.Addr{"node-8:1", "node-9:1"}

// catalogue describes the writes that a standIn is given, and what its jobs make of them.
type catalogue struct {
	deletes float64 // for each insert, once the load has ended
	evicts  float64 // the share of its rows that a compaction passes to other regions
	// After the load, the inserts come from lumps sources for each region. Each moves to another region
	// once while as many rows are inserted as were loaded. With none, every region keeps its share.
	lumps float64
}

// standIn runs the production compactor on regions that are only counts of rows. It plays the
// sealer and the jobs, so hours of the full load take seconds. See journal/handoff/waves-of-compaction.md.
type standIn struct {
	*Planner
	catalogue
	random  *rand.Rand
	members []meta.Member
	scale   float64 // of the full load's rows and rates
	shares  map[view.RegionID]*standInRegion
	held    map[view.RegionID]bool
	began   map[*compaction]time.Time
	files   uint64
	loaded  float64 // rows, or 0 until the load has ended
	moves   float64 // of sources, that are owed

	tally
}

type standInRegion struct {
	appetite    float64 // its share of the inserts
	added, dead float64
}

// tally counts rows and jobs since the start.
type tally struct {
	inserted, rewritten float64
	jobs                int
}

func newStandIn(seed uint64, scale float64, t catalogue) *standIn {
	s := &standIn{catalogue: t, scale: scale, random: rand.New(rand.NewPCG(seed, 1)), shares: map[view.RegionID]*standInRegion{}}
	s.files, s.held = seed<<32, map[view.RegionID]bool{}
	for i := range 32 {
		s.members = append(s.members, meta.Member{Addr: transport.Addr(fmt.Sprint("node-", i, ":1")), Roles: []string{meta.QueryRole}, Cores: 1, Alive: true})
		if i < 8 {
			s.members[i].Roles, s.members[i].Cores = []string{meta.IndexRole}, 4
		}
	}
	now := time.Unix(1e9, 0)
	v := &view.View{Collection: 1, Number: 1, Frontier: hlc.At(now)}
	for range 32 {
		s.admit(v, float64(DefaultPolicy.regionRows())*(1+s.random.Float64())/2, 1.0/32)
	}
	s.elect(now, v)
	return s
}

// elect replaces the planner with one that knows only the view.
func (s *standIn) elect(now time.Time, v *view.View) {
	policy := DefaultPolicy
	policy.leastBudget = int(s.scale * 128 * leastBudgetPerCore)
	collection := &catalog.Collection{ID: 1, Schema: schema.Schema{Dim: 128}}
	s.Planner = New(now, Config{Collection: collection, View: v, Policy: policy, Rand: s.random, Log: slog.New(slog.DiscardHandler)})
	s.SetMembers(s.members)
	for _, owner := range standInOwners {
		s.nodes.byAddr[owner].loaded = s.held
	}
	s.ingest.searchesKnown, s.began = true, map[*compaction]time.Time{}
}

func (s *standIn) admit(v *view.View, rows, appetite float64) {
	s.files++
	admit(v, []view.Region{{File: largeFile(0, s.files), Base: v.Frontier, Rows: int(rows), Bytes: int(rows) * standInRowBytes, Owners: standInOwners}})
	s.shares[v.LastRegion], s.held[v.LastRegion] = &standInRegion{appetite: appetite}, true
}

// load inserts the full load's 260M rows, with nobody searching, and waits until the index is at rest.
func (s *standIn) load() {
	for s.liveRows() < 260e6*s.scale {
		s.ingest.flooded = s.now
		if s.compactor.pressure() < 1 {
			s.step(min(350_000*s.scale, s.liveRows()/50))
		} else {
			s.ingest.written = s.now
			s.step(0)
		}
	}
	for pending := 1; pending > 0; pending, _ = s.compactor.pendingRows() {
		s.step(0)
	}
	s.loaded, s.ingest.searched = s.liveRows(), true
}

// write runs for d at the full rate of inserts, and returns the rows rewritten for each inserted.
func (s *standIn) write(d time.Duration) float64 {
	before := s.tally
	for range d / standInStep {
		s.step(60_000 * s.scale)
	}
	return (s.rewritten - before.rewritten) / (s.inserted - before.inserted)
}

// pause runs for d without writes.
func (s *standIn) pause(d time.Duration) {
	for range d / standInStep {
		s.step(0)
	}
}

func (s *standIn) liveRows() (rows float64) {
	for _, r := range s.view.Regions {
		rows += float64(r.Rows+r.Added) - s.shares[r.ID].dead
	}
	return rows
}

// addedShare returns the share of the stored rows that lie in cells which were drawn without them. Searches cost more as it rises.
func (s *standIn) addedShare() float64 {
	added := 0
	for _, r := range s.view.Regions {
		added += r.Added
	}
	return float64(added) / float64(s.view.StoredRows())
}

// step publishes one seal of so many inserts a second, with the compactions that are ready, and lets the compactor act on it.
func (s *standIn) step(rate float64) {
	rows, live, prev := rate*standInStep.Seconds(), s.liveRows(), s.view
	next := *prev
	next.Number, next.Frontier, next.Regions = prev.Number+1, hlc.At(s.now), slices.Clone(prev.Regions)
	written := &interval{after: prev.Frontier, through: next.Frontier, bytes: int(rows) * standInRowBytes}
	evicted := s.commit(&next, written)
	deleted := 0.0
	if s.loaded > 0 {
		deleted = rows * s.deletes
		s.drift(&next, rows)
	}
	for i := range next.Regions {
		r := &next.Regions[i]
		share := s.shares[r.ID]
		share.dead += deleted * (float64(r.Rows+r.Added) - share.dead) / live
		share.added += rows * share.appetite
		r.Added, r.AddedBytes = int(share.added), int(share.added)*standInRowBytes
	}
	s.keepDelta(&next, prev.Frontier, int(rows+evicted)*standInRowBytes)
	s.view, s.inserted = &next, s.inserted+rows
	s.stats.notePublished(prev)
	for i, known := range s.stats.knownOfView() {
		r := &next.Regions[i]
		known.dead = int(s.shares[r.ID].dead)
		known.live = r.Rows + r.Added - known.dead
	}
	if rows > 0 {
		s.ingest.written, s.ingest.newest = s.now, next.Frontier
		s.ingest.noteInterval(written)
	}
	s.compactor.earnCredit(written)
	s.compactor.release(written)
	scans := time.Duration(math.Ceil(s.scale * float64(standInStep/scanEvery)))
	for range scans {
		s.compactor.compact()
		s.now = s.now.Add(standInStep / scans)
	}
	s.calls.takeActions()
	clear(s.calls.open)
	s.calls.hedged = nil
	for _, task := range s.compactor.all {
		if s.began[task].IsZero() {
			s.began[task], task.finished = s.now, true
		}
	}
}

// keepDelta adds a seal's bytes to the view, and drops the deltas that every region has passed. They stand for checkpoints too.
func (s *standIn) keepDelta(next *view.View, after hlc.Timestamp, bytes int) {
	oldest := next.Frontier
	for _, r := range next.Regions {
		oldest = min(oldest, r.Base)
	}
	next.Deltas = slices.DeleteFunc(slices.Clone(next.Deltas), func(d view.Delta) bool { return d.Through <= oldest })
	if n := len(next.Deltas); n > 0 && next.Frontier.Time().Sub(next.Deltas[n-1].After.Time()) < 20*time.Second {
		next.Deltas[n-1].Through, next.Deltas[n-1].Bytes = next.Frontier, next.Deltas[n-1].Bytes+bytes
		return
	}
	next.Deltas = append(next.Deltas, view.Delta{After: after, Through: next.Frontier, Earliest: after + 1, Bytes: bytes})
}

// commit replaces the inputs of the compactions that are ready with their outputs, and returns how many rows they evicted.
func (s *standIn) commit(next *view.View, with *interval) (evicted float64) {
	for _, task := range s.compactor.all {
		if s.now.Sub(s.began[task]) < standInJobTime-standInStep {
			continue
		}
		input := s.shares[task.input.ID]
		live := float64(task.input.Rows) + input.added - input.dead
		s.rewritten, s.jobs = s.rewritten+live, s.jobs+1
		next.Regions = slices.DeleteFunc(next.Regions, func(r view.Region) bool { return r.ID == task.input.ID })
		delete(s.shares, task.input.ID)
		delete(s.began, task)
		leaves, parts := s.evicts, math.Ceil(live/float64(s.policy.regionRows()))
		if 8*live < float64(s.policy.regionRows()) { // It is dissolved.
			leaves, parts = 1, 0
		}
		for range standInNeighbours {
			neighbour := s.shares[next.Regions[s.random.IntN(len(next.Regions))].ID]
			neighbour.added += live * leaves / standInNeighbours
			neighbour.appetite += input.appetite * leaves / standInNeighbours
		}
		for range int(parts) {
			s.admit(next, live*(1-leaves)/parts, input.appetite*(1-leaves)/parts)
		}
		evicted += live * leaves
		task.interval, task.remnant.Bytes = with, int(live*leaves)*standInRowBytes
		with.commits = append(with.commits, task)
		task.outputs = slices.Clone(next.Regions[len(next.Regions)-int(parts):])
	}
	return evicted
}

// drift moves the sources of inserts that are due to move while so many rows are inserted.
func (s *standIn) drift(next *view.View, rows float64) {
	sources := s.lumps * float64(len(next.Regions))
	s.moves += sources * rows / s.loaded
	if s.moves < 1 {
		return
	}
	sums, sum := make([]float64, len(next.Regions)), 0.0
	for i, r := range next.Regions {
		sum += s.shares[r.ID].appetite
		sums[i] = sum
	}
	for ; s.moves >= 1; s.moves-- {
		from := s.shares[next.Regions[sort.SearchFloat64s(sums, sum*s.random.Float64())].ID]
		moved := min(from.appetite, 1/sources)
		from.appetite -= moved
		s.shares[next.Regions[s.random.IntN(len(next.Regions))].ID].appetite += moved
	}
}
