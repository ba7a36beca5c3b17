package keydir

import (
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

const partitions = 1 << protocol.PartitionBits

// slot numbers one copy of a region within a table.
type slot uint32

// An entry is four bytes: the highest bits of a hash, and a slot. The lowest bits of
// the hash are implied by the bucket.
const (
	slotBits = 18 // four billion rows make about 100,000 regions
	maxSlots = 1 << slotBits
	// bucketRows is the most that a new table expects in a bucket. One key in 32
	// then matches some other by chance, which costs its read one more call.
	bucketRows = 512
)

// shape is what a table is made for.
type shape struct {
	partitions protocol.Partitions
	depth      int // each partition has 2^depth buckets
}

func shapeFor(held protocol.Partitions, rows int) shape {
	return shape{held, bits.Len(uint(rows / partitions / bucketRows))}
}

// suits reports whether a table of this shape will do in place of the ideal one. It
// lasts until the collection has grown two to four times.
func (s shape) suits(ideal shape) bool {
	return s.partitions == ideal.partitions && s.depth+1 >= ideal.depth
}

// table maps a hash to the slots that it was added with, and to a few others. A
// bucket is an unsorted list, so adding touches one cache line and never rehashes.
type table struct {
	shape
	buckets [][]uint32
	first   [partitions]int // the index of each partition's first bucket
	bytes   int64
}

func newTable(s shape) *table {
	t, buckets := &table{shape: s}, 0
	for p := range uint64(partitions) {
		if s.partitions.Holds(p) {
			t.first[p], buckets = buckets, buckets+1<<s.depth
		}
	}
	const sliceBytes = 24
	t.buckets, t.bytes = make([][]uint32, buckets), sliceBytes*int64(buckets)
	return t
}

func (t *table) bucket(hash uint64) *[]uint32 {
	return &t.buckets[t.first[protocol.PartitionOf(hash)]+int(hash>>protocol.PartitionBits&(1<<t.depth-1))]
}

func mark(hash uint64) uint32 { return uint32(hash>>32) &^ (maxSlots - 1) }

func (t *table) add(hash uint64, s slot) {
	b := t.bucket(hash)
	if len(*b) == cap(*b) {
		t.refit(b)
	}
	*b = append(*b, mark(hash)|uint32(s))
}

// refit leaves a bucket an eighth to spare, where append would double it.
func (t *table) refit(b *[]uint32) {
	fitted := append(slices.Grow([]uint32(nil), len(*b)+len(*b)/8+8), *b...)
	t.bytes += 4 * int64(cap(fitted)-cap(*b))
	*b = fitted
}

// find appends to buf the slots that may have a hash.
func (t *table) find(hash uint64, buf []slot) []slot {
	want := mark(hash)
	for _, entry := range *t.bucket(hash) {
		if s := entry ^ want; s < maxSlots {
			buf = append(buf, slot(s))
		}
	}
	return buf
}

// purge drops from the i'th bucket the entries of the doomed slots.
func (t *table) purge(i int, doomed *[maxSlots]bool) {
	b := &t.buckets[i]
	*b = slices.DeleteFunc(*b, func(entry uint32) bool { return doomed[entry%maxSlots] })
	if cap(*b) > len(*b)+len(*b)/2+16 {
		t.refit(b)
	}
}
