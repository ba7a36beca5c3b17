package protocol

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestAnAbridgedJobIsSmallAndComesBackWhole(t *testing.T) {
	v := &view.View{Collection: 7, Number: 1, Stamp: 9, Frontier: 5, LastRegion: 1000, Deltas: []view.Delta{{File: view.FilePrefix(7, 0, 0), Through: 5}}}
	for id := range v.LastRegion {
		v.Regions = append(v.Regions, view.Region{ID: id + 1, File: view.FilePrefix(7, 0, uint64(id+1)), Owners: []transport.Addr{"a"}})
	}
	views := view.NewLedger(blob.NewMemory(), 7)
	if err := views.Publish(t.Context(), &view.View{Collection: 7}, v); err != nil {
		t.Fatal(err)
	}
	draft := append(v.Regions[1:1000:1000], view.Region{ID: 1001, File: "an output"})
	travel(t, views, v, SealJob{Job: Job{Dim: 4}, Through: 6, Regions: draft, Remnants: v.Regions[:1], Deltas: v.Deltas})
	travel(t, views, v, CompactJob{View: v, Input: 3})
	travel(t, views, v, MergeJob{Regions: v.Regions, Deltas: v.Deltas})
}

func travel[J any, P JobPointer[J]](t *testing.T, views *view.Ledger, published *view.View, job J) {
	var arrived Abridged[J, P]
	body, err := json.Marshal(Abridge(job, published))
	if err != nil || json.Unmarshal(body, &arrived) != nil || len(body) > 3*len(published.Regions) {
		t.Fatalf("a %T took %d bytes: %v", job, len(body), err)
	}
	if got, err := arrived.Complete(t.Context(), views); err != nil || !reflect.DeepEqual(got, job) {
		t.Errorf("a %T changed on the way: %v", job, err)
	}
}
