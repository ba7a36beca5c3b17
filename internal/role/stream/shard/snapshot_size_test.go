package shard

import (
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// fullLoadRetries is how many IDs a shard remembers at 6,000 writes a second.
const fullLoadRetries = 190_000

func TestALargeSnapshotIsNotGrownByAppends(t *testing.T) {
	m := &memory{retries: manyRetries(fullLoadRetries)}
	if allocations := testing.AllocsPerRun(5, func() { codec.Marshal(m) }); allocations > 15 {
		t.Errorf("a snapshot took %v allocations", allocations)
	}
}

func BenchmarkSnapshotAtFullLoad(b *testing.B) {
	m := &memory{retries: manyRetries(fullLoadRetries)}
	b.ReportAllocs()
	for b.Loop() {
		codec.Marshal(m)
	}
}

// BenchmarkForgetAtFullLoad times the search for expired IDs that a replica makes each second.
func BenchmarkForgetAtFullLoad(b *testing.B) {
	const seconds, perSecond = 30, fullLoadRetries / 30
	var r Replica
	addSecond := func() {
		for range perSecond {
			r.newest++
			x := retry{time: r.newest, expiry: r.newest + fullLoadRetries}
			binary.LittleEndian.PutUint64(x.id[:], uint64(x.time))
			r.retries.add(x)
			r.ids.put(x.id, x.time)
		}
	}
	for range seconds {
		addSecond()
	}
	for b.Loop() {
		b.StopTimer()
		addSecond()
		b.StartTimer()
		r.forget()
	}
}

// The shard goes on taking writes while a large snapshot is encoded, and IDs expire meanwhile.
func TestALargeSnapshotIsMadeOverManyStepsAndRestoresEveryID(t *testing.T) {
	s, calls := newSoloShard(t), uint64(0)
	send := func(n int, life time.Duration) {
		attempts := make([]protocol.Attempt, n)
		for i := range attempts {
			calls++
			attempts[i] = protocol.Attempt{Number: calls, Write: oneDelete(7), ClientExpiry: true, Expiry: hlc.At(s.now.Wall.Add(life))}
			binary.LittleEndian.PutUint64(attempts[i].ID[:], calls)
		}
		s.Request(s.now, "gateway", &protocol.Request{Holder: 1, Attempts: attempts})
	}
	for i := range 80 {
		send(500, []time.Duration{time.Minute, 5 * time.Second}[i%2])
		s.step()
	}
	s.runFor(100 * time.Millisecond)
	s.SetFloor(s.newest)
	s.until(func() bool { return s.trimming != nil })
	steps, before := 0, s.retries.count
	for ; s.trimming != nil; steps++ {
		send(1, time.Minute)
		s.stepAfter(tidyEvery)
	}
	if steps < 5 || s.retries.count <= before || s.trimmed.size < largeSnapshot {
		t.Fatalf("a snapshot of %d bytes took %d steps, in which %d IDs became %d", s.trimmed.size, steps, before, s.retries.count)
	}
	s.runFor(2 * tidyEvery)
	held := func() (retries []retry) {
		for x := range s.retries.all() {
			retries = append(retries, retry{id: x.id, time: x.time, expiry: x.expiry, clientExpiry: x.clientExpiry})
		}
		return retries
	}
	want := held()
	s.restart()
	s.runFor(2 * tidyEvery)
	if got := held(); len(want) != 20_000+steps || !reflect.DeepEqual(got, want) {
		t.Errorf("after a restart there are %d IDs, and before it there were %d", len(got), len(want))
	}
}
