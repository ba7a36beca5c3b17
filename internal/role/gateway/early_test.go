package gateway

import (
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestOnlyOneApproximateStrongSearchStartsEarly(t *testing.T) {
	where, err := filter.Parse("id > 0", shopSchema, nil)
	must(t, err)
	for name, c := range map[string]struct {
		level    shardclient.Level
		requests []read.Request
		want     bool
	}{
		"plain":         {shardclient.Strong, []read.Request{{}}, true},
		"bounded":       {shardclient.Bounded, []read.Request{{}}, false},
		"two vectors":   {shardclient.Strong, []read.Request{{}, {}}, false},
		"exact":         {shardclient.Strong, []read.Request{{Source: read.Source{Exact: true}}}, false},
		"filtered":      {shardclient.Strong, []read.Request{{Filter: where}}, true},
		"above a floor": {shardclient.Strong, []read.Request{{Source: read.Source{Floor: read.Bound{Set: true}}}}, false},
	} {
		q := Query{Freshness: shardclient.Freshness{Level: c.level}, Requests: c.requests}
		if got := q.startsEarly(); got != c.want {
			t.Errorf("%s: starts early: %v", name, got)
		}
	}
}

// earlyShop is one search of the shop.
type earlyShop struct {
	*collection
	view  *heldView
	query Query
}

func newEarlyShop(t *testing.T) *earlyShop {
	store := blob.NewMemory()
	v := writeShop(t, store)
	serveShop(t, store, v, vector.L2)
	cells, err := cellmap.NewCache(store).Open(t.Context(), v.Regions, shopDim, vector.L2)
	must(t, err)
	c := &collection{g: &Gateway{Node: cluster.Node{Net: listen(t)}, metrics: newMetrics(nil)}}
	return &earlyShop{c, c.hold(v, &catalog.Collection{Schema: *shopSchema}, cells), Query{
		Requests: []read.Request{read.Nearest(vector.L2, shopData.Query(0), 10)}, patience: slow.patience,
	}}
}

func (s *earlyShop) start(t *testing.T, v *heldView) *headStart {
	s.calibrator = recall.Calibrator{} // so that every search probes the same cells
	early := search{collection: s.collection, view: v, request: s.query.Requests[0], patience: s.query.patience}
	return early.startEarly(t.Context(), s.query.target())
}

// finish answers at the view's frontier, less the rows that have been taken down since.
func (s *earlyShop) finish(t *testing.T, head *headStart, takenDown ...read.Hit) ([]read.Hit, error) {
	mirror, takedown := growing.New(s.view.Frontier), &growing.Change{Time: s.view.Frontier + 1}
	for _, hit := range takenDown {
		takedown.Deletes = append(takedown.Deletes, hit.Key)
	}
	mirror.Append(takedown)
	s.calibrator = recall.Calibrator{} // as in start
	at := shardclient.Snapshot{Time: s.view.Frontier, Shards: []*growing.Segment{mirror}}
	answer, err := s.answerFrom(t.Context(), s.view, at, s.query, head)
	if err != nil {
		return nil, err
	}
	return answer.Results[0].Hits, nil
}

func TestAHeadStart(t *testing.T) {
	s := newEarlyShop(t)
	t.Run("unfiltered", func(t *testing.T) { testHeadStart(t, s) })
	where, err := filter.Parse("lean > 1", shopSchema, nil)
	must(t, err)
	s.query.Requests[0].Filter = where
	t.Run("filtered", func(t *testing.T) { testHeadStart(t, s) })
}

func testHeadStart(t *testing.T, s *earlyShop) {
	want, err := s.finish(t, nil)
	must(t, err)

	t.Run("changes no answer, and keeps no slot", func(t *testing.T) {
		head := s.start(t, s.view)
		got, err := s.finish(t, head)
		if must(t, err); head.nprobe == 0 || len(got) != 10 || !reflect.DeepEqual(got, want) || s.g.searches.Running() != 0 {
			t.Errorf("at nprobe %v, with %d slots taken: got %v, want %v", head.nprobe, s.g.searches.Running(), got, want)
		}
	})
	t.Run("passes through the mask, and is not used again", func(t *testing.T) {
		got, err := s.finish(t, s.start(t, s.view), want...)
		gone := func(hit read.Hit) bool {
			return slices.ContainsFunc(want, func(w read.Hit) bool { return w.Key == hit.Key })
		}
		if must(t, err); len(got) != 10 || slices.ContainsFunc(got, gone) {
			t.Errorf("got %v, after %v were taken down", got, want)
		}
	})
	t.Run("stands for the first ask of its own view, and of no other", func(t *testing.T) {
		if _, err := s.finish(t, &headStart{view: s.view, err: admission.ErrTooManySearches}); !errors.Is(err, admission.ErrTooManySearches) {
			t.Errorf("its failure became %v", err)
		}
		got, err := s.finish(t, &headStart{view: &heldView{}, err: admission.ErrTooManySearches})
		if must(t, err); !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
	t.Run("is not taken by a slow search", func(t *testing.T) {
		withStrays := s.hold(s.view.View, &catalog.Collection{Schema: *shopSchema}, s.view.atlas)
		withStrays.strays = withStrays.regions[:1]
		if head := s.start(t, withStrays); head != nil {
			t.Errorf("it took %+v", head)
		}
	})
}

func TestAnEarlyAnswerOutlivesItsView(t *testing.T) {
	s := newEarlyShop(t)
	sealedHits, err := s.finish(t, nil)
	must(t, err)
	older, query := s.view, s.query.Requests[0].Vector
	older.grown = make([]atomic.Pointer[growing.Cells], 1)
	// The newer view has no regions, so any sealed row in an answer comes from the older one.
	newer := s.hold(&view.View{Number: older.Number + 1, Frontier: older.Frontier + 3}, &catalog.Collection{Schema: *shopSchema}, &cellmap.Atlas{Table: older.atlas.Table})
	newer.metric = vector.IP // It is searched whole, as after a change of metric.
	added, replaced, deleted, takenDown := schema.Key{Int: -1}, sealedHits[0].Key, sealedHits[1].Key, sealedHits[2].Key

	// answer begins a search in the older view. The writes and the newer view arrive during its barrier.
	answer := func(t *testing.T, floor hlc.Timestamp, held ...*heldView) Answer {
		head := s.start(t, older)
		mirror := growing.New(older.Frontier)
		write := func(after hlc.Timestamp, key schema.Key, vec []float32) {
			change := &growing.Change{Time: older.Frontier + after}
			if vec == nil {
				change.Deletes = []schema.Key{key}
			} else {
				change.Rows.Append(schema.Row{Key: key, Vector: vec})
			}
			mirror.Append(change)
		}
		write(1, replaced, query)
		write(2, deleted, nil)
		write(4, added, query)
		write(5, takenDown, nil)
		mirror.Trim(floor)
		s.held.Store(&held)
		got, err := s.answer(t.Context(), shardclient.Snapshot{Time: older.Frontier + 4, Shards: []*growing.Segment{mirror}}, s.query, head)
		must(t, err)
		return got
	}

	t.Run("and reflects the writes that the newer view has sealed", func(t *testing.T) {
		got := answer(t, older.Frontier, newer, older)
		hits := got.Results[0].Hits
		if len(hits) != 10 || hits[0].Key != added || hits[1].Key != replaced || hits[1].Distance != 0 || hits[2].Key != sealedHits[3].Key {
			t.Errorf("got %v, where the view alone gives %v", hits, sealedHits)
		}
		if got.Snapshot != older.Frontier+4 || got.Token != older.Frontier+5 {
			t.Errorf("the snapshot is %v and the token %v, over frontier %v", got.Snapshot, got.Token, older.Frontier)
		}
	})
	for name, c := range map[string]struct {
		floor hlc.Timestamp
		held  []*heldView
	}{
		"unless those writes have been trimmed": {newer.Frontier, []*heldView{newer, older}},
		"unless the view has been released":     {older.Frontier, []*heldView{newer}},
	} {
		t.Run(name, func(t *testing.T) {
			hits := answer(t, c.floor, c.held...).Results[0].Hits
			if len(hits) != 1 || hits[0].Key != added {
				t.Errorf("got %v, want only the row above the newer view", hits)
			}
		})
	}
}
