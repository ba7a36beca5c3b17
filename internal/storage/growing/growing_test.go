package growing

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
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
	cells := NewCells(s, frontier, halves{})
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
		if got, err := NewCells(s, 0, oneRegion{region, &routed}).Nearest(newest, []schema.Tag{{Region: region}}, 1, q); err != nil || len(got.Hits) == 0 {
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
	if NewCells(s, 0, oneRegion{7, &routed}).Next(10, oneRegion{8, &routed}); routed != rows {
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
	cells, def := NewCells(s, 0, halves{}), &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: 1}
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
