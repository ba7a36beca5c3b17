package ban

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// changingStore changes in the middle of each listing, which then has only the objects that were there throughout.
type changingStore struct {
	blob.Store
	change func()
}

func (s changingStore) List(ctx context.Context, folder string) ([]blob.Object, error) {
	before, err := s.Store.List(ctx, folder)
	if err != nil {
		return nil, err
	}
	s.change()
	after, err := s.Store.List(ctx, folder)
	return slices.DeleteFunc(before, func(o blob.Object) bool { return !slices.Contains(after, o) }), err
}

// Bug 2064.
func TestALoadEndsThoughSomeShardIsAlwaysMerging(t *testing.T) {
	const shards = 16
	store := blob.NewMemory()
	ledger, next := NewLedger(store, "c"), 0
	seal := func(shard int) []schema.Key {
		keys := slices.DeleteFunc(intKeys(next, 200), func(key schema.Key) bool { return key.Shard(shards) != shard })
		next += 200
		must(t, ledger.Add(t.Context(), bans(ID(next), keys...)))
		return keys
	}
	var banned []schema.Key
	for shard := range shards {
		banned = append(banned, seal(shard)...)
	}
	turn := 0
	merging := changingStore{store, func() {
		turn++
		for shard := turn % 4; shard < shards; shard += 4 {
			must(t, ledger.Compact(t.Context(), ShardRange(shard, shards)))
			for range 2 * mergeWidth { // Its next turn merges these.
				seal(shard)
			}
		}
	}}
	for range 8 {
		set, err := NewLedger(merging, "c").Load(t.Context(), All)
		must(t, err)
		for _, key := range banned {
			if !(Union{set}).Banned(key) {
				t.Fatalf("the ban of %v was missed", key)
			}
		}
	}
}

// halfReadable has a damaged first copy of each file, and fails to read the second.
type halfReadable struct{ blob.Store }

var errBlip = errors.New("a blip")

func (s halfReadable) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := s.Store.Get(ctx, name)
	if strings.HasSuffix(name, copySuffixes[0]) {
		return data[:len(data)-1], err
	}
	return nil, errBlip
}

// Bug 2060.
func TestAFileIsNotDamagedWhileOneCopyIsUnread(t *testing.T) {
	store := blob.NewMemory()
	must(t, NewLedger(store, "c").Add(t.Context(), bans(1, intKeys(0, 10)...)))
	if _, err := NewLedger(halfReadable{store}, "c").Load(t.Context(), All); !errors.Is(err, errBlip) || blob.IsLost(err) {
		t.Fatalf("the load gave %v", err)
	}
}
