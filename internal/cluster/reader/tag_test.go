package reader

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A seal believes any tag that names one of its cells, and only a mark in the view tells searches to look elsewhere.
func TestAGatewayThatCannotReadARegionSendsNoRowAwayFromIt(t *testing.T) {
	store, regions := blob.NewMemory(), []view.Region{{ID: 1, File: "near"}, {ID: 2, File: "far"}}
	open := func(file string, centre float32) *Routes {
		if err := segment.WriteBase(t.Context(), store, file, &segment.Region{Centres: []float32{centre, 0}}); err != nil {
			t.Fatal(err)
		}
		a, err := cellmap.NewCache(store).Open(t.Context(), regions, 2, vector.L2)
		if err != nil {
			t.Fatal(err)
		}
		return &Routes{Atlas: a, Growing: new(readreplica.Replica).AddView(readreplica.ViewID{}, a)}
	}
	lacking, whole := open("far", 100), open("near", 0)
	var rows schema.Rows
	rows.Append(schema.Row{Key: schema.Key{Int: 1}, Vector: []float32{1, 0}})
	if tags := whole.Tag(&rows); len(tags) != 1 || tags[0].Region != 1 {
		t.Fatalf("with every region, the tags are %v", tags)
	}
	for _, tag := range lacking.Tag(&rows) {
		if got := whole.Growing.Retag(tag, rows.Row(0).Vector); got.Region != 1 {
			t.Errorf("the row lies in region %d, where a search for it does not look", got.Region)
		}
	}
}
