package serving

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestAStuckViewKeepsOnlyABudgetOfWhatTheShardsHaveTrimmed(t *testing.T) {
	mirror := growing.New(0)
	for at := range hlc.Timestamp(10) {
		change := &growing.Change{Time: at + 1}
		change.Rows.Append(schema.Row{Vector: make([]float32, 100)})
		mirror.Append(change)
	}
	each, began := mirror.Size()/10, time.Unix(1e9, 0)
	var watch backlogWatch
	for _, step := range []struct {
		why             string
		frontier, floor hlc.Timestamp
		after           time.Duration
		trimmedTo       hlc.Timestamp
	}{
		{"it has only just fallen behind", 1, 8, 0, 0},
		{"it has adopted another view", 2, 8, stuckAfter, 0},
		{"it is within its budget", 2, 5, 2 * stuckAfter, 0},
		{"it is stuck and over its budget", 2, 8, 2 * stuckAfter, 8},
	} {
		watch.limit(step.frontier, []*growing.Segment{mirror}, []hlc.Timestamp{step.floor}, 3*each, began.Add(step.after))
		if floor, _ := mirror.Bounds(); floor != step.trimmedTo {
			t.Fatalf("when %s, the mirror begins at %v", step.why, floor)
		}
	}
}

func TestAStuckViewIsLeasedForAsLongAsNoOtherIsPublished(t *testing.T) {
	var lease viewLease
	began := time.Unix(1e9, 0)
	if lease.wanted(1, 1, began) || lease.wanted(1, 2, began) {
		t.Fatal("a gateway that is not stuck leases its view")
	}
	later := began.Add(10 * maxLongRead)
	if !lease.wanted(1, 2, later) {
		t.Fatal("the lease ended during an outage of the store")
	}
	if !lease.wanted(1, 3, later) {
		t.Fatal("the gateway got no time to recover")
	}
	later = later.Add(2 * recoveryGrace)
	if lease.wanted(1, 4, later) || !lease.ended(later) {
		t.Fatal("a gateway that alone lacks the store keeps old files for ever")
	}
}
