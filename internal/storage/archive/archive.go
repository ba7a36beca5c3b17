// Package archive reads a collection's retained log segments as one sequence of changes.
//
// Invariant: the sequence is in order of time, then of shard, then of place in a write. It ends at a view's
// floor, below which nothing is ever undone. So a Position means the same to every reader, at any later time.
package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// readsAtOnce hides the store's latency when a page spans many small segments.
const readsAtOnce = 32

// ErrExpired means that some of the changes after a position are not kept.
var ErrExpired = errors.New("the cursor has expired")

// Position is a place in the sequence: after every change before Time, and after the first Skip of those at Time.
type Position struct {
	Time hlc.Timestamp
	Skip int
}

// After returns the position that follows every change at or before t.
func After(t hlc.Timestamp) Position { return Position{Time: t + 1} }

// Op is a kind of change.
type Op uint8

// The kinds, in the order that they have within one write.
const (
	Delete Op = iota
	Ban       // or the lift of one
	Upsert
)

// Change is what happened to one key.
type Change struct {
	Op   Op
	Time hlc.Timestamp
	// Next is the position just after the change.
	Next Position
	// Row is whole for an Upsert. Otherwise it has only the key, and for a Ban only if HasKey.
	Row    schema.Row
	HasKey bool
	// Cause and Banned are those of a Delete.
	Cause  schema.DeleteCause
	Banned bool
	// Record is that of a Ban.
	Record *ban.Record
}

// Page is some consecutive changes, and the position from which to carry on.
type Page struct {
	Changes []Change
	Next    Position
}

// Reader reads the archive of one published view.
type Reader struct {
	Store  blob.Store
	View   *view.View
	Shards int
	// A page ends once it has MaxChanges, or its rows take about MaxBytes.
	MaxChanges, MaxBytes int
	// ExtraRowBytes is what the caller will add to each row. It counts as part of the row.
	ExtraRowBytes int
	// Reserve is told about how much memory the page will take, and may refuse it.
	Reserve func(bytes int64) error
}

// Read returns the changes that follow a position. A page may be short, or empty, before the floor has been reached.
func (r Reader) Read(ctx context.Context, from Position) (Page, error) {
	if kept := r.View.ArchivedAfter(); from.Time <= kept {
		return Page{}, failure.Invalid.Errorf("%w: it is at timestamp %d, and changes are kept only after %d; begin again from an export",
			ErrExpired, uint64(from.Time), uint64(kept))
	}
	if from.Time > r.View.Floor {
		return Page{Next: from}, nil
	}
	seals, err := r.list(ctx, from.Time)
	if err != nil {
		return Page{}, err
	}
	sources, err := r.open(ctx, seals)
	if err != nil {
		return Page{}, err
	}
	m := merger{from: from, maxChanges: r.MaxChanges, maxBytes: r.MaxBytes, extraRowBytes: r.ExtraRowBytes}
	if m.merge(sources) {
		m.page.Next = After(seals[len(seals)-1].through)
	}
	if err := r.Reserve(int64(m.memory)); err != nil {
		return Page{}, err
	}
	return m.page, m.fetchRows(ctx, sources)
}

// seal is the segments of one interval.
type seal struct {
	after, through hlc.Timestamp
	files          []string // by shard
	bytes          int64
}

// list returns enough seals for a page, beginning with the one that includes a time.
func (r Reader) list(ctx context.Context, from hlc.Timestamp) ([]seal, error) {
	runs := r.View.Archive.Runs
	run := runs[slices.IndexFunc(runs, func(run view.Run) bool { return run.Through >= from })]
	folder, end := run.ID.Folder(r.View.Collection), min(run.Through, r.View.Floor)
	objects, err := r.Store.List(ctx, folder)
	if err != nil {
		return nil, err
	}
	var seals []seal
	for _, object := range objects {
		s, ok := view.ParseLogSegment(r.View.Collection, object.Name)
		if !ok || s.Through < from || s.Through > end {
			continue
		}
		if len(seals) == 0 || seals[len(seals)-1].after != s.After {
			seals = append(seals, r.sealOf(s))
		}
		seals[len(seals)-1].bytes += object.Size
	}
	if len(seals) == 0 || seals[0].after >= from {
		return nil, fmt.Errorf("%w: %s has no log segment for timestamp %d", segment.ErrDamaged, folder, uint64(from))
	}
	// The page stops short of a missing seal, so the changes before it can still be read.
	n, bytes := 1, seals[0].bytes
	for n < len(seals) && seals[n].after == seals[n-1].through && bytes+seals[n].bytes <= int64(r.MaxBytes) {
		n, bytes = n+1, bytes+seals[n].bytes
	}
	return seals[:n], nil
}

// sealOf names every shard's segment, given one, since a listing may leave some out.
func (r Reader) sealOf(s view.LogSegment) seal {
	files := make([]string, r.Shards)
	for s.Shard = range files {
		files[s.Shard] = s.File(r.View.Collection)
	}
	return seal{after: s.After, through: s.Through, files: files}
}

// open reads the events of some seals, and returns them by seal and then by shard.
func (r Reader) open(ctx context.Context, seals []seal) ([]source, error) {
	sources := make([]source, len(seals)*r.Shards)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for i := range sources {
		reads.Go(func() (err error) {
			sources[i].Log, err = segment.OpenLog(ctx, r.Store, seals[i/r.Shards].files[i%r.Shards])
			return err
		})
	}
	return sources, reads.Wait()
}
