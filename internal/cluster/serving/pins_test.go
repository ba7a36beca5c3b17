package serving

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func putAt(at hlc.Timestamp, key int64) *growing.Change {
	c := &growing.Change{Time: at}
	c.Rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: make([]float32, 100)})
	return c
}

func heldAt(number view.Number, frontier hlc.Timestamp) *heldView {
	return &heldView{Routes: &reader.Routes{View: &view.View{Number: number, Stamp: uint64(number), Frontier: frontier}}}
}

func TestAPinKeepsOnlyTheDeletesAfterItsSnapshot(t *testing.T) {
	c, table, now := &Collection{}, &pinTable{}, time.Unix(1e9, 0)
	c.held.Store(&[]*heldView{heldAt(1, 10)})
	mirrors := []*growing.Segment{growing.New(10)}
	mirrors[0].Append(putAt(11, 1))
	if table.add(c, 9, mirrors, now) != nil {
		t.Fatal("a snapshot below the frontier was pinned")
	}
	p := table.add(c, 11, mirrors, now)
	mirrors[0].Append(putAt(12, 1))
	mirrors[0].Append(&growing.Change{Time: 13, Write: schema.Write{Deletes: []schema.Key{{Int: 2}}}})
	limit := table.beforeTrim(c, 2, mirrors, now)
	changes, err := p.segments[0].Changes(10, 13)
	if limit != 13 || err != nil || len(changes) != 2 || changes[0].Time != 11 || changes[1].Time != 13 {
		t.Fatalf("the pin has %v and allows a trim to %v: %v", changes, limit, err)
	}

	// A mirror that has skipped writes may have skipped a delete.
	table.beforeTrim(c, 2, []*growing.Segment{growing.New(20)}, now)
	if len(p.gaps) != 1 || p.gaps[0].After != 13 || p.gaps[0].Through != 20 {
		t.Fatalf("the replication stream skipped (13, 20], and the pin has the gaps %v", p.gaps)
	}
	table.add(c, 14, mirrors, now)
	table.beforeTrim(c, 2, []*growing.Segment{growing.New(20)}, now)
	if table.find(c, 14) != nil {
		t.Fatal("the pin survived a gap before its snapshot")
	}
}

func TestPinsAreBounded(t *testing.T) {
	now := time.Unix(1e9, 0)
	inUse := &pin{used: now.Add(-time.Minute), resumed: true, bytes: maxPinnedBytes / 2}
	table := &pinTable{pins: []*pin{inUse}}
	for i := range 5 * maxPins { // These are first pages that nobody follows up.
		table.pins = append(table.pins, &pin{used: now.Add(-time.Duration(i) * time.Second / 2), bytes: 1 << 20})
	}
	evicted, _ := table.expire(now)
	if len(table.pins) != maxPins || evicted != 0 || !slices.Contains(table.pins, inUse) {
		t.Fatalf("%d pins are left, and %d iterators in progress lost theirs", len(table.pins), evicted)
	}
	inUse.bytes = maxPinnedBytes + 1
	evicted, bytes := table.expire(now)
	if evicted != 1 || bytes > maxPinnedBytes {
		t.Fatalf("%d bytes are pinned, after %d evictions", bytes, evicted)
	}
	table.pins = []*pin{{used: now.Add(-2 * pinIdleTimeout)}, {used: now, detached: now.Add(-maxPinAge - 1)}}
	table.expire(now)
	if len(table.pins) != 0 {
		t.Fatalf("%d pins outlived their timeouts", len(table.pins))
	}
}

func TestLongReadsAreBounded(t *testing.T) {
	mirror := growing.New(10)
	mirror.Append(putAt(15, 1))
	mirror.Append(putAt(25, 1))
	mirror.Advance(30)
	size := mirror.Size() / 2
	held := []*heldView{heldAt(3, 30), heldAt(2, 20), heldAt(1, 10)}
	held[1].replaced.Store(wait.Elapsed() - int64(time.Minute))
	for _, c := range []struct {
		budget int
		age    time.Duration // of the oldest view
		left   int
	}{{2 * size, time.Minute, 3}, {size, time.Minute, 2}, {0, time.Minute, 1}, {2 * size, 2 * maxLongRead, 2}} {
		held[2].replaced.Store(wait.Elapsed() - int64(c.age))
		left, bytes := limitLongReads(held, 3, []*growing.Segment{mirror}, c.budget)
		if len(left) != c.left || bytes != (c.left-1)*size {
			t.Errorf("%+v: %d views and %d bytes are kept", c, len(left), bytes)
		}
	}
}
