package audit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

var (
	listings = Collection{ID: 7, Shards: 1}
	epoch    = hlc.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func stored(t testing.TB, l Log) (objects []blob.Object, bytes int64) {
	objects, err := l.Store.List(t.Context(), root)
	must(t, err)
	for _, object := range objects {
		bytes += object.Size
	}
	return objects, bytes
}

func deletion(at hlc.Timestamp, key int64) []Deletion {
	return []Deletion{{at, []schema.Key{{Int: key}}, NewCause(Delete, "moderation", "two\nlines")}}
}

func takedownsOf(t *testing.T, l Log, key int64) []Takedown {
	t.Helper()
	found, damaged, err := l.Takedowns(t.Context(), listings, []schema.Key{{Int: key}, {Int: key + 1}})
	if err != nil || damaged != nil {
		t.Fatal(damaged, err)
	}
	return found[schema.Key{Int: key}]
}

func TestEveryDeleteIsFoundOnceThroughRepeatsAndMerges(t *testing.T) {
	l, random, want := Log{blob.NewMemory()}, rand.New(rand.NewPCG(1, 2)), map[int64][]Takedown{}
	at := epoch
	for seal := range 40 {
		var deletions []Deletion
		for range 1000 {
			at = at.Add(time.Duration(random.IntN(2))*time.Millisecond) + 1
			key := max(0, random.Int64N(400)-200) // Key 0 has half of the records, and spans blocks.
			x := Takedown{Action: Delete, Caller: fmt.Sprint("app ", random.IntN(300)), Reason: "a\nb", Collection: 7, Timestamp: at, Hidden: at.Time().UTC()}
			deletions = append(deletions, Deletion{at, []schema.Key{{Int: key}}, NewCause(x.Action, x.Caller, x.Reason)})
			want[key] = append(want[key], x)
		}
		must(t, l.AddDeletions(t.Context(), listings, 0, deletions[:random.IntN(1000)]))
		if seal%2 == 0 {
			deletions = l.Unrecorded(t.Context(), listings, 0, deletions)
		}
		must(t, l.AddDeletions(t.Context(), listings, 0, deletions))
		if seal%3 == 1 {
			must(t, l.Merge(t.Context(), 8*time.Second))
		}
	}
	if objects, _ := stored(t, l); len(objects) > 12 || !strings.HasPrefix(objects[len(objects)-1].Name, tierFolder(finalTier)) {
		t.Errorf("80 files were merged into %v", objects)
	}
	for key := int64(0); key < 220; key += 10 {
		if got := takedownsOf(t, l, key); !slices.Equal(got, want[key]) {
			t.Fatalf("key %d has %d records, which are not the %d expected", key, len(got), len(want[key]))
		}
	}
}

// hooked calls before ahead of each request, one call at a time, and fails the request with its error.
type hooked struct {
	blob.Store
	mu     sync.Mutex
	before func() error
}

func (h *hooked) hook() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.before()
}

func (h *hooked) Put(ctx context.Context, name string, data []byte) error {
	if err := h.hook(); err != nil {
		return err
	}
	return h.Store.Put(ctx, name, data)
}

func (h *hooked) Delete(ctx context.Context, name string) error {
	if err := h.hook(); err != nil {
		return err
	}
	return h.Store.Delete(ctx, name)
}

func (h *hooked) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	return errors.Join(h.hook(), h.Store.ReadAt(ctx, name, p, offset))
}

func (h *hooked) List(ctx context.Context, folder string) ([]blob.Object, error) {
	if err := h.hook(); err != nil {
		return nil, err
	}
	return h.Store.List(ctx, folder)
}

func fourDeletes(t *testing.T) Log {
	l := Log{blob.NewMemory()}
	for hour := range time.Duration(4) {
		must(t, l.AddDeletions(t.Context(), listings, 0, deletion(epoch.Add(hour*time.Hour), 1)))
		if hour == 1 {
			must(t, l.Merge(t.Context(), 2*time.Hour))
		}
	}
	return l
}

func TestAMergeAtAnyStepOfALookUpHidesNothing(t *testing.T) {
	for step := range 10 {
		l, requests := fourDeletes(t), 0
		reader := Log{&hooked{Store: l.Store, before: func() error {
			requests++
			if requests-1 == step {
				return l.Merge(t.Context(), 2*time.Hour)
			}
			return nil
		}}}
		if got := takedownsOf(t, reader, 1); len(got) != 4 {
			t.Errorf("with a merge before request %d, the look-up found %v", step, got)
		}
	}
}

func TestAMergeThatStopsAtAnyStepLosesNothing(t *testing.T) {
	for step := range 10 {
		l, requests := fourDeletes(t), 0
		_ = Log{&hooked{Store: l.Store, before: func() error {
			requests++
			if requests > step {
				return errors.New("crashed")
			}
			return nil
		}}}.Merge(t.Context(), 2*time.Hour)
		if got := takedownsOf(t, l, 1); len(got) != 4 {
			t.Errorf("after %d requests of a merge, the look-up found %v", step, got)
		}
	}
}

func TestDamageToAnyByteIsReportedEvenAfterAMerge(t *testing.T) {
	f, data := encodeFile(freshTier, listings.stream(0), []record{{digestOf(schema.Key{Int: 1}), epoch, "delete\nsomebody\n"}})
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 1
		for _, broken := range [][]byte{flipped, data[:i]} {
			l := Log{blob.NewMemory()}
			must(t, l.Store.Put(t.Context(), f.object(), broken))
			must(t, l.AddDeletions(t.Context(), listings, 0, deletion(epoch+1, 1)))
			must(t, l.Merge(t.Context(), time.Hour))
			byKey, damaged, err := l.Takedowns(t.Context(), listings, []schema.Key{{Int: 1}})
			found := byKey[schema.Key{Int: 1}]
			if err != nil || len(found) != 1 || !slices.Equal(damaged, []string{f.object()}) {
				t.Fatalf("damage at byte %d gave %v, %v, %v", i, found, damaged, err)
			}
		}
	}
}

func TestTheFirstFormatStillOpens(t *testing.T) {
	l := Log{blob.NewMemory()}
	must(t, l.Store.Put(t.Context(), "audit/0/deletes/7/0-of-1/471534560870400002-471534560870400003-27-d4e321c3c3f211f", []byte("\x01\x01\xed\x04\x91\b\xbc\x18\xf2\xc6\xed\x04\x91\b\xbc\x18\xf2\xc6(kz\xbe\xbe\x1e\xb6.0\x01\xed\x04\x91\b\xbc\x18\xf2\xc6\x00\x03\x00\x1bdelete\nmoderation\ntwo\nlines")))
	want := Takedown{Action: Delete, Caller: "moderation", Reason: "two\nlines", Collection: 7, Timestamp: epoch + 3, Hidden: epoch.Time().UTC()}
	if got := takedownsOf(t, l, 42); !slices.Equal(got, []Takedown{want}) {
		t.Errorf("got %+v", got)
	}
}

func TestExpiryKeepsYoungRecordsAndTheNamesThatLeadToThem(t *testing.T) {
	l, dropped := fourDeletes(t), func(uint64) bool { return true }
	must(t, l.AddName(t.Context(), "listings", listings))
	must(t, l.Expire(t.Context(), epoch.Add(150*time.Minute), dropped))
	if named, _ := l.Holders(t.Context(), "listings", nil); len(takedownsOf(t, l, 1)) != 1 || !slices.Equal(named, []Holder{{listings, hlc.Max}}) {
		t.Fatalf("the name leads to %v, and the key has %v", named, takedownsOf(t, l, 1))
	}
	must(t, l.Expire(t.Context(), hlc.Max, func(uint64) bool { return false }))
	if objects, _ := stored(t, l); len(objects) != 1 {
		t.Fatalf("a live collection should keep just its name, not %v", objects)
	}
	must(t, l.Expire(t.Context(), hlc.Max, dropped))
	if objects, _ := stored(t, l); len(objects) != 0 {
		t.Fatalf("still stored: %v", objects)
	}
}

func TestADeleteIsErasedByTheFirstErasureThatCoversIt(t *testing.T) {
	l, noon := Log{blob.NewMemory()}, epoch.Time().UTC().Add(12*time.Hour)
	must(t, l.AddErasure(t.Context(), 7, 200, noon.Add(time.Hour)))
	must(t, l.AddErasure(t.Context(), 7, 100, noon))
	erasures, _, err := l.Erasures(t.Context(), listings)
	must(t, err)
	for deleted, want := range map[hlc.Timestamp]time.Time{100: noon, 101: noon.Add(time.Hour), 201: {}} {
		if got := erasures.Of(deleted); !got.Equal(want) {
			t.Errorf("a delete at %d was erased at %v, not %v", deleted, got, want)
		}
	}
}

func TestAnActionIsOnRecordBeforeItBegins(t *testing.T) {
	var broken error
	l := Log{blob.NewMemory()}
	r := &Recorder{
		Active: func(context.Context) bool { return true },
		Log:    Log{&hooked{Store: l.Store, before: func() error { return broken }}}, Logger: slog.New(slog.DiscardHandler),
		Catalog: func(context.Context) (*catalog.Catalog, error) { return &catalog.Catalog{}, nil },
	}
	outcomes := func(collection string) (all []string) {
		events, _, err := l.ActionsOn(t.Context(), collection)
		must(t, err)
		for _, e := range events {
			all = append(all, e.Outcome)
		}
		return all
	}
	for want, result := range map[string]error{Succeeded: nil, Failed: failure.Invalid.Errorf("a secret key"), Unknown: failure.Unknown} {
		err := r.Do(t.Context(), Event{Collection: want}, func() error {
			if got := outcomes(want); !slices.Equal(got, []string{Unknown}) {
				t.Errorf("a running action is on record as %v", got)
			}
			return result
		})
		if got := outcomes(want); err != result || !slices.Equal(got, []string{want}) {
			t.Errorf("an action that returned %v gave %v, and is on record as %v", result, err, got)
		}
	}
	broken = errors.New("the store is down")
	err := r.Do(t.Context(), Event{}, func() error { t.Error("an action ran without a record"); return nil })
	if !errors.Is(err, failure.Unavailable) {
		t.Errorf("got %v", err)
	}
}

func TestAFloodOfRejectionsIsCountedInBoundedSpace(t *testing.T) {
	const calls = 100_000
	l, counter := Log{blob.NewMemory()}, NewRejectionCounter("gateway-1")
	down := Log{&hooked{Store: l.Store, before: func() error { return errors.New("the store is down") }}}
	for i := range calls {
		counter.Count(fmt.Sprintf("an unknown token at 10.%d.%d.%d", i>>16, i>>8&255, i&255), "Search")
		if i%30_000 == 0 && counter.flush(t.Context(), down) == nil {
			t.Fatal("the flush should have failed")
		}
	}
	must(t, counter.flush(t.Context(), l))
	events, _, err := l.Rejections(t.Context(), time.Time{})
	must(t, err)
	counted := 0
	for _, e := range events {
		counted += e.Count
	}
	if _, bytes := stored(t, l); counted != calls || bytes > 5<<10 {
		t.Errorf("%d of %d calls were counted, in %d bytes", counted, calls, bytes)
	}
}

// BenchmarkLife takes one of 64 shards' deletes, at 60,000 a second in all, through half an hour of seals and both merges.
func BenchmarkLife(b *testing.B) {
	const perSeal, seals = 60_000 * 2 / 64, 900
	var causes [64]Cause
	for i := range causes {
		causes[i] = NewCause(Delete, fmt.Sprint("catalogue at 10.0.0.", i), "")
	}
	for b.Loop() {
		l, deletions, keys := Log{blob.NewMemory()}, make([]Deletion, perSeal), make([]schema.Key, perSeal)
		for seal := range seals {
			for i := range deletions {
				n := seal*perSeal + i
				keys[i].Int = int64(n)
				deletions[i] = Deletion{epoch.Add(time.Duration(n) * 2 * time.Second / perSeal), keys[i : i+1], causes[n%len(causes)]}
			}
			must(b, l.AddDeletions(b.Context(), listings, 0, deletions))
			if seal%300 == 299 {
				must(b, l.Merge(b.Context(), time.Hour))
			}
		}
		last, _ := l.list(b.Context(), roundTier, "")
		must(b, l.merge(b.Context(), last, finalTier))
		_, bytes := stored(b, l)
		b.ReportMetric(float64(bytes)/(perSeal*seals), "B/key")
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*perSeal*seals), "ns/key")
}
