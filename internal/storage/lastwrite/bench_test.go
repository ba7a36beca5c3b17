package lastwrite

import (
	"flag"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

var benchShards = flag.Int64("shards", 1024, "BenchmarkAWeeksRecord holds one of this many shards; 16 takes 50 GB of disk")

// spread returns n entries whose digests rise evenly.
func spread(n int64, at hlc.Timestamp) cursor {
	step, i := callBit/uint64(n), uint64(0)
	return func() (entry, error) {
		if i == uint64(n) {
			return entry{}, io.EOF
		}
		i++
		return entry{(i-1)*step + rand.Uint64N(step), at}, nil
	}
}

// BenchmarkAWeeksRecord stores one shard's part of a record at its largest, for 60,000 new keys and 15,000 deletes
// a second in calls of ten rows. It times a new replica's reading of it, a lookup of ten new keys, and one thinning.
func BenchmarkAWeeksRecord(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	store, err := blob.Open(b.TempDir())
	check(err)
	s, dir := shardOf(store, 1, 0, 1), b.TempDir()
	hour := func(n float64) hlc.Timestamp { return hlc.Timestamp(0).Add(time.Duration(n * float64(time.Hour))) }
	const end = 210
	fill := func(f *folder, from, longest, perSecond float64) {
		for from < end {
			span := min(longest, (end-from)/2)
			if span < 0.004 { // That is about what lies between two merges.
				span = end - from
			}
			n := int64(span*3600*perSecond) / *benchShards
			r, err := merge(dir, header{after: hour(from), through: hour(from + span), nonce: 1}, []cursor{spread(n, hour(from+span))}, n*entryBytes)
			check(err)
			check(f.put(b.Context(), r))
			r.close()
			from += span
		}
	}
	fill(s.lasting(), 0, 30, 15_000+7_500)
	fill(s.written(), end-31.25, 4.5, 60_000)

	for b.Loop() {
		record := New(s, dir)
		for name, t := range map[string]*tree{"deletes": record.lasting, "written": record.written} {
			began := time.Now()
			_, err := t.refresh(b.Context(), hour(end))
			check(err)
			took, size := time.Since(began), int64(0)
			for _, r := range t.stored.runs {
				size += r.size()
			}
			b.Logf("%s: read %.2f GB in %d runs in %.1f s", name, float64(size)/1e9, len(t.stored.runs), took.Seconds())
		}
		const lookups = 2000
		began, segment := time.Now(), growing.New(0)
		for i := range lookups {
			record.LookUp(b.Context(), Query{Inserted: keysOf(10*i, 10), Fingerprint: uint64(1 + i), Segment: segment})
		}
		lookup := time.Since(began) / lookups
		began = time.Now()
		_, err := record.thin(b.Context(), retention{thinned: record.written.stored.runs[0].through})
		check(err)
		b.Logf("a lookup takes %v, and thinning 4.5 hours of keys %.1f s", lookup, time.Since(began).Seconds())
		record.lasting.close()
		record.written.close()
		objects, err := store.List(b.Context(), s.written().path)
		check(err)
		for _, object := range objects {
			if h, _ := parseName(object.Name); h.thinned() {
				check(store.Delete(b.Context(), object.Name))
			}
		}
	}
}
