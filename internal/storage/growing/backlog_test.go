package growing

import (
	"context"
	"errors"
	"math"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// onRetag is a Tagger that is called for each row, and keeps its tag.
type onRetag func()

func (f onRetag) Retag(hint schema.Tag, _ []float32) schema.Tag {
	f()
	return hint
}

const backlogEnd = 60 * stepRows

// backlog returns three shards, which have a row at every first, second and third timestamp.
func backlog() []*Segment {
	shards := []*Segment{New(0), New(0), New(0)}
	for i, s := range shards {
		for now := i + 1; now <= backlogEnd; now += i + 1 {
			c := &Change{Time: hlc.Timestamp(now)}
			c.Rows.Append(schema.Row{Key: schema.Key{Int: int64(3*now + i)}, Vector: []float32{1}})
			s.Append(c)
		}
	}
	return shards
}

// Bug 339.
func TestASearchFilesABacklogOnlyAsFarAsItsSnapshot(t *testing.T) {
	tagged := 0
	cells := NewCells(0, onRetag(func() { tagged++ }), backlog()...)
	for _, at := range []int{1, stepRows, stepRows + 1, 5*stepRows + 7, backlogEnd} {
		found, err := cells.Nearest(hlc.Timestamp(at), nil, math.MaxFloat32, new(read.Nearest(vector.L2, []float32{1}, 2*backlogEnd)))
		if want := at + at/2 + at/3; err != nil || len(found.Hits) != want {
			t.Errorf("at %d: found %d of %d rows, %v", at, len(found.Hits), want, err)
		}
		if tagged > 3*(at+stepRows) {
			t.Errorf("at %d: %d rows were filed", at, tagged)
		}
	}
}

// Bug 339.
func TestFilingEndsWhenItsCallerLeaves(t *testing.T) {
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	cells := NewCells(0, onRetag(leave), backlog()...)
	if err := cells.FileThrough(ctx, backlogEnd); !errors.Is(err, context.Canceled) || len(cells.rows) > 3*stepRows {
		t.Errorf("filed %d rows, and returned %v", len(cells.rows), err)
	}
}

// Bug 339. If a search at an earlier snapshot or the next view waited for the retagging, this would never end.
func TestRetaggingDoesNotLockReadersOut(t *testing.T) {
	var cells *Cells
	tagged := 0
	cells = NewCells(0, onRetag(func() {
		tagged++
		if tagged%stepRows != 1 {
			return
		}
		at := int(cells.filed.Load())
		found, err := cells.Nearest(hlc.Timestamp(at), []schema.Tag{{}}, math.MaxFloat32, new(read.Nearest(vector.L2, []float32{1}, 1)))
		if err != nil || len(found.Hits) != min(at, 1) {
			t.Errorf("at %d: found %v, %v", at, found.Hits, err)
		}
		cells.Next(0, trusting{})
	}), backlog()...)
	cells.File()
	if want := backlogEnd + backlogEnd/2 + backlogEnd/3; len(cells.rows) != want {
		t.Errorf("filed %d of %d rows", len(cells.rows), want)
	}
}

// Searches take no lock, so they meet a directory that is growing and extents that are being filled.
func TestSearchesFindEveryRowWhileMoreAreFiled(t *testing.T) {
	const rows, regions, searchers = 20_000, 700, 3
	tagOf := func(n int) schema.Tag {
		return schema.Tag{Region: uint32(n % regions), Cell: uint32(n % regions % 3 * blockCells)}
	}
	s := New(0)
	cells := NewCells(0, trusting{}, s)
	var searches sync.WaitGroup
	defer searches.Wait()
	written := make(chan int, searchers)
	defer close(written)
	for range searchers {
		searches.Go(func() {
			for n := range written {
				probed := []schema.Tag{tagOf(n), {Region: tagOf(n).Region, Cell: tagOf(n).Cell + blockCells}}
				found, err := cells.Nearest(hlc.Timestamp(n+1), probed, math.MaxFloat32, new(read.Nearest(vector.L2, []float32{1}, 100)))
				if want := n/regions + 1; err != nil || len(found.Hits) != want {
					t.Errorf("after row %d: found %d of %d rows, %v", n, len(found.Hits), want, err)
				}
			}
		})
	}
	for n := range rows {
		c := &Change{Time: hlc.Timestamp(n + 1), Write: schema.Write{Tags: []schema.Tag{tagOf(n)}}}
		c.Rows.Append(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: []float32{1}})
		s.Append(c)
		if n%9 == 0 {
			written <- n
		}
	}
}
