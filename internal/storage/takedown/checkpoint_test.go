package takedown

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestADeleteIsOrderedByTheEarliestCheckpointThatCoversIt(t *testing.T) {
	store := blob.NewMemory()
	for _, c := range []Checkpoint{{30, 700}, {10, 500}, {20, 800}, {30, 750}} {
		if err := checkpointRecord(store, 1, 2).add(t.Context(), file{Interval: Interval{c.Deletes, c.Writes}}, nil); err != nil {
			t.Fatal(err)
		}
	}
	checkpoints, err := ReadCheckpoints(t.Context(), store, 1, 2)
	if err != nil {
		t.Fatal(err)
	}
	for deleted, want := range map[hlc.Timestamp]hlc.Timestamp{5: 500, 10: 500, 11: 700, 30: 700, 31: hlc.Max} {
		if got := checkpoints.WritesAfter(deleted); got != want {
			t.Errorf("a delete at %d precedes the writes after %d; want %d", deleted, got, want)
		}
	}
}
