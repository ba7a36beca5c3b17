package archive

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const shards, sealLength, seals = 3, 10, 4

var run = view.RunID{Born: 1, Attempt: 1}

func segmentFile(seal, shard int) string {
	after := hlc.Timestamp(seal * sealLength)
	return view.LogSegment{Run: run, After: after, Through: after + sealLength, Shard: shard}.File(1)
}

// stored returns an archive whose shards share timestamps, whose segments have several
// blocks, and whose last seal is above the floor. It also returns the changes up to the floor.
func stored(t *testing.T) (Reader, []Change) {
	random, store := rand.New(rand.NewPCG(1, 2)), blob.NewMemory()
	var want []Change
	for seal := range seals {
		logs := make([][]*growing.Change, shards)
		for i := range sealLength {
			at := Position{Time: hlc.Timestamp(seal*sealLength + i + 1)}
			add := func(c Change) {
				at.Skip++
				c.Time, c.Next, c.HasKey = at.Time, at, true
				want = append(want, c)
			}
			for shard := range shards {
				c := &growing.Change{Time: at.Time, Cause: schema.Expiry}
				for range random.IntN(3) {
					key := schema.Key{Int: random.Int64()}
					c.Deletes = append(c.Deletes, key)
					add(Change{Op: Delete, Row: schema.Row{Key: key}, Cause: c.Cause})
				}
				for range random.IntN(5) {
					row := schema.Row{Key: schema.Key{Int: random.Int64()}, Vector: []float32{random.Float32()}, Attrs: make([]byte, 1+random.IntN(60_000))}
					c.Rows.Append(row)
					add(Change{Op: Upsert, Row: row})
				}
				logs[shard] = append(logs[shard], c)
			}
		}
		for shard, log := range logs {
			if err := segment.WriteLog(t.Context(), store, segmentFile(seal, shard), log); err != nil {
				t.Fatal(err)
			}
		}
	}
	v := &view.View{Collection: 1, Frontier: seals * sealLength, Floor: (seals - 1) * sealLength}
	v.Archive = view.Archive{Retention: time.Hour, Runs: []view.Run{{ID: run, Through: v.Frontier}}}
	want = slices.DeleteFunc(want, func(c Change) bool { return c.Time > v.Floor })
	return Reader{Store: store, View: v, Shards: shards, MaxChanges: 1000, MaxBytes: 1 << 30, Reserve: func(int64) error { return nil }}, want
}

func readAll(t *testing.T, r Reader, at Position) (changes []Change, err error) {
	for {
		page, err := r.Read(t.Context(), at)
		if err != nil || page.Next == at {
			return changes, err
		}
		changes, at = append(changes, page.Changes...), page.Next
	}
}

func TestAnyPagingGivesTheSameChanges(t *testing.T) {
	r, want := stored(t)
	for _, limits := range [][2]int{{1, 1 << 30}, {7, 1 << 30}, {1000, 100_000}, {1000, 1 << 30}} {
		r.MaxChanges, r.MaxBytes = limits[0], limits[1]
		if got, err := readAll(t, r, After(0)); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("pages of %v gave %d changes, which are not the %d stored: %v", limits, len(got), len(want), err)
		}
	}
	for i := 0; i < len(want)-1; i += 11 {
		if got, err := readAll(t, r, want[i].Next); err != nil || !reflect.DeepEqual(got, want[i+1:]) {
			t.Fatalf("%d changes follow change %d of %d: %v", len(got), i, len(want), err)
		}
	}
}

func TestALostSegmentIsNeverSkipped(t *testing.T) {
	for _, lost := range [][]int{{1}, {0, 1, 2}} {
		for seal := range seals - 1 {
			r, _ := stored(t)
			for _, shard := range lost {
				_ = r.Store.Delete(t.Context(), segmentFile(seal, shard))
			}
			if _, err := readAll(t, r, After(0)); !errors.Is(err, segment.ErrDamaged) {
				t.Errorf("without shards %v of seal %d, reading gave %v", lost, seal, err)
			}
		}
	}
}

func TestReplicasMustAgreeOnASegment(t *testing.T) {
	store := blob.NewMemory()
	write := func(key int64) error {
		return segment.WriteLog(t.Context(), store, "s", []*growing.Change{{Time: 1, Write: schema.Write{Deletes: []schema.Key{{Int: key}}}}})
	}
	if first, same, other := write(1), write(1), write(2); first != nil || same != nil || other == nil {
		t.Fatalf("the first put gave %v, a repeat %v, and one of other changes %v", first, same, other)
	}
}
