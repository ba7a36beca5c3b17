package shard

import (
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// deleteOf returns a delete that takes the given memory, a multiple of 1 KiB.
func deleteOf(memory int) (w schema.Write) {
	key := schema.Key{Str: strings.Repeat("k", 1<<10-32)}
	for range memory >> 10 {
		w.Deletes = append(w.Deletes, key)
	}
	return w
}

// Bug 55: deletes were taken however many were unsealed.
func TestLargerDeletesAreRefusedFirstAsTheBacklogGrows(t *testing.T) {
	s, number := newSoloShard(t), uint64(0)
	s.MaxBacklog = 0 // Inserts are refused throughout.
	expect := func(memory int, want protocol.Verdict) {
		t.Helper()
		number++
		s.submit(number, deleteOf(memory))
		s.until(func() bool { return len(s.answered) == int(number) })
		if got := s.verdicts[number]; got != want {
			t.Fatalf("with %d bytes unsealed, a delete of %d got verdict %v, want %v", s.segment.DeleteMemory(), memory, got, want)
		}
	}
	const large = 2 << 20
	expect(leastDeleteLimit, protocol.Applied)
	expect(large, protocol.Applied)
	expect(large, protocol.Busy)
	expect(2*mediumDelete, protocol.Busy)
	expect(mediumDelete, protocol.Applied)
	if !s.RefusingLargeDeletes() {
		t.Error("the refusals are not reported")
	}
	s.SetFloor(s.newest)
	expect(leastDeleteLimit*3/2, protocol.Applied)
	expect(mediumDelete, protocol.Applied)
	expect(mediumDelete, protocol.Busy)
	expect(smallDelete, protocol.Applied)
	if s.leader.proposedDeletes != 0 {
		t.Errorf("%d bytes of deletes are still counted as uncommitted", s.leader.proposedDeletes)
	}
}
