package view

import (
	"context"
	"encoding/json"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// asJSON returns a record of the first format.
func asJSON(v *View) []byte {
	data, _ := json.Marshal(map[string]any{"Version": 1, "View": v})
	return data
}

// meter counts the bytes read from a store, and can spoil those of long ranges.
type meter struct {
	blob.Store
	bytes atomic.Int64 // a ledger makes some reads at once
	spoil bool
}

func (m *meter) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := m.Store.Get(ctx, name)
	m.bytes.Add(int64(len(data)))
	return data, err
}

func (m *meter) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	err := m.Store.ReadAt(ctx, name, p, offset)
	m.bytes.Add(int64(len(p)))
	if m.spoil && len(p) > headBytes {
		p[100] ^= 1
	}
	return err
}

func TestAFollowerReadsOnlyWhatHasChangedIfItCan(t *testing.T) {
	ctx, store := t.Context(), &meter{Store: blob.NewMemory()}
	writer, follower, v := NewLedger(store.Store, 7), NewLedger(store, 7), large()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	publish := func(views int) {
		for range views {
			prev := v
			v = successor(v)
			must(writer.Publish(ctx, prev, v))
		}
	}
	expect := func(story string, whole bool) {
		t.Helper()
		store.bytes.Store(0)
		got, err := follower.Latest(ctx)
		if must(err); !reflect.DeepEqual(got, v) || whole != (store.bytes.Load() > 200<<10) {
			t.Fatalf("%s: it read %d bytes, and has view %d for %d", story, store.bytes.Load(), got.Number, v.Number)
		}
	}
	must(writer.records.Publish(ctx, 1, asJSON(v)))
	expect("a record of the first format", true)
	expect("no news", false)
	publish(1)
	expect("the next view", false)
	publish(maxSteps)
	expect("a few more", false)
	publish(maxSteps + 1)
	expect("many more", true)
	v = successor(v)
	must(writer.records.Publish(ctx, uint64(v.Number), asJSON(v)))
	expect("a step to the first format", true)
	publish(1)
	store.spoil = true
	expect("a damaged step", true)
}

// A coordinator that slept through a pruning can store a second view under an old
// number, and its step starts from the right stamp.
func TestAFollowerIgnoresASleepersStep(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	writer, follower := NewLedger(store, 7), NewLedger(store, 7)
	v, first, second := history()
	for next := *first; next.Number < 70; next.Number++ {
		prev := v
		if v = new(next); writer.Publish(ctx, prev, v) != nil {
			t.Fatal("cannot publish")
		}
	}
	if _, err := follower.Get(ctx, 1); err != nil || writer.Prune(ctx, v.Number) != nil {
		t.Fatal("cannot read or prune")
	}
	if err := writer.Publish(ctx, first, second); err == nil {
		t.Fatal("the sleeper won")
	}
	if got, err := follower.Get(ctx, 2); err == nil {
		t.Fatalf("read %+v", got)
	}
}

// Bug 692.
func TestAViewHasASpareAsSoonAsItIsPublished(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	first := &View{Collection: 7, Number: 1, Stamp: 1}
	if err := NewLedger(store, 7).Publish(ctx, &View{Collection: 7}, first); err != nil {
		t.Fatal(err)
	}
	records, _ := store.List(ctx, "collections/7/views/records/")
	if err := blob.DeleteAll(ctx, store, records); err != nil || len(records) != 1 {
		t.Fatalf("deleting %v: %v", records, err)
	}
	if got, err := Latest(ctx, store, 7); err != nil || got.Stamp != first.Stamp {
		t.Errorf("without its record, the view reads as %+v: %v", got, err)
	}
}
