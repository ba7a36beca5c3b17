package ban

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func intKeys(first, n int) []schema.Key {
	keys := make([]schema.Key, n)
	for i := range keys {
		keys[i].Int = int64(first + i)
	}
	return keys
}

func bans(id ID, keys ...schema.Key) []Record {
	return (&Order{id, Note{Time: 1, Caller: "a test", Reason: fmt.Sprint("order ", id)}}).Records(keys)
}

func lift(id ID, key schema.Key) Record {
	return Record{Key: DigestOf(key), ID: id, Lifted: true, Note: &Note{Time: 2, Reason: "appeal"}}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Ledgers are kept for ever, so a file's name, which covers all its bytes, may never change.
func TestTheStoredFormatIsFixed(t *testing.T) {
	key := schema.Key{Str: "listing-7"}
	name, _ := encodeFile(normalize(append(bans(5, key, schema.Key{Int: -3}), lift(5, key))))
	if want := "0000000003-1530a8f4452503cf-ab26ce3911998676-c2644a24a23d84846a67dbf7bec93f93"; name != want {
		t.Errorf("the file is %s, want %s", name, want)
	}
}

func TestShardRangesAgreeWithKeys(t *testing.T) {
	for shards := 1; shards <= 64; shards++ {
		for i := range shards {
			r := ShardRange(i, shards)
			if (Digest{Hash: r.First}).Shard(shards) != i || (Digest{Hash: r.Last}).Shard(shards) != i || r.Last+1 != ShardRange((i+1)%shards, shards).First {
				t.Fatalf("shard %d of %d has the range %x", i, shards, r)
			}
		}
		for _, key := range intKeys(0, 100) {
			if DigestOf(key).Shard(shards) != key.Shard(shards) {
				t.Fatalf("key %v and its digest are in different shards of %d", key, shards)
			}
		}
	}
}

func TestOnlyIntegerKeysCanBeRecovered(t *testing.T) {
	for _, key := range append(intKeys(-3, 6), schema.Key{Int: -1 << 63}, schema.Key{Str: "7"}) {
		if got, ok := DigestOf(key).IntKey(); ok != (key.Str == "") || ok && got != key {
			t.Errorf("the digest of %v gives %v, %v", key, got, ok)
		}
	}
}

func TestSetsAgreeWithAModelInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		union, model := Union{new(Set), new(Set)}, map[schema.Key]map[ID]flags{}
		for range 30 {
			key, id := schema.Key{Int: random.Int64N(4)}, ID(random.IntN(3))
			record, flag := bans(id, key)[0], made
			if random.IntN(2) == 0 {
				record, flag = lift(id, key), lifted
			}
			if model[key] == nil {
				model[key] = map[ID]flags{}
			}
			if union.Has(record) != (model[key][id]&flag != 0) {
				t.Fatalf("Has(%+v) is wrong for %v", record, model[key])
			}
			model[key][id] |= flag
			union[random.IntN(2)].Add(record)
			want := model[key][0] == made || model[key][1] == made || model[key][2] == made
			if union.Banned(key) != want {
				t.Fatalf("Banned is %v for %v", !want, model[key])
			}
		}
	}
}

func TestACollidingHashBansNoOtherKey(t *testing.T) {
	honest := schema.Key{Str: "honest"}
	set := new(Set)
	set.Add(Record{Key: Digest{Hash: honest.Hash(), Check: 1}, ID: 1})
	if (Union{set}).Banned(honest) {
		t.Error("a key is banned because another has its hash")
	}
	set.Add(bans(1, honest)...)
	if !(Union{set}).Banned(honest) {
		t.Error("a key cannot be banned because another has its hash")
	}
}

func expectBanned(t *testing.T, ledger Ledger, keys []schema.Key, shards int) {
	t.Helper()
	total := 0
	for i := range shards {
		set, err := ledger.Load(t.Context(), ShardRange(i, shards))
		must(t, err)
		total += set.Keys()
		for _, key := range keys {
			if key.Shard(shards) == i && !(Union{set}).Banned(key) {
				t.Fatalf("shard %d of %d lacks the ban of key %v", i, shards, key)
			}
		}
	}
	if shards > 1 && total != len(keys) {
		t.Fatalf("%d shards loaded %d keys, want %d", shards, total, len(keys))
	}
}

func TestCompactionBoundsTheObjectsAndKeepsEveryBan(t *testing.T) {
	store := blob.NewMemory()
	ledger, keys := NewLedger(store, "listings"), intKeys(0, 3000)
	for some := range slices.Chunk(keys, 3) {
		must(t, ledger.Add(t.Context(), bans(ID(some[0].Int), some...)))
		must(t, ledger.Compact(t.Context(), All))
		if objects, _ := store.List(t.Context(), Folder); len(objects) > 2*16 {
			t.Fatalf("there are %d objects after %d bans", len(objects), some[0].Int)
		}
	}
	for _, shards := range []int{1, 3, 64} {
		expectBanned(t, ledger, keys, shards)
	}
	if names, _ := Names(t.Context(), store); !slices.Equal(names, []string{"listings"}) {
		t.Errorf("the names are %q", names)
	}
}

func TestReadersMissNothingWhileOthersMerge(t *testing.T) {
	store, err := blob.Open(t.TempDir())
	must(t, err)
	ledger, keys := NewLedger(store, "listings"), intKeys(0, 60)
	var stored atomic.Int64
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 2 {
		workers.Go(func() {
			for ctx.Err() == nil {
				if err := ledger.Compact(ctx, All); err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			}
		})
	}
	workers.Go(func() {
		defer cancel()
		for i, key := range keys {
			if err := ledger.Add(t.Context(), bans(1, key)); err != nil {
				t.Error(err)
			}
			stored.Store(int64(i + 1))
		}
	})
	for ctx.Err() == nil {
		expectBanned(t, ledger, keys[:stored.Load()], 1)
	}
	expectBanned(t, ledger, keys, 1)
}

func TestOneCopyOfAFileIsEnough(t *testing.T) {
	ctx, keys := t.Context(), intKeys(0, 5)
	name, good := encodeFile(normalize(bans(1, keys...)))
	name = Folder + "listings/" + name
	for at := range len(good) + 1 {
		store := blob.NewMemory()
		ledger, bad := NewLedger(store, "listings"), slices.Clone(good)
		must(t, store.Put(ctx, name+".b", good))
		if at < len(good) { // The last case has no first copy at all.
			bad[at] ^= 4
			must(t, store.Put(ctx, name+".a", bad))
		}
		found, err := Snapshot{Ledger: ledger}.Find(ctx, keys[:1])
		if err != nil || len(found[0]) != 1 {
			t.Fatalf("with byte %d damaged, Find gave %v and %v", at, found, err)
		}
		expectBanned(t, ledger, keys, 1)
		must(t, ledger.Compact(ctx, All))
		if repaired, _ := store.Get(ctx, name+".a"); !slices.Equal(repaired, good) {
			t.Fatalf("byte %d was not repaired", at)
		}
		if at < len(good) {
			must(t, errors.Join(store.Delete(ctx, name+".a"), store.Delete(ctx, name+".b"), store.Put(ctx, name+".b", bad)))
			if _, err := ledger.Load(ctx, All); err == nil || !strings.Contains(err.Error(), name) {
				t.Fatalf("with byte %d of the only copy damaged, Load gave %v", at, err)
			}
		}
	}
}

func TestFindAndPageJoinSealedAndUnsealedRecords(t *testing.T) {
	ctx, keys := t.Context(), intKeys(0, 3000)
	s := Snapshot{Ledger: NewLedger(blob.NewMemory(), "listings"), Unsealed: append(bans(3, keys[2990:]...), lift(1, keys[0]))}
	must(t, s.Ledger.Add(ctx, bans(1, keys[:2000]...)))
	must(t, s.Ledger.Add(ctx, bans(2, keys[1999:2990]...)))
	must(t, s.Ledger.Add(ctx, bans(1, keys[:10]...)))

	found, err := s.Find(ctx, []schema.Key{keys[0], keys[1999], keys[2999], {Int: -1}})
	must(t, err)
	if len(found[0]) != 1 || found[0][0].Lift.Reason != "appeal" || found[0][0].Made.Reason != "order 0000000000000001" ||
		len(found[1]) != 2 || found[1][0].Lift != nil || len(found[2]) != 1 || len(found[3]) != 0 {
		t.Errorf("Find gave %+v", found)
	}
	var all []Ban
	for after := (Digest{}); ; {
		page, next, err := s.Page(ctx, after, 700)
		must(t, err)
		if len(page) > 701 {
			t.Fatalf("a page has %d bans", len(page))
		}
		all, after = append(all, page...), next
		if next == (Digest{}) {
			break
		}
	}
	if len(all) != 3001 || !slices.IsSortedFunc(all, func(a, b Ban) int { return a.Key.Compare(b.Key) }) {
		t.Errorf("the pages have %d bans, or are out of order", len(all))
	}
}

// BenchmarkTenMillion gives the figures in journal/performance/capacity-from-earlier-builds.md. Run it with -benchtime 2s.
func BenchmarkTenMillion(b *testing.B) {
	const total, perCall, perSeal = 10_000_000, 10, 30_000
	ctx := b.Context()
	store, err := blob.Open(b.TempDir())
	must(b, err)
	ledger := NewLedger(store, "listings")
	for sealed := range slices.Chunk(intKeys(0, total), perSeal) {
		var records []Record
		for keys := range slices.Chunk(sealed, perCall) {
			note := Note{Time: 1, Caller: "token 2 at 10.0.12.34", Reason: fmt.Sprint("counterfeit, case ", keys[0].Int), Root: strings.Repeat("C", 26) + "/1"}
			records = append(records, (&Order{NewID(), note}).Records(keys)...)
		}
		must(b, ledger.Add(ctx, records))
		must(b, ledger.Compact(ctx, All))
	}
	var set *Set
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			set, err = ledger.Load(ctx, All)
			must(b, err)
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		objects, _ := store.List(ctx, Folder)
		var stored int64
		for _, object := range objects {
			stored += object.Size
		}
		b.ReportMetric(float64(stats.HeapAlloc)/total, "memory-B/ban")
		b.ReportMetric(float64(stored)/total, "store-B/ban")
		b.ReportMetric(float64(len(objects)), "objects")
	})
	b.Run("check", func(b *testing.B) {
		for key := (schema.Key{Int: total}); b.Loop(); key.Int++ {
			if (Union{set}).Banned(key) {
				b.Fatal("an honest key is banned")
			}
		}
	})
	b.Run("find", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			found, err := Snapshot{Ledger: ledger}.Find(ctx, intKeys(i, 1))
			if err != nil || len(found[0]) != 1 {
				b.Fatal(found, err)
			}
		}
	})
}
