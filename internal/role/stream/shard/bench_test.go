package shard

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// BenchmarkRoundsWithRetryIDs times the rounds of a shard that takes 11,000 writes a second, whose IDs live for 30 s.
func BenchmarkRoundsWithRetryIDs(b *testing.B) {
	s := newSoloShard(b)
	var calls uint64
	round := func() time.Duration {
		attempts := make([]protocol.Attempt, 110)
		for i := range attempts {
			calls++
			attempts[i] = protocol.Attempt{Number: 1, Write: oneDelete(7), ClientExpiry: true, Expiry: hlc.At(s.now.Wall.Add(30 * time.Second))}
			binary.LittleEndian.PutUint64(attempts[i].ID[:], calls)
		}
		began := time.Now()
		s.Request(s.now, "gateway", &protocol.Request{Holder: 1, Attempts: attempts})
		s.stepAfter(10 * time.Millisecond)
		s.SetFloor(s.newest)
		s.answered = s.answered[:0]
		return time.Since(began)
	}
	for range 7000 {
		round()
	}
	var took []time.Duration
	for b.Loop() {
		took = append(took, round())
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)*995/1000].Seconds()*1000, "p99.5-ms")
}
