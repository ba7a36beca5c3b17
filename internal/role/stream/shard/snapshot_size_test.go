package shard

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// fullLoadRetries is how many IDs a shard remembers at 6,000 writes a second.
const fullLoadRetries = 190_000

func TestALargeSnapshotIsNotGrownByAppends(t *testing.T) {
	m := &memory{retries: make([]retry, fullLoadRetries)}
	if allocations := testing.AllocsPerRun(5, func() { codec.Marshal(m) }); allocations > 15 {
		t.Errorf("a snapshot took %v allocations", allocations)
	}
}

func BenchmarkSnapshotAtFullLoad(b *testing.B) {
	m := &memory{retries: make([]retry, fullLoadRetries)}
	b.ReportAllocs()
	for b.Loop() {
		codec.Marshal(m)
	}
}
