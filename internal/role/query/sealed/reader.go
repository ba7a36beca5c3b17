package sealed

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

var (
	// ErrSlow is how a quick Reader turns down a read that would hold it for long.
	ErrSlow = errors.New("the read needs a patient reader")
	// ErrBadDisk means that a read has just found a region Damaged: its local file, or in a loan its codes.
	ErrBadDisk = errors.New("the local copy of a region is damaged")
)

// A quick Reader looks up, and fetches from disk, about a millisecond's worth.
const (
	quickKeys    = 4096
	quickFetches = 256
)

// quickWork is the most work, as a filter.Meter counts it, that a quick Reader gives a filter.
const quickWork = 1 << 23

// Reader answers reads, one at a time, and reuses its memory. The zero value is a
// quick one.
type Reader struct {
	// Patient says that the Reader takes reads of any length, and makes way for
	// other goroutines as it goes.
	Patient bool
	// Interrupt, if set, is called by a Patient Reader between pieces of work. If it
	// returns an error, the read ends with it.
	Interrupt func() error
	// WaitForStore, if set, is given each of a Patient Reader's fetches from the object store to run,
	// so that the caller can lend the read's share of the processors to another meanwhile.
	WaitForStore func(fetch func() error) error
	// Deadline, if set, is when the client stops waiting. A fetch that would probably miss it is refused.
	Deadline time.Time

	ctx      context.Context // of the read in hand
	meter    filter.Meter
	shelf    *Shelf
	snapshot *Snapshot
	stored   storedVectors
	q        *read.Request
	pacer    pacer
	sources  []*source // the first asked of them are the regions of the read in hand
	asked    int
	bySlot   []*source
	parts    []*part // see open
	partial  read.Partial
	fetches  int
	complete []uint32 // see read.Result

	searcher  rabitq.Searcher
	scanned   []*source // in the order that the searcher was given them
	original  rabitq.ReadRaw
	cells     []uint32 // 0, 1, 2 and so on
	named     bitmap   // of cells
	filtering filtering
	readAhead readAheadQueue
	places    []place
	rows      []uint32
	floats    []float32

	found       []read.Hit // see offerHits
	copySearch  copySearch
	exactSearch exactSearch
	candidates  bitmap // of a Scan, in one region
}

// source is a region as one read sees it.
type source struct {
	*part
	cells   []uint32 // to search; none means all
	ifCheap uint32   // see protocol.RegionCells
	codes   *codes   // pinned, if the read has needed them
	visible bitmap   // the live rows, less those excluded
	private bool     // visible is a copy
	hidden  int      // how many live rows are excluded
	shows   func(row uint32) bool
	matches func(row uint32) bool // shows, and passes the filter
	indexes
}

// Read answers m from a snapshot of the view that m names. The result is valid
// until the next Read, and only while the snapshot is.
func (r *Reader) Read(ctx context.Context, snap *Snapshot, m *protocol.ReadSealed) (read.Result, error) {
	q := &m.Request
	r.shelf, r.q, r.fetches = snap.shelf, q, 0
	r.filtering.matches, r.complete = 0, r.complete[:0]
	r.partial.Reset(q.Collector)
	r.ctx, r.snapshot, r.stored = ctx, snap, storedVectors{}
	if r.meter.Pause == nil {
		r.meter.Pause = r.pause
	}
	r.meter.Reset()
	if r.Patient {
		r.pacer = r.shelf.host.newPacer()
	} else {
		r.shelf.host.noteSearch()
	}
	defer r.forget()
	if err := r.open(snap, m.Regions); err != nil {
		return read.Result{}, err
	}
	switch {
	case r.shelf.host.FieldsOnly && (q.Field == nil || q.WantVector):
		return read.Result{}, errFieldsOnly
	case q.From == read.ByVector && len(q.Vector) != r.shelf.schema.Dim:
		return read.Result{}, failure.Invalid.Errorf("the query has dimension %d, not %d", len(q.Vector), r.shelf.schema.Dim)
	case q.Limit == 0 && !q.Aggregates():
		return read.Result{}, nil
	case !r.Patient && (len(q.Exclude) > quickKeys || len(q.Masked) > 0 || q.Filter.Costly()):
		return read.Result{}, ErrSlow
	}
	if err := cmp.Or(r.gather(), r.meter.Err(), r.partial.Err()); err != nil {
		return read.Result{}, err
	}
	if err := r.scoreRefined(); err != nil {
		return read.Result{}, err
	}
	if err := r.scoreStored(); err != nil {
		return read.Result{}, err
	}
	result := r.partial.Result()
	result.Complete = r.complete
	if err := r.fillVectors(result.Hits); err != nil {
		return read.Result{}, err
	}
	return result, nil
}

// Fetches returns how many times the last Read went to the local disk.
func (r *Reader) Fetches() int { return r.fetches }

func (r *Reader) open(snap *Snapshot, regions []protocol.RegionCells) error {
	r.parts = snap.lookUp(r.parts[:0], regions)
	defer clear(r.parts)
	for i, asked := range regions {
		id, p := asked.ID, r.parts[i]
		if !p.servable() {
			return notLoaded(id)
		}
		if inSlot(r.bySlot, p.region.slot) != nil {
			return failure.Invalid.Errorf("region %d is asked for twice", id)
		}
		if r.asked == len(r.sources) {
			s := &source{}
			s.shows = func(row uint32) bool { return s.visible.has(row) }
			s.matches = func(row uint32) bool {
				r.filtering.matches++
				return s.visible.has(row) && r.passes(s, row)
			}
			r.sources = append(r.sources, s)
		}
		s := r.sources[r.asked]
		s.part, s.cells, s.ifCheap, s.visible, s.private, s.hidden = p, asked.Cells, asked.IfCheap, p.live, false, 0
		r.bySlot = setSlot(r.bySlot, p.region.slot, s)
		r.asked++
	}
	return nil
}

func (r *Reader) forget() {
	for _, s := range r.sources[:r.asked] {
		if s.codes != nil {
			s.codes.unpin()
			s.forget()
		}
		r.bySlot[s.region.slot], s.part, s.visible, s.codes = nil, nil, nil, nil
	}
	r.asked, r.q, r.ctx = 0, nil, nil
	r.readAhead.reset()
	r.copySearch.forget()
	r.snapshot, r.stored = nil, storedVectors{count: r.stored.count}
}

// pause is the meter's Pause. It decides whether the read goes on.
func (r *Reader) pause() error {
	if r.Patient {
		r.pacer.pause()
	} else if r.meter.Work() > quickWork {
		return ErrSlow
	}
	if err := r.ctx.Err(); err != nil || r.Interrupt == nil {
		return err
	}
	return r.Interrupt()
}

// checkEvery lets a loop over keys or rows be interrupted, now and then.
func (r *Reader) checkEvery(i int) error {
	if i%quickKeys == quickKeys-1 {
		return r.meter.Check()
	}
	return nil
}

func (r *Reader) step() {
	if r.Patient {
		r.pacer.step()
	}
}

// gather takes the cheapest way to the answer.
func (r *Reader) gather() error {
	if err := r.exclude(); err != nil {
		return err
	}
	if r.q.Field != nil {
		return r.searchField()
	}
	if !r.partial.NeedsRows() && r.q.Filter == nil {
		r.countAll()
		return nil
	}
	if keys, limited, _ := r.q.Filter.Keys(); limited {
		return r.lookUp(keys)
	}
	if plan := r.q.Filter.TextPlan(); plan != nil {
		if err := r.narrowByText(plan); err != nil {
			return err
		}
	}
	if r.q.Approximate() {
		return r.nearest()
	}
	if r.q.Ranked() { // An exact search uses no scalar index, so that it can serve as a check on them.
		return r.exact()
	}
	if !r.q.Aggregates() && r.q.Order == nil {
		return r.lowest()
	}
	return r.scanSifted()
}

// locate returns the visible row with that key, or a nil source.
func (r *Reader) locate(key schema.Key) (*source, uint32) {
	r.step()
	r.places = r.shelf.keys.find(key, r.places[:0])
	for _, p := range r.places {
		if s := inSlot(r.bySlot, p.slot()); s != nil && s.visible.has(p.row()) && s.columns.key(p.row()) == key {
			return s, p.row()
		}
	}
	return nil, 0
}

func (r *Reader) countAll() {
	for _, s := range r.sources[:r.asked] {
		r.partial.Add(int64(s.count - s.hidden))
	}
}

// exclude hides the rows that the request knows to be stale.
func (r *Reader) exclude() error {
	for keys := range slices.Chunk(r.q.Exclude, keysAhead) {
		r.shelf.keys.expect(len(keys), func(i int) schema.Key { return keys[i] })
		for _, key := range keys {
			if s, row := r.locate(key); s != nil {
				s.hide(row)
			}
		}
	}
	return r.excludeMasked()
}

// hide takes a visible row out of the read.
func (s *source) hide(row uint32) {
	if !s.private {
		s.visible, s.private = slices.Clone(s.visible), true
	}
	s.visible.remove(row)
	s.hidden++
}

func (r *Reader) passes(s *source, row uint32) bool {
	r.step()
	if r.q.Filter == nil {
		return true
	}
	key, attrs := s.columns.row(row)
	return r.meter.Match(r.q.Filter, key, attrs)
}

// offer takes a row that is visible and passes the filter, and a hit that has its distances.
func (r *Reader) offer(s *source, row uint32, hit read.Hit) {
	if !r.partial.NeedsRows() {
		r.partial.Add(1)
	} else if r.partial.NeedsAttrs() {
		key, attrs := s.columns.row(row)
		hit.Key = key
		if r.q.WantAttrs {
			hit.Attrs = attrs
		}
		r.partial.OfferWithAttrs(hit, attrs)
	} else if r.partial.Admits(hit.Distance) && r.q.Floor.Admits(hit.Distance) {
		if r.q.Ranked() {
			hit.Fingerprint = s.columns.fingerprint(row)
		}
		r.partial.Offer(r.withRow(s, row, hit))
	}
}

// withRow gives a hit its key, and its attributes if they are wanted.
func (r *Reader) withRow(s *source, row uint32, hit read.Hit) read.Hit {
	if r.q.WantAttrs {
		hit.Key, hit.Attrs = s.columns.row(row)
	} else {
		hit.Key = s.columns.key(row)
	}
	return hit
}

func (r *Reader) fillVectors(hits []read.Hit) error {
	if !r.q.WantVector {
		return nil
	}
	rows := make([]sourceRow, 0, len(hits))
	for some := range slices.Chunk(hits, keysAhead) {
		r.shelf.keys.expect(len(some), func(i int) schema.Key { return some[i].Key })
		for i := range some {
			s, row := r.locate(some[i].Key)
			rows = append(rows, sourceRow{s, row})
			r.expectVector(s, row)
		}
	}
	if !r.Patient && len(r.stored.expected) > 0 {
		return ErrNeedsStore
	}
	dim := r.shelf.schema.Dim
	vectors := make([]float32, 0, len(hits)*dim)
	for i, at := range rows {
		if err := r.checkEvery(i); err != nil {
			return err
		}
		vec, err := r.vector(at.source, at.row)
		if err != nil {
			return err
		}
		vectors = append(vectors, vec...)
		hits[i].Vector = slices.Clip(vectors[i*dim:])
	}
	return nil
}
