package replicarpc

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Key 2 was sealed with attributes, and has been written again with none. Key 3's distance was corrected in the merge.
func TestSealedRowsStayOnTheGatewayAndArePutBack(t *testing.T) {
	hit := func(key int64, distance float32, attrs []byte) read.Hit {
		return read.Hit{Row: schema.Row{Key: schema.Key{Int: key}, Attrs: attrs}, Distance: distance, Residual: float32(len(attrs))}
	}
	wide := bytes.Repeat([]byte{1}, 10_000)
	sealed := []read.Result{{Hits: []read.Hit{hit(1, 1, wide), hit(2, 2, wide)}}, {}, {Hits: []read.Hit{hit(3, 3, wide[:9])}}}
	sent := codec.Marshal(&Finish{Reads: []readreplica.Read{{Sealed: sealed}}})
	var received Finish
	if err := codec.Unmarshal(sent, &received); err != nil || len(sent) > 500 {
		t.Fatalf("the request took %d bytes: %v", len(sent), err)
	}

	parts := received.Reads[0].Sealed
	var outcome readreplica.Outcome
	outcome.Hits = []read.Hit{parts[2].Hits[0], hit(2, 0.7, nil), parts[0].Hits[0], hit(4, 4, []byte{0})}
	outcome.Hits[0].Distance = 0.5
	var finished Finished
	if err := codec.Unmarshal(codec.Marshal(&Finished{Outcomes: []readreplica.Outcome{outcome}}), &finished); err != nil {
		t.Fatal(err)
	}
	got := finished.Outcomes[0].Hits
	RestoreRows(got, sealed)
	if want := []read.Hit{hit(3, 0.5, wide[:9]), hit(2, 0.7, nil), hit(1, 1, wide), hit(4, 4, []byte{0})}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %.200s", fmt.Sprint(got))
	}
}

func TestTheVectorsOfAForwardedReadStillShareTheirFilter(t *testing.T) {
	where, err := filter.Parse("id > 0", &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	var got Read
	err = codec.Unmarshal(codec.Marshal(&Read{Requests: []read.Request{read.Scan(where, 1), read.Scan(where, 2), read.Scan(nil, 3)}}), &got)
	if err != nil || got.Requests[0].Filter == nil || got.Requests[1].Filter != got.Requests[0].Filter || got.Requests[2].Filter != nil {
		t.Errorf("got %+v, %v", got.Requests, err)
	}
}
