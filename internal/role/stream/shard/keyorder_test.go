package shard

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestDeletesOvertakeOnlyTheInsertsOfOtherKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(57, 3))
	var q writeQueue
	var waiting []*protocol.Attempt
	overtaken := 0
	for round := 0; round < 2000 || len(waiting) > 0; round++ {
		for range random.IntN(8) * min(1, max(0, 2000-round)) {
			a := &protocol.Attempt{Write: oneDelete(random.Int64N(300))}
			if random.IntN(4) > 0 {
				a.Write = rowsFrom(random.Int64N(300), 1+random.Int64N(3))
				a.Write.Rows.Append(a.Write.Rows.Row(0))
			}
			a.Condition.UnchangedSince = hlc.Timestamp(random.IntN(2))
			q.push(submission{Attempt: a}, false)
			waiting = append(waiting, a)
		}
		q.expedite()
		room := random.IntN(4)
		for s := range q.take(func(s *submission) bool { return !s.inserts() || s.expedited || room > 0 }) {
			if s.inserts() {
				room--
			}
			at := slices.Index(waiting, s.Attempt)
			for _, earlier := range waiting[:at] {
				overtaken += len(s.Write.Deletes)
				if slices.ContainsFunc(s.Write.Deletes, func(key schema.Key) bool { return slices.Contains(earlier.Write.Rows.Keys, key) }) {
					t.Fatalf("round %d: a delete of %v overtook an insert of %v", round, s.Write.Deletes, earlier.Write.Rows.Keys)
				}
			}
			waiting = slices.Delete(waiting, at, at+1)
		}
		if left := len(slices.Collect(q.first(math.MaxInt))); left != len(waiting) {
			t.Fatalf("round %d: the queue has %d writes, want %d", round, left, len(waiting))
		}
	}
	if overtaken == 0 || len(q.held.arrivals) > 0 || q.countSmall() > 0 {
		t.Errorf("deletes overtook %d inserts; %d keys and %d writes remain", overtaken, len(q.held.arrivals), q.countSmall())
	}
}
