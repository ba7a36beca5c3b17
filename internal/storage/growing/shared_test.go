package growing

import (
	"testing"
	"testing/synctest"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/test/regression"
)

// growingWhileFiled is a tagger so slow that another row arrives for each that it tags.
type growingWhileFiled struct {
	*Segment
	resume chan struct{}
}

func (s growingWhileFiled) grow() {
	_, newest := s.Bounds()
	c := &Change{Time: newest + 1}
	c.Rows.Append(schema.Row{Key: schema.Key{Int: int64(newest)}, Vector: []float32{1}})
	s.Append(c)
}

func (s growingWhileFiled) Retag(hint schema.Tag, _ []float32) schema.Tag {
	<-s.resume
	s.grow()
	return hint
}

// Bug 339. Searches that queued for the lock would never count as blocked, and the test would hang.
func TestSearchesThatFindRowsUnfiledShareOneFiling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := growingWhileFiled{New(0), make(chan struct{})}
		s.grow()
		cells := NewCells(s.Segment, 0, s)
		for range 100 {
			go func() {
				if found, err := cells.Nearest(1, []schema.Tag{{}}, 1, new(read.Nearest(vector.L2, []float32{1}, 10))); err != nil || len(found.Hits) != 1 {
					t.Errorf("got %v, %v", found.Hits, err)
				}
			}()
		}
		synctest.Wait()
		close(s.resume)
		synctest.Wait()
		if len(cells.rows) != 1 {
			t.Errorf("%d rows were filed for searches that needed one", len(cells.rows))
		}
	})
}

func TestASearchDoesNotFileABacklogBeyondItsSnapshot(t *testing.T) {
	const backlog = 10_000
	s := growingWhileFiled{New(0), make(chan struct{})}
	close(s.resume)
	for range backlog {
		s.grow()
	}
	cells := NewCells(s.Segment, 0, s)
	if _, err := cells.Nearest(1, []schema.Tag{{}}, 1, new(read.Nearest(vector.L2, []float32{1}, 10))); err != nil {
		t.Fatal(err)
	}
	if len(cells.rows) >= backlog {
		regression.Fatalf(t, 339, "%d rows were filed for a search that needed one", len(cells.rows))
	}
}
