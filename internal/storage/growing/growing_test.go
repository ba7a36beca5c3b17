package growing

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

const testKeys = 30

func randomChange(rng *rand.Rand, at hlc.Timestamp) *Change {
	c := &Change{Time: at}
	for range rng.IntN(3) {
		c.Deletes = append(c.Deletes, schema.Key{Int: rng.Int64N(testKeys)})
	}
	for range rng.IntN(4) {
		c.Rows.Append(schema.Row{Key: schema.Key{Int: rng.Int64N(testKeys)}, Vector: []float32{rng.Float32()}})
	}
	return c
}

// replay is the model: it applies the log to a map.
func replay(log []*Change, after, through hlc.Timestamp) (live []read.Hit, fates map[schema.Key]Fate) {
	rows, fates := map[schema.Key]float32{}, map[schema.Key]Fate{}
	for _, c := range log[after:through] {
		for _, key := range c.Deletes {
			delete(rows, key)
			fates[key] = Fate{Changed: true}
		}
		for i, key := range c.Rows.Keys {
			rows[key], fates[key] = c.Rows.Vectors[i], Fate{Changed: true}
		}
	}
	for _, c := range slices.Backward(log[through:]) {
		for _, key := range c.Deletes {
			fates[key] = Fate{fates[key].Changed, c.Time}
		}
	}
	for key, x := range rows {
		live = append(live, read.Hit{Row: schema.Row{Key: key}, Distance: x * x})
	}
	slices.SortFunc(live, read.Compare)
	return live, fates
}

func sameHit(a, b read.Hit) bool { return read.Compare(a, b) == 0 }

func TestEveryIntervalMatchesAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	s := New(0)
	var log []*Change
	var floor hlc.Timestamp
	between := func(low, high hlc.Timestamp) hlc.Timestamp {
		return low + hlc.Timestamp(rng.IntN(int(high-low)+1))
	}
	for now := hlc.Timestamp(1); now < 3000; now++ {
		log = append(log, randomChange(rng, now))
		s.Append(log[now-1])
		if rng.IntN(60) == 0 {
			floor = between(floor, now)
			s.Trim(floor)
		}
		if rng.IntN(3) == 0 {
			continue // let the history fall behind
		}
		after := between(floor, now)
		through := between(after, now)
		live, fates := replay(log, after, through)

		got, err := s.Read(after, through, &read.Request{Source: read.Source{Vector: []float32{0}, Exact: true}, Collector: read.Collector{Limit: 5}})
		if want := live[:min(5, len(live))]; err != nil || !slices.EqualFunc(got.Hits, want, sameHit) {
			t.Fatalf("(%v, %v]: got %v, %v; want %v", after, through, got.Hits, err, want)
		}
		if got, _ = s.Read(after, through, &read.Request{Source: read.Source{From: read.AllRows}, Collector: read.Collector{Count: true}}); got.Count != int64(len(live)) {
			t.Fatalf("(%v, %v]: counted %d, want %d", after, through, got.Count, len(live))
		}
		deletedThrough := between(through, now)
		left := slices.DeleteFunc(slices.Clone(live), func(hit read.Hit) bool {
			return fates[hit.Key].Takedown != 0 && fates[hit.Key].Takedown <= deletedThrough
		})
		if got, _ = s.Read(after, through, &read.Request{
			Source:     read.Source{From: read.AllRows},
			Collector:  read.Collector{Count: true},
			Visibility: read.Visibility{DeletedThrough: deletedThrough},
		}); got.Count != int64(len(left)) {
			t.Fatalf("(%v, %v], less the deletes through %v: counted %d, want %d", after, through, deletedThrough, got.Count, len(left))
		}
		for i := range int64(testKeys) {
			key := schema.Key{Int: i}
			if one := s.Fate(key, after, through); one != fates[key] {
				t.Fatalf("(%v, %v]: key %v has the fate %v, want %v", after, through, key, one, fates[key])
			}
		}
	}
	if s.Trim(hlc.Max); len(s.keys.entries) > 0 || s.Size() != 0 {
		t.Errorf("%d keys and %d bytes outlived their changes", len(s.keys.entries), s.Size())
	}
}

func TestRefusesAnIntervalThatItLacks(t *testing.T) {
	s := New(10)
	s.Advance(20)
	for _, interval := range [][2]hlc.Timestamp{{9, 15}, {15, 21}} {
		_, err := s.Read(interval[0], interval[1], &read.Request{Source: read.Source{From: read.AllRows}, Collector: read.Collector{Count: true}})
		if !errors.Is(err, failure.NotServed) {
			t.Errorf("%v: got %v", interval, err)
		}
	}
}

// halves has a cell for the vectors below one half, and one for the rest.
type halves struct{}

func (halves) Retag(_ schema.Tag, vec []float32) schema.Tag {
	return schema.Tag{Cell: uint32(2 * vec[0])}
}

func TestCellsHoldTheLiveRowsFiledThere(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	const frontier = 20
	s := New(0)
	cells := NewCells(frontier, halves{}, s)
	var log []*Change
	for now := hlc.Timestamp(1); now < 300; now++ {
		log = append(log, randomChange(rng, now))
		if s.Append(log[now-1]); now < frontier {
			continue
		}
		through := frontier + hlc.Timestamp(rng.IntN(int(now-frontier)+1))
		live, _ := replay(log, frontier, through)
		want := slices.DeleteFunc(live, func(hit read.Hit) bool { return hit.Distance < 0.25 })
		got, err := cells.Nearest(through, []schema.Tag{{Cell: 1}}, 1, &read.Request{Source: read.Source{Vector: []float32{0}}, Collector: read.Collector{Limit: testKeys}})
		if err != nil || !slices.EqualFunc(got.Hits, want, sameHit) {
			t.Fatalf("at %v: got %v, %v; want %v", through, got.Hits, err, want)
		}
	}
}

// oneRegion is a view with a single region. It counts the rows that it has to route.
type oneRegion struct {
	id     uint32
	routed *int
}

func (v oneRegion) Retag(hint schema.Tag, _ []float32) schema.Tag {
	if hint.Region != v.id {
		*v.routed++
	}
	return schema.Tag{Region: v.id}
}

func TestARowIsRoutedOncePerRewriteOfItsRegion(t *testing.T) {
	const newest = 50
	rng, s, rows := rand.New(rand.NewPCG(3, 3)), New(0), 0
	for now := hlc.Timestamp(1); now <= newest; now++ {
		c := randomChange(rng, now)
		s.Append(c)
		rows += c.Rows.Len()
	}
	routed := 0
	for _, region := range []uint32{7, 7, 7, 8, 8} { // five views, and two rewrites
		q := &read.Request{Source: read.Source{Vector: []float32{0}}, Collector: read.Collector{Limit: testKeys}}
		if got, err := NewCells(0, oneRegion{region, &routed}, s).Nearest(newest, []schema.Tag{{Region: region}}, 1, q); err != nil || len(got.Hits) == 0 {
			t.Fatalf("got %v, %v", got, err)
		}
	}
	if routed != 2*rows {
		t.Errorf("%d rows were routed %d times", rows, routed)
	}
}

func TestTheNextViewsRowsAreFiledBeforeAnySearch(t *testing.T) {
	rng, s, rows := rand.New(rand.NewPCG(4, 4)), New(0), 0
	for now := hlc.Timestamp(1); now <= 50; now++ {
		c := randomChange(rng, now)
		if s.Append(c); now > 10 {
			rows += c.Rows.Len()
		}
	}
	routed := 0
	if NewCells(0, oneRegion{7, &routed}, s).Next(10, oneRegion{8, &routed}).File(); routed != rows {
		t.Errorf("%d of the %d rows above the frontier were filed", routed, rows)
	}
}

func TestHistoryGivesBackTheRoomOfALongBacklog(t *testing.T) {
	const last = 1000
	s := New(0)
	for now := range hlc.Timestamp(last) {
		s.Append(&Change{Time: now + 1, Write: schema.Write{Deletes: []schema.Key{{Int: int64(now + 1)}}}})
	}
	s.Fate(schema.Key{}, 0, last)
	if s.Trim(last - 10); len(s.keys.buckets) > 32 {
		t.Errorf("there are %d buckets, and 10 keys are left", len(s.keys.buckets))
	}
	if !s.Fate(schema.Key{Int: last}, last-10, last).Changed {
		t.Error("a change above the floor was forgotten")
	}
}

func TestAFilterThatFewRowsPassFindsThemInEveryCell(t *testing.T) {
	const rows = 4 * fewPassing
	s, c := New(0), &Change{Time: 1}
	for n := range rows {
		c.Rows.Append(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: []float32{float32(n) / rows}})
	}
	s.Append(c)
	cells, def := NewCells(0, halves{}, s), &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: 1}
	for _, search := range []struct {
		where string
		cells []schema.Tag
		want  int
	}{
		{"id % 64 == 1", []schema.Tag{{Cell: 1}}, rows / 64},
		{"id % 2 == 1", []schema.Tag{{Cell: 1}}, rows / 4},
		{"id % 2 == 1", nil, rows / 2},
	} {
		e, err := filter.Parse(search.where, def, nil)
		if err != nil {
			t.Fatal(err)
		}
		got, err := cells.Nearest(1, search.cells, 1, &read.Request{Source: read.Source{Vector: []float32{0}}, Filter: e, Collector: read.Collector{Limit: rows}})
		if err != nil || len(got.Hits) != search.want {
			t.Errorf("%+v: got %d rows, %v", search, len(got.Hits), err)
		}
	}
}

func TestCellsOfSeveralShardsJudgeEachRowByItsOwn(t *testing.T) {
	shards := []*Segment{New(0), New(0), New(0)}
	cells := NewCells(0, halves{}, shards...)
	for i, s := range shards {
		key, c := schema.Key{Int: int64(i)}, &Change{Time: 1}
		c.Rows.Append(schema.Row{Key: key, Vector: []float32{0.5}})
		s.Append(c)
		s.Append(&Change{Time: hlc.Timestamp(2 + i), Write: schema.Write{Deletes: []schema.Key{key}}})
		s.Advance(3)
	}
	search := func(snapshot hlc.Timestamp, deletedThrough ...hlc.Timestamp) (keys []int64, err error) {
		found, err := cells.Nearest(snapshot, []schema.Tag{{Cell: 1}}, 1, new(read.Nearest(vector.L2, []float32{0}, 10)), deletedThrough...)
		for _, hit := range found.Hits {
			keys = append(keys, hit.Key.Int)
		}
		return keys, err
	}
	if keys, err := search(2); err != nil || !slices.Equal(keys, []int64{1, 2}) {
		t.Errorf("after the first delete: %v, %v", keys, err)
	}
	if keys, err := search(1, 1, 3, 3); err != nil || !slices.Equal(keys, []int64{0, 2}) {
		t.Errorf("with the second shard's later delete: %v, %v", keys, err)
	}
	if _, err := search(4); err == nil {
		t.Error("a snapshot that only one shard has reached was read")
	}
	shards[1].Trim(1)
	if _, err := search(2); err == nil {
		t.Error("a shard that was trimmed past the frontier was read")
	}
}

func TestASearchOfEveryCellAgreesWithAScan(t *testing.T) {
	const dim, newest = 100, 400 // several chunks
	rng, s := rand.New(rand.NewPCG(5, 5)), New(0)
	for now := hlc.Timestamp(1); now <= newest; now++ {
		c := &Change{Time: now}
		for i := range 20 {
			c.Rows.Append(schema.Row{Key: schema.Key{Int: int64(20*rng.IntN(200) + i)}, Vector: normalVector(rng, dim, 0, 1)})
			c.Tags = append(c.Tags, schema.Tag{Region: 1, Cell: rng.Uint32N(300)})
		}
		s.Append(c)
	}
	cells := NewCells(10, trusting{}, s)
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		for _, limit := range []int{10, 5000} {
			q := read.Nearest(metric, normalVector(rng, dim, 0, 1), limit)
			want, _ := s.Read(10, newest-10, &q)
			got, err := cells.Nearest(newest-10, nil, float32(math.Inf(1)), &q)
			if err != nil || len(got.Hits) < 10 || !slices.EqualFunc(got.Hits, want.Hits, sameHit) {
				t.Errorf("%v: %d rows differ from a scan's %d: %v", metric, len(got.Hits), len(want.Hits), err)
			}
		}
	}
}

// growingWhileFiled adds a row to a segment for each that is filed, as a replication stream does while a starved node files slowly.
type growingWhileFiled struct {
	*Segment
	resume <-chan struct{}
}

func (g growingWhileFiled) Retag(hint schema.Tag, _ []float32) schema.Tag {
	<-g.resume
	g.grow()
	return hint
}

func (g growingWhileFiled) grow() {
	_, newest := g.Bounds()
	c := &Change{Time: newest + 1}
	c.Rows.Append(schema.Row{Key: schema.Key{Int: int64(newest)}, Vector: []float32{1}})
	g.Append(c)
}

// Searches that queued for the write lock would hang this test, since synctest does not count that as waiting.
func TestSearchesThatFindRowsUnfiledShareOneFiling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume := make(chan struct{})
		s := growingWhileFiled{New(0), resume}
		s.grow()
		cells := NewCells(0, s, s.Segment)
		for range 100 {
			go func() {
				if found, err := cells.Nearest(1, nil, 1, new(read.Nearest(vector.L2, []float32{1}, 10))); err != nil || len(found.Hits) != 1 {
					t.Errorf("got %v, %v", found.Hits, err)
				}
			}()
		}
		synctest.Wait()
		close(resume)
		synctest.Wait()
		if len(cells.rows) != 1 {
			t.Errorf("%d rows were filed for searches that needed one", len(cells.rows))
		}
	})
}
