package takedown

import (
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// scan returns the entries that a record holds for an interval, and its gaps.
func scan(t *testing.T, r Record, wanted Interval, shards int) (got []Entry, gaps []Interval) {
	t.Helper()
	gaps, err := r.Scan(t.Context(), wanted, shards, func(batch []Entry) error {
		got = append(got, batch...)
		return nil
	})
	check(t, err)
	return got, gaps
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheRecordIsExactAndExpiryLeavesAGap(t *testing.T) {
	now, store := time.Now(), blob.NewMemory()
	ago := func(key int64, d time.Duration) Entry {
		return Entry{Key: DigestOf(schema.Key{Int: key}), Time: hlc.At(now.Add(-d))}
	}
	record, end := NewRecord(store, 1), hlc.At(now)
	old, recent := []Entry{ago(1, 14*24*time.Hour)}, []Entry{ago(2, 7*24*time.Hour), ago(3, time.Minute)}
	check(t, record.AddSealed(t.Context(), 0, Interval{0, old[0].Time}, old))
	for range 2 {
		check(t, record.AddSealed(t.Context(), 0, Interval{old[0].Time, end}, recent))
	}
	expect := func(after hlc.Timestamp, want []Entry, wantGaps ...Interval) {
		t.Helper()
		got, gaps := scan(t, record, Interval{after, end}, 1)
		if !slices.Equal(got, want) || !slices.Equal(gaps, wantGaps) {
			t.Fatalf("after %v: got %v with gaps %v; want %v with %v", after, got, gaps, want, wantGaps)
		}
	}
	expect(0, slices.Concat(old, recent))
	expect(recent[0].Time, recent[1:])
	expect(recent[1].Time-1, recent[1:])
	check(t, Prune(t.Context(), store, func(uint64) hlc.Timestamp { return recent[0].Time }))
	expect(0, recent, Interval{0, old[0].Time})
}

func TestARepeatedSealStoresEachDeleteOnce(t *testing.T) {
	record := NewRecord(blob.NewMemory(), 1)
	check(t, record.AddSealed(t.Context(), 1, Interval{0, 100}, nil))
	var deletes []Entry
	for through := hlc.Timestamp(10); through <= 100; through += 10 {
		deletes = append(deletes, Entry{Key: DigestOf(schema.Key{Int: int64(through)}), Time: through - through%20/10})
		for range 2 {
			check(t, record.AddRemainder(t.Context(), 0, Interval{0, through}, deletes))
		}
	}
	got, gaps := scan(t, record, Interval{0, 100}, 2)
	slices.SortFunc(got, func(a, b Entry) int { return int(a.Time) - int(b.Time) })
	if !slices.Equal(got, deletes) || len(gaps) > 0 {
		t.Errorf("got %v with gaps %v, want %v", got, gaps, deletes)
	}
}

func TestEveryLostOrDamagedFileIsAGap(t *testing.T) {
	store := blob.NewMemory()
	record := NewRecord(store, 1)
	for shard := range 2 {
		for after := hlc.Timestamp(0); after < 30; after += 10 {
			deletes := []Entry{{Time: after + 5}}[:shard] // The first shard has none.
			check(t, record.AddSealed(t.Context(), shard, Interval{after, after + 10}, deletes))
		}
	}
	objects, err := store.List(t.Context(), root)
	check(t, err)
	for _, object := range objects {
		f, _ := parseFile(object.Name)
		expect := func(what string, want ...Interval) {
			t.Helper()
			if _, gaps := scan(t, record, Interval{0, 30}, 2); !slices.Equal(gaps, want) {
				t.Fatalf("with %s %s, the gaps are %v", object.Name, what, gaps)
			}
		}
		good, err := store.Get(t.Context(), object.Name)
		check(t, errors.Join(err, store.Delete(t.Context(), object.Name)))
		expect("lost", f.Interval)
		if f.count > 0 {
			check(t, store.Put(t.Context(), object.Name, Marshal([]Entry{{Time: 1}})))
			expect("replaced by another", f.Interval)
			check(t, store.Delete(t.Context(), object.Name))
		}
		check(t, store.Put(t.Context(), object.Name, good))
		expect("intact")
	}
}

func TestADroppedCollectionNeedsTheTailOfEveryShard(t *testing.T) {
	record := NewRecord(blob.NewMemory(), 1)
	expect := func(want ...Interval) {
		t.Helper()
		if _, gaps := scan(t, record, Interval{0, hlc.Max}, 2); !slices.Equal(gaps, want) {
			t.Fatalf("the gaps are %v, and not %v", gaps, want)
		}
	}
	check(t, record.AddTail(t.Context(), 0, 0, nil))
	check(t, record.AddSealed(t.Context(), 1, Interval{0, 10}, nil))
	expect(Interval{10, hlc.Max})
	check(t, record.AddTail(t.Context(), 1, 20, nil))
	expect(Interval{10, 20})
	check(t, record.AddSealed(t.Context(), 1, Interval{5, 25}, nil))
	expect()
}

func TestLostIntervalsAreMergedAndNeverExpire(t *testing.T) {
	store := blob.NewMemory()
	record := NewRecord(store, 1)
	for _, lost := range []Interval{{10, 20}, {10, 20}, {15, 25}, {40, 50}} {
		check(t, record.AddLost(t.Context(), lost))
	}
	check(t, NewRecord(store, 11).AddLost(t.Context(), Interval{60, 70}))
	check(t, Prune(t.Context(), store, func(uint64) hlc.Timestamp { return hlc.Max }))
	for after, want := range map[hlc.Timestamp][]Interval{0: {{10, 25}, {40, 50}}, 45: {{45, 50}}, 50: nil, hlc.Max: nil} {
		if got, err := record.Lost(t.Context(), after); err != nil || !slices.Equal(got, want) {
			t.Errorf("after %d: got %v and %v, want %v", after, got, err, want)
		}
	}
}

func TestAnUnknownVersionIsRefused(t *testing.T) {
	data := Marshal(nil)
	data[0] = causesVersion + 1
	if _, err := Unmarshal(data); err == nil || !strings.Contains(err.Error(), "version 4") {
		t.Fatal(err)
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add(Marshal([]Entry{{Time: 7}, {Time: 3}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entries, err := Unmarshal(data); err == nil {
			if again, err := Unmarshal(Marshal(entries)); err != nil || !slices.Equal(again, entries) {
				t.Fatal(again, err)
			}
		}
	})
}

func TestDiscardAfterRemovesOnlyOneShardsUnpublishedSeals(t *testing.T) {
	record, frontier := NewWriteRecord(blob.NewMemory(), 1), hlc.At(time.Now().Add(-2*time.Hour))
	sealed, unpublished := Interval{0, frontier}, Interval{frontier, hlc.At(time.Now())}
	published, lost, other := Entry{Time: frontier}, Entry{Time: frontier + 1}, Entry{Time: frontier + 2}
	check(t, record.AddSealed(t.Context(), 0, sealed, []Entry{published}))
	check(t, record.AddSealed(t.Context(), 0, unpublished, []Entry{lost}))
	check(t, record.AddSealed(t.Context(), 1, unpublished, []Entry{other}))
	check(t, record.DiscardAfter(t.Context(), 0, frontier))
	got, _ := scan(t, record, Interval{0, hlc.Max}, 2)
	if len(got) != 2 || !slices.Contains(got, published) || !slices.Contains(got, other) {
		t.Fatalf("the record has %v", got)
	}
}

func TestDiscardAfterFindsTheSealsOfALogThatIsAheadOfTheClock(t *testing.T) {
	hour := time.Now().Add(48 * time.Hour).Truncate(time.Hour)
	record, unpublished := NewWriteRecord(blob.NewMemory(), 1), Interval{hlc.At(hour.Add(-time.Second)), hlc.At(hour.Add(time.Second))}
	check(t, record.AddSealed(t.Context(), 0, unpublished, []Entry{{Time: unpublished.Through}}))
	check(t, record.DiscardAfter(t.Context(), 0, unpublished.After))
	if got, _ := scan(t, record, Interval{0, hlc.Max}, 1); len(got) != 0 {
		t.Fatalf("the record has %v", got)
	}
}

// These bytes are in the format of ef1d3e8. The first two entries have positions.
func TestAFileWithPositionsIsRead(t *testing.T) {
	file, _ := hex.DecodeString("0203010000000000000000000000000000000a01010e010f100000000000000001020000000000000000000000000000000000030000000000000000000000000000000801007385aca5")
	entries, err := Unmarshal(file)
	if err != nil || !slices.Equal(entries, []Entry{{Key: Digest{1}, Time: 5}, {Key: Digest{2}, Time: 5}, {Key: Digest{3}, Time: 9}}) {
		t.Fatalf("the entries are %v: %v", entries, err)
	}
}
