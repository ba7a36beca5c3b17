package keydir

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

var (
	benchRows = flag.Int("rows", 10_000_000, "in the whole collection")
	benchHeld = flag.Int("held", partitions, "how many partitions the table holds")
)

const benchRegionRows = 40_000

func TestTableKeepsWhatIsNotPurged(t *testing.T) {
	const rows = 200_000
	table, random := newTable(shapeFor(^protocol.Partitions(0), rows)), rand.New(rand.NewPCG(1, 1))
	hashes := make([]uint64, rows)
	slotOf := func(i int) slot { return maxSlots - 1 - slot(i%4) }
	for i := range hashes {
		hashes[i] = random.Uint64()
		table.add(hashes[i], slotOf(i))
	}
	if perRow := float64(table.bytes) / rows; perRow > 5 {
		t.Errorf("a row takes %.1f bytes", perRow)
	}
	var doomed [maxSlots]bool
	doomed[slotOf(0)], doomed[slotOf(1)] = true, true
	for i := range table.buckets {
		table.purge(i, &doomed)
	}
	if perRow := float64(table.bytes) / (rows / 2); perRow > 5.5 {
		t.Errorf("a row that is left takes %.1f bytes", perRow)
	}
	for i, hash := range hashes {
		if found := table.find(hash, nil); slices.Contains(found, slotOf(i)) == doomed[slotOf(i)] {
			t.Fatalf("row %d of slot %d is found in %v", i, slotOf(i), found)
		}
	}
}

// BenchmarkTable looks up absent keys in one gateway's part of a collection.
func BenchmarkTable(b *testing.B) {
	held := ^protocol.Partitions(0) >> (partitions - *benchHeld)
	draw := func() uint64 { return rand.Uint64()&^(partitions-1) | uint64(rand.IntN(*benchHeld)) }
	table, entries := newTable(shapeFor(held, *benchRows)), *benchRows/partitions**benchHeld
	start := time.Now()
	for i := range entries {
		table.add(draw(), slot(i/(benchRegionRows/partitions**benchHeld)))
	}
	adding, start := time.Since(start), time.Now()
	for i, doomed := 0, new([maxSlots]bool); i < len(table.buckets); i++ {
		table.purge(i, doomed)
	}
	sweeping, wrong := time.Since(start), 0
	var found []slot
	for b.Loop() {
		found = table.find(draw(), found[:0])
		wrong += len(found)
	}
	b.ReportMetric(float64(adding)/float64(entries), "ns/add")
	b.ReportMetric(float64(sweeping)/float64(entries), "ns/swept")
	b.ReportMetric(float64(table.bytes)/float64(entries), "B/entry")
	b.ReportMetric(float64(table.bytes)/1e6, "MB")
	b.ReportMetric(float64(wrong)/float64(b.N), "wrong/op")
}
