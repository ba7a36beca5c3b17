package shard

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/shardlog"
)

func keyIn(r schema.KeyRange) (key schema.Key) {
	for !r.Contains(key) {
		key.Int++
	}
	return key
}

func applyAll(t *testing.T, s *state, entries ...entry) {
	t.Helper()
	for i := range entries {
		if err := s.apply(shardlog.Entry{Data: codec.Marshal(&entries[i])}); err != nil {
			t.Fatal(err)
		}
	}
}

// Two logs are merged into one. Only the first had applied its part of a delete that spans both.
func TestANewLogInheritsRetriesAndTombstones(t *testing.T) {
	first, second, whole := schema.KeyRange{Shard: 0, Of: 2}, schema.KeyRange{Shard: 1, Of: 2}, schema.KeyRange{Shard: 0, Of: 1}
	applied, refused, id := keyIn(first), keyIn(second), [16]byte{1}
	old := &state{segment: growing.New(0)}
	deletion := growing.Change{Time: 10, Write: schema.Write{Deletes: []schema.Key{applied}}}
	applyAll(t, old, entry{time: 10, writes: []write{{Change: deletion, id: id, expiry: 100}}})
	passed := mergeInheritances([]*inheritance{old.inheritanceFor(first, whole), new(memory).inheritanceFor(second, whole)})
	entries := []entry{{time: 15}, {time: 20, lifecycle: Lifecycle{Opened: 20}, inheritance: passed}, {time: 30}}
	live := &state{segment: growing.New(0)}
	applyAll(t, live, entries...)

	// A replica that starts from a snapshot of any entry, and replays the rest, knows as much.
	for i, cut := range entries {
		s := &state{}
		if err := s.restore(codec.Marshal(live.asOf(0, cut.time))); err != nil {
			t.Fatal(err)
		}
		applyAll(t, s, entries[i+1:]...)
		rest, at, _ := s.inheritedBy(id).subtract(&schema.Write{Deletes: []schema.Key{applied, refused}})
		if !slices.Equal(rest.Deletes, []schema.Key{refused}) || at != 10 {
			t.Errorf("from %v: a retry would delete %v, the rest having applied at %v", cut.time, rest.Deletes, at)
		}
		if _, found := s.tombstones.find(applied.Hash(), 5); !found || s.tombstones.forgotten != 0 || s.lifecycle.Opened != 20 {
			t.Errorf("from %v: the tombstone was found: %v; forgotten through %v; %+v", cut.time, found, s.tombstones.forgotten, s.lifecycle)
		}
	}

	// A later reshard passes the record on only to the logs that have those keys, and only until it expires.
	if len(live.inheritanceFor(whole, first).retries) != 1 || len(live.inheritanceFor(whole, second).retries) != 0 {
		t.Error("the retry should go to the first of two successors alone")
	}
	again := mergeInheritances([]*inheritance{live.inheritanceFor(whole, whole), live.inheritanceFor(whole, whole)})
	if len(again.retries) != 1 || len(again.tombstones.tail) != 1 {
		t.Errorf("merging two logs that inherited the same delete left %d retries and %d tombstones", len(again.retries), len(again.tombstones.tail))
	}
	applyAll(t, live, entry{time: hlc.Timestamp(101)})
	live.forgetInherited()
	if len(live.inheritedBy(id)) != 0 {
		t.Error("the retry was kept after it had expired")
	}
}
