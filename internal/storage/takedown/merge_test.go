package takedown

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// hookedStore counts requests, and lets a test interfere with them.
type hookedStore struct {
	blob.Store
	gets, putBytes atomic.Int64
	afterList      func([]blob.Object) []blob.Object
	alterPut       func([]byte) []byte
	failDelete     func(name string) bool
}

func (s *hookedStore) Get(ctx context.Context, name string) ([]byte, error) {
	s.gets.Add(1)
	return s.Store.Get(ctx, name)
}

func (s *hookedStore) Put(ctx context.Context, name string, data []byte) error {
	s.putBytes.Add(int64(len(data)))
	if s.alterPut != nil {
		data = s.alterPut(data)
	}
	return s.Store.Put(ctx, name, data)
}

func (s *hookedStore) List(ctx context.Context, folder string) ([]blob.Object, error) {
	objects, err := s.Store.List(ctx, folder)
	if hook := s.afterList; hook != nil {
		s.afterList = nil
		objects = hook(objects)
	}
	return objects, err
}

func (s *hookedStore) Delete(ctx context.Context, name string) error {
	if s.failDelete != nil && s.failDelete(name) {
		return errors.New("the store is down")
	}
	return s.Store.Delete(ctx, name)
}

// sealer plays one shard that seals ten deletes every 2 s.
type sealer struct {
	t       *testing.T
	store   *hookedStore
	sealed  Interval
	entries []Entry
}

func newSealer(t *testing.T) *sealer {
	start := hlc.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	return &sealer{t: t, store: &hookedStore{Store: blob.NewMemory()}, sealed: Interval{start, start}}
}

func (s *sealer) run(d time.Duration) {
	for range d / (2 * time.Second) {
		seal := Interval{s.sealed.Through, s.sealed.Through.Add(2 * time.Second)}
		for i := range byte(10) {
			s.entries = append(s.entries, Entry{Key: Digest{i}, Time: seal.Through})
		}
		check(s.t, NewRecord(s.store, 1).AddSealed(s.t.Context(), 0, seal, s.entries[len(s.entries)-10:]))
		s.sealed.Through = seal.Through
	}
}

func (s *sealer) merge(maxSpan time.Duration) error {
	return Merge(s.t.Context(), s.store, maxSpan, func(uint64) hlc.Timestamp { return s.sealed.Through })
}

func (s *sealer) files() []file {
	files, err := NewRecord(s.store.Store, 1).list(s.t.Context(), Interval{Through: hlc.Max})
	check(s.t, err)
	return files
}

// expect checks that both kinds of scan give every entry outside some gaps, and report just those.
func (s *sealer) expect(gaps ...Interval) {
	s.t.Helper()
	want := slices.DeleteFunc(slices.Clone(s.entries), func(e Entry) bool { return Contains(gaps, e.Time) })
	got, gotGaps := scan(s.t, NewRecord(s.store, 1), s.sealed, 1)
	shardGaps, err := NewRecord(s.store, 1).ScanShard(s.t.Context(), 0, s.sealed, func([]Entry) error { return nil })
	check(s.t, err)
	slices.SortFunc(got, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Key[0], b.Key[0])) })
	got = slices.Compact(got)
	if !slices.Equal(got, want) || !slices.Equal(gotGaps, gaps) || !slices.Equal(shardGaps, gaps) {
		s.t.Fatalf("the record has %d of %d entries, and the gaps %v and %v instead of %v", len(got), len(want), gotGaps, shardGaps, gaps)
	}
}

func TestMergesLeaveAFileForEachSpan(t *testing.T) {
	// A day has 58 spans of 25 minutes, and hours cut 24 of them. The open span has up to 12 windows, and the open window 63 seals.
	for maxSpan, most := range map[time.Duration]int{42 * time.Hour: 25, 25 * time.Minute: 58 + 24 + 12 + 63} {
		s := newSealer(t)
		var sealedBytes, peak int64
		for range 24 * 6 {
			before := s.store.putBytes.Load()
			s.run(10 * time.Minute)
			sealedBytes += s.store.putBytes.Load() - before
			peak = max(peak, int64(len(s.files())))
			check(t, s.merge(maxSpan))
		}
		s.expect()
		s.store.gets.Store(0)
		scan(t, NewRecord(s.store, 1), s.sealed, 1)
		rewrites := float64(s.store.putBytes.Load()-sealedBytes) / float64(sealedBytes)
		t.Logf("With spans of up to %v, a day's 43,200 seals left %d files, and %d at most. A scan read %d. Merges wrote %.2f times the seals' bytes.",
			maxSpan, len(s.files()), peak, s.store.gets.Load(), rewrites)
		if len(s.files()) > most || int(s.store.gets.Load()) > most || rewrites > 2 {
			t.Error("that is too many")
		}
		for _, f := range s.files() {
			if f.Through.Time().Sub(f.After.Time()) > maxSpan+2*time.Second || hourOf(f.After.Add(2*time.Second)) != hourOf(f.Through) {
				t.Fatalf("%s is too long, or has seals from two hours", f.object)
			}
		}
	}
}

func TestAMergeKeepsGapsTailsAndUnpublishedSeals(t *testing.T) {
	s := newSealer(t)
	s.run(time.Hour)
	files := s.files()
	lost, damaged := files[100], files[200]
	check(t, errors.Join(s.store.Delete(t.Context(), lost.object), s.store.Delete(t.Context(), damaged.object)))
	check(t, s.store.Put(t.Context(), damaged.object, []byte("rot")))
	published, r := s.sealed.Through, NewRecord(s.store, 1)
	s.run(time.Hour)
	check(t, Merge(t.Context(), s.store, time.Hour, func(uint64) hlc.Timestamp { return published }))
	check(t, r.DiscardAfter(t.Context(), 0, published))
	if n := len(s.files()); n != 5 {
		t.Errorf("%d files are left", n)
	}
	s.expect(lost.Interval, damaged.Interval, Interval{published, s.sealed.Through})

	check(t, r.AddTail(t.Context(), 0, published, nil))
	check(t, Merge(t.Context(), s.store, time.Hour, func(uint64) hlc.Timestamp { return hlc.Max }))
	if _, gaps := scan(t, r, Interval{damaged.Through, hlc.Max}, 1); len(gaps) > 0 {
		t.Errorf("the dropped collection has the gaps %v", gaps)
	}
}

func TestAFailedMergeLosesNothing(t *testing.T) {
	s := newSealer(t)
	s.run(5 * time.Minute)
	s.store.alterPut = func(data []byte) []byte { return data[1:] }
	if s.merge(time.Hour) == nil {
		t.Error("a damaged output went unnoticed")
	}
	s.store.alterPut = nil
	s.expect()

	s.run(55 * time.Minute)
	s.store.failDelete = func(name string) bool { return name[len(name)-1]%2 == 0 }
	if s.merge(time.Hour) == nil {
		t.Error("the failed deletes went unnoticed")
	}
	s.expect()
	s.store.failDelete = nil
	check(t, s.merge(time.Hour))
	s.expect()
	if n := len(s.files()); n != 3 {
		t.Errorf("%d files are left, instead of the merged one, the damaged one and the newest", n)
	}
}

func TestAScanThatRacesWithAMergeFindsNoGap(t *testing.T) {
	for _, listsInputs := range []bool{true, false} { // A listing is not atomic, so it may have neither the inputs nor the output.
		s := newSealer(t)
		s.run(10 * time.Minute)
		s.store.afterList = func(objects []blob.Object) []blob.Object {
			check(t, s.merge(time.Hour))
			if listsInputs {
				return objects
			}
			return nil
		}
		s.expect()
	}
}

func TestAMergeMakesNoFileTooLarge(t *testing.T) {
	var files []file
	for i := range hlc.Timestamp(9) {
		files = append(files, file{Interval: Interval{i, i + 1}, count: fullFile / 4})
	}
	if runs := adjoining(files); len(runs) != 2 || len(runs[0]) != 4 || len(runs[1]) != 4 {
		t.Fatalf("the runs are %v", runs)
	}
}
