package growing

import (
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// The overwritten rows lose their attributes here, so a read that visited one would panic.
func TestAScanVisitsNoOverwrittenRow(t *testing.T) {
	const keys, versions = 150, 20
	s := New(0)
	for at := hlc.Timestamp(1); at <= versions; at++ {
		c := &Change{Time: at}
		for key := range int64(keys) {
			c.Rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: []float32{float32(key)}})
		}
		s.Append(c)
	}
	s.Fate(schema.Key{}, 0, versions) // It brings the history up to date.
	for _, c := range s.Since(0)[:versions-2] {
		c.Rows.Attrs = nil
	}
	for _, through := range []hlc.Timestamp{versions - 1, versions} {
		for mode, q := range []read.Request{read.Count(nil), read.Scan(nil, 2*keys), exactFromZero(2 * keys)} {
			got, err := s.Read(0, through, &q)
			if found := int(got.Count) + len(got.Hits); err != nil || found != keys {
				t.Errorf("mode %d at %v found %d rows of %d: %v", mode, through, found, keys, err)
			}
		}
	}
}

// The changes here are long enough to fill whole words of the bitmap, and the reads race with appends and trims.
func TestScansMatchAMapDuringAppendsAndTrims(t *testing.T) {
	const changes, keys, kept = 300, 200, 20
	rng := rand.New(rand.NewPCG(3, 3))
	log := make([]*Change, changes)
	for i := range log {
		c := &Change{Time: hlc.Timestamp(i + 1)}
		for range rng.IntN(3) * rng.IntN(40) {
			c.Deletes = append(c.Deletes, schema.Key{Int: rng.Int64N(keys)})
		}
		for n, first := rng.Int64N(3)*rng.Int64N(120), rng.Int64N(keys); n > 0; n-- {
			c.Rows.Append(schema.Row{Key: schema.Key{Int: (first + n) % keys}, Vector: []float32{rng.Float32()}})
		}
		log[i] = c
	}
	s := New(0)
	check := func(now, seed hlc.Timestamp) {
		rng := rand.New(rand.NewPCG(uint64(now), uint64(seed)))
		after := now - hlc.Timestamp(rng.IntN(min(int(now), kept)+1))
		through := after + hlc.Timestamp(rng.IntN(int(now-after)+1))
		deletedThrough := through + hlc.Timestamp(rng.IntN(int(now-through)+1))
		live, fates := replay(log[:now], after, through)
		live = slices.DeleteFunc(live, func(hit read.Hit) bool {
			return fates[hit.Key].Takedown != 0 && fates[hit.Key].Takedown <= deletedThrough
		})
		for mode, q := range []read.Request{read.Count(nil), exactFromZero(keys)} {
			q.DeletedThrough = deletedThrough
			got, err := s.Read(after, through, &q)
			if floor, _ := s.Bounds(); err != nil && floor > after {
				continue
			}
			if err != nil || int(got.Count)+len(got.Hits) != len(live) || q.Exact && !slices.EqualFunc(got.Hits, live, sameHit) {
				t.Errorf("mode %d in (%v, %v] found %d rows, want %d: %v", mode, after, through, int(got.Count)+len(got.Hits), len(live), err)
			}
		}
	}
	var readers errgroup.Group
	readers.SetLimit(8)
	for _, c := range log {
		s.Append(c)
		for seed := range hlc.Timestamp(3) {
			readers.Go(func() error { check(c.Time, seed); return nil })
		}
		if c.Time > kept && rng.IntN(3) == 0 {
			s.Trim(c.Time - hlc.Timestamp(rng.IntN(kept)))
		}
	}
	_ = readers.Wait()
}

func exactFromZero(limit int) read.Request {
	return read.Request{Source: read.Source{Vector: []float32{0}, Exact: true}, Collector: read.Collector{Limit: limit}}
}
