package reader

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestOnlyOneApproximateSearchStartsBeforeItsSnapshot(t *testing.T) {
	where, err := filter.Parse("id > 0", shopSchema, nil)
	must(t, err)
	for name, c := range map[string]struct {
		requests []read.Request
		want     bool
	}{
		"plain":         {[]read.Request{{}}, true},
		"two vectors":   {[]read.Request{{}, {}}, false},
		"exact":         {[]read.Request{{Source: read.Source{Exact: true}}}, false},
		"filtered":      {[]read.Request{{Filter: where}}, true},
		"above a floor": {[]read.Request{{Source: read.Source{Floor: read.Bound{Set: true}}}}, false},
	} {
		if got := isLoneSearch(c.requests); got != c.want {
			t.Errorf("%s: starts early: %v", name, got)
		}
	}
}

// fakeLogs gives every read the same snapshot, or the same error.
type fakeLogs struct {
	at        shardclient.Snapshot
	err       error
	meanwhile func() // is called during the wait for it, unless nil
	acquired  int
}

func (l *fakeLogs) Acquire(context.Context, shardclient.Freshness) (shardclient.Snapshot, error) {
	l.acquired++
	if l.meanwhile != nil {
		l.meanwhile()
	}
	return l.at, l.err
}

func (*fakeLogs) Epoch() catalog.Epoch { return 7 }

func (*fakeLogs) Peek(shardclient.Freshness) (shardclient.Snapshot, bool) {
	return shardclient.Snapshot{}, false
}

// newReader returns a reader on a host of its own, and that host's network.
func newReader(t testing.TB, logs readreplica.Logs) (*Reader, *transport.Network) {
	net := listen(t)
	host := NewHost(fanout.NewClient(net, nil), slog.Default(), nil, prometheus.NewCounter(prometheus.CounterOpts{}))
	host.samples = make(chan sample, 1)
	return host.Open(readreplica.NewHost(net).Attach(logs), func(_ string, recovered any) { panic(recovered) }), net
}

// earlyShop is one search of the shop.
type earlyShop struct {
	*Reader
	logs  fakeLogs
	def   *catalog.Collection
	view  *Routes
	query Query
}

func newEarlyShop(t *testing.T) *earlyShop {
	store := blob.NewMemory()
	v := writeShop(t, store)
	serveShop(t, store, v, vector.L2)
	cells, err := cellmap.NewCache(store).Open(t.Context(), v.Regions, shopDim, vector.L2)
	must(t, err)
	s := &earlyShop{
		def:   &catalog.Collection{Schema: *shopSchema, Shards: make([]catalog.Shard, 1)},
		query: Query{Requests: []read.Request{read.Nearest(vector.L2, shopData.Query(0), 10)}, Timeout: fanout.Scan.Timeout},
	}
	s.Reader, _ = newReader(t, &s.logs)
	s.view = s.OpenView(v, s.def, cells, nil)
	return s
}

// afterTakedown returns a snapshot at the view's frontier, after which some rows were taken down.
func (s *earlyShop) afterTakedown(rows ...read.Hit) *Snapshot {
	mirror, takedown := growing.New(s.view.Frontier), &growing.Change{Time: s.view.Frontier + 1}
	for _, hit := range rows {
		takedown.Deletes = append(takedown.Deletes, hit.Key)
	}
	mirror.Append(takedown)
	return SnapshotAt(s.view.Frontier, mirror)
}

// search answers the query. If late is set, it learns its snapshot only from the replica's first reply.
func (s *earlyShop) search(t *testing.T, at *Snapshot, late bool) Answer {
	s.calibrator = recall.Calibrator{} // so that every search probes the same cells
	if late {
		s.logs, at = fakeLogs{at: at.Snapshot}, &Snapshot{}
	}
	answer, err := s.Answer(t.Context(), s.view, at, s.query)
	must(t, err)
	if late && s.logs.acquired != 1 || s.host.searches.Running() != 0 || answer.Epoch != s.logs.Epoch() {
		t.Errorf("it took %d snapshots, kept %d slots and reported epoch %d", s.logs.acquired, s.host.searches.Running(), answer.Epoch)
	}
	return answer
}

func TestASearchThatStartsBeforeItsSnapshot(t *testing.T) {
	s := newEarlyShop(t)
	t.Run("unfiltered", func(t *testing.T) { testLateSnapshot(t, s) })
	where, err := filter.Parse("lean > 1", shopSchema, nil)
	must(t, err)
	s.query.Requests[0].Filter = where
	t.Run("filtered", func(t *testing.T) { testLateSnapshot(t, s) })
}

func testLateSnapshot(t *testing.T, s *earlyShop) {
	want := s.search(t, s.afterTakedown(), false).Results[0].Hits

	t.Run("has the same answer", func(t *testing.T) {
		got := s.search(t, s.afterTakedown(), true).Results[0].Hits
		if len(got) != 10 || !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
	t.Run("passes through the mask, and asks again at the same snapshot", func(t *testing.T) {
		got := s.search(t, s.afterTakedown(want...), true).Results[0].Hits
		gone := func(hit read.Hit) bool {
			return slices.ContainsFunc(want, func(w read.Hit) bool { return w.Key == hit.Key })
		}
		if len(got) != 10 || slices.ContainsFunc(got, gone) {
			t.Errorf("got %v, after %v were taken down", got, want)
		}
	})
	t.Run("fails if there is none, and tries no other view", func(t *testing.T) {
		s.logs = fakeLogs{err: failure.Unavailable.Errorf("a shard has no majority")}
		at := &Snapshot{}
		if _, err := s.Answer(t.Context(), s.view, at, s.query); err == nil || fanout.Retryable(err) || at.err != s.logs.err || s.logs.acquired != 1 {
			t.Errorf("got %v and %v, after %d tries", err, at.err, s.logs.acquired)
		}
	})
}

func TestAnEarlyAnswerOutlivesItsView(t *testing.T) {
	s := newEarlyShop(t)
	sealedHits := s.search(t, s.afterTakedown(), false).Results[0].Hits
	older, query := s.view, s.query.Requests[0].Vector
	// The newer view has no regions, so any sealed row in an answer comes from the older one.
	newer := s.OpenView(&view.View{Number: older.Number + 1, Frontier: older.Frontier + 3}, &catalog.Collection{Schema: *shopSchema}, &cellmap.Atlas{Table: older.Atlas.Table}, nil)
	newer.Metric = vector.IP // It is searched whole, as after a change of metric.
	added, replaced, deleted, takenDown := schema.Key{Int: -1}, sealedHits[0].Key, sealedHits[1].Key, sealedHits[2].Key

	// answer begins a search in the older view. The writes and the newer view arrive during its barrier.
	answer := func(t *testing.T, floor hlc.Timestamp, held ...*Routes) Answer {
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
		s.logs = fakeLogs{at: SnapshotAt(older.Frontier+4, mirror).Snapshot, meanwhile: func() {
			if !slices.Contains(held, older) {
				s.CloseView(older)
			}
		}}
		at := &Snapshot{}
		got, err := s.Answer(t.Context(), older, at, s.query)
		if fanout.Retryable(err) { // as a gateway does
			got, err = s.Answer(t.Context(), newer, at, s.query)
		}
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
	for _, c := range []struct {
		name  string
		floor hlc.Timestamp
		held  []*Routes
	}{
		{"unless those writes have been trimmed", newer.Frontier, []*Routes{newer, older}},
		{"unless the view has been released", older.Frontier, []*Routes{newer}},
	} {
		t.Run(c.name, func(t *testing.T) {
			hits := answer(t, c.floor, c.held...).Results[0].Hits
			if len(hits) != 1 || hits[0].Key != added {
				t.Errorf("got %v, want only the row above the newer view", hits)
			}
		})
	}
}
