package sealed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
	"github.com/parcelbright/tidewater/internal/role/query/image"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Region is a loaded base file, with the rows that deltas have added since. It is
// known by its file, because rival views may give one ID to different regions.
// One goroutine at a time may advance it, while any number read its snapshots.
type Region struct {
	shelf      *Shelf
	slot       slot
	file       string
	copy       uint64 // random, and never zero: see protocol.Bookmark
	normalized bool
	metric     vector.Metric // of the codes
	codes      atomic.Pointer[codes]
	fields     atomic.Pointer[fieldIndexes]
	originals  *originals
	image      *image.Writer // nil if the host is FieldsOnly
	keepFiles  bool          // see KeepFiles
	uniform    uniformCells
	byKey      keyOrderCache
	probes     atomic.Uint64
	damaged    atomic.Bool
	buried     int // dead rows that its files have, and that it was loaded without

	columns        columns
	keysIndexed    uint32         // the rows before this are in the key index
	ranked         ranksByOperand // the first rows, for the scalar indexes that Index has yet to finish
	shed           int            // rows that have no codes any more
	probesAtRepack uint64         // what probes was when the codes were last repacked
	spent          []*codes       // replaced, but perhaps still being searched; oldest first
	saved          *hlc.Timestamp // see SavedThrough
	// settled is the newest version that every view to come descends from.
	settled *version
	// tentative are later versions, oldest first, for views that may never be published.
	tentative []*version
}

// Load reads a region's base file and the runs of its checkpoints, and encodes the live rows for the collection's metric.
// The checkpoints must be those of a published view that lists the region. It is then at the newest of its own,
// or at its Base, and the caller must close it.
func (s *Shelf) Load(ctx context.Context, spec *view.Region, metric vector.Metric, checkpoints ...view.Checkpoint) (*Region, error) {
	opened, err := s.opener.OpenStored(ctx, s.host.store, []view.Region{*spec}, checkpoints)
	if err != nil {
		return nil, err
	}
	stored, dim := opened[0], s.schema.Dim
	if s.host.FieldsOnly {
		return s.loadFields(ctx, spec, metric, stored)
	}
	if len(stored.Base.Centres)%dim != 0 {
		return nil, &segment.DamageError{File: spec.File, Cause: fmt.Errorf("its centroids are not of dimension %d", dim)}
	}
	index := rabitq.New(encoding(spec.Normalized, metric), dim, stored.Base.Centres)
	r, err := s.load(ctx, spec, stored.Through, index, func(add addRows) error {
		return stored.Stream(ctx, stored.Dead(), func(b *segment.Block, origins []segment.Origin) error {
			return add(newRows{Block: b, origins: origins})
		})
	})
	if err != nil {
		return nil, err
	}
	return r.checked(stored)
}

// checked returns a region that has just been loaded, or closes it if it does not have the rows that its checkpoint promises.
func (r *Region) checked(stored *segment.Stored) (*Region, error) {
	r.buried = max(0, stored.DeadRows()-r.shed)
	if err := stored.Check(r.settled.count, r.settled.digest); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// addRows adds some rows to a region that is being loaded.
type addRows func(newRows) error

// load makes a region of an empty index, and of the rows that were live at a time.
func (s *Shelf) load(ctx context.Context, spec *view.Region, at hlc.Timestamp, index *rabitq.Index, rows func(addRows) error) (*Region, error) {
	centroids, err := index.ExportCentroids()
	if err != nil {
		return nil, err
	}
	path := s.host.newPath()
	originals, err := createOriginals(path+originalsSuffix, s.schema.Dim)
	if err != nil {
		return nil, err
	}
	header := image.Header{File: spec.File, Dim: s.schema.Dim, Metric: index.Metric()}
	r, err := s.newRegion(spec, index, originals, image.Create(path+imageSuffix, header, centroids))
	if err != nil {
		return nil, err
	}
	a := appender{pacer: s.host.newPacer()}
	if paceOf(ctx) != 0 {
		a.pacer = s.host.newUpkeepPacer()
	}
	add := func(b newRows) error {
		s.host.loaders <- struct{}{} // block by block, so a small region never waits for a large one
		defer func() { <-s.host.loaders }()
		return a.append(ctx, r, b)
	}
	if err := r.fill(at, func() error { return rows(add) }); err != nil {
		return nil, err
	}
	return r, nil
}

// fill has appendRows give a new region its rows, and shows them all as of a time. It closes the region if that fails or panics.
func (r *Region) fill(at hlc.Timestamp, appendRows func() error) error {
	defer func() {
		if r.settled == nil {
			r.Close()
		}
	}()
	if err := appendRows(); err != nil {
		return err
	}
	pacer := r.shelf.host.newPacer()
	new(sweep).addKeys(&r.shelf.keys, []*Region{r}, pacer.pause)
	if r.image != nil {
		r.image.Flush()
	}
	r.settled = &version{through: at}
	r.settled.show(0, r.columns)
	r.shelf.steps.Add(1)
	return nil
}

// newRegion returns a region with no rows in memory. It takes over the files, even if it fails.
func (s *Shelf) newRegion(spec *view.Region, index *rabitq.Index, originals *originals, image *image.Writer) (*Region, error) {
	slot, err := s.takeSlot()
	if err != nil {
		image.Remove()
		originals.remove()
		return nil, err
	}
	s.addCached(originals.cachedBytes)
	r := &Region{
		shelf: s, slot: slot, file: spec.File, normalized: spec.Normalized, metric: index.Metric(), originals: originals, image: image,
		columns: newColumns(s.schema), copy: rand.Uint64() | 1,
	}
	r.codes.Store(&codes{Index: index})
	r.uniform.cells = make([]cellSummary, index.Cells())
	return r, nil
}

// encoding returns the metric for a region's codes. That is the collection's own,
// unless the cells were drawn for another: then searches are exact until compaction.
func encoding(normalized bool, metric vector.Metric) vector.Metric {
	switch {
	case normalized:
		return vector.Cosine
	case metric == vector.Cosine:
		return vector.L2
	}
	return metric
}

// Suits reports whether loading the region again for that metric would gain nothing.
func (r *Region) Suits(metric vector.Metric) bool { return r.metric == encoding(r.normalized, metric) }

// File returns the name of the region's base file.
func (r *Region) File() string { return r.file }

// Damaged reports whether a read has found the region's local file or codes bad. Such a
// region refuses every read, and must be loaded afresh.
func (r *Region) Damaged() bool { return r.damaged.Load() }

func (r *Region) damage(err error) error {
	r.damaged.Store(true)
	return failure.NotServed.Errorf("%w: %w", ErrBadDisk, err)
}

// Bytes returns the memory that the region holds. It must not race with Advance.
func (r *Region) Bytes() int64 {
	c := r.codes.Load()
	return c.Bytes() + c.scalarBytes + r.columns.bytes() + r.fieldIndexes().bytes()
}

// KeepFiles has the region's local files outlive it, for the next process to restore it from, unless they are damaged.
func (r *Region) KeepFiles() { r.keepFiles = !r.Damaged() }

// Close frees the region at once, so no snapshot that has it may still be read.
func (r *Region) Close() {
	pacer := r.shelf.host.newUpkeepPacer()
	new(sweep).removeKeys(r, pacer.pause)
	r.free()
	r.shelf.returnSlot(r.slot)
}

func (r *Region) free() {
	for _, c := range r.spent {
		c.close()
	}
	r.codes.Load().close()
	r.fieldIndexes().close()
	r.columns.free()
	if r.shelf.host.FieldsOnly {
		return
	}
	if r.keepFiles {
		r.image.Flush()
		_ = r.originals.file.Close()
	} else {
		r.image.Remove()
		r.originals.remove()
	}
	r.shelf.addCached(-r.originals.cachedBytes)
	r.shelf.host.inMemory.CompareAndSwap(r, nil)
}
