package readreplica

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// result lists rows whose distances are their keys.
func result(keys ...int64) []read.Result {
	var r read.Result
	for _, key := range keys {
		r.Hits = append(r.Hits, read.Hit{Row: schema.Row{Key: schema.Key{Int: key}}, Distance: float32(key)})
	}
	return []read.Result{r}
}

// testView has the frontier 10.
var testView = ViewID{Frontier: 10}

// testSnapshot is at 20. Key 1 was deleted and key 2 replaced since testView; key 3 was deleted and key 4 replaced
// afterwards. The grown keys were written before it, at the distance of their keys from the origin.
func testSnapshot(grown ...int64) shardclient.Snapshot {
	s := growing.New(10)
	put := func(at hlc.Timestamp, far bool, keys ...int64) {
		c := &growing.Change{Time: at}
		for _, key := range keys {
			x := float32(math.Sqrt(float64(key)))
			if far {
				x = 100
			}
			c.Rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: []float32{x}})
		}
		s.Append(c)
	}
	remove := func(at hlc.Timestamp, key int64) {
		s.Append(&growing.Change{Time: at, Write: schema.Write{Deletes: []schema.Key{{Int: key}}}})
	}
	remove(11, 1)
	put(12, true, 2)
	put(13, false, grown...)
	remove(21, 3)
	put(22, true, 4)
	return shardclient.Snapshot{Time: 20, Shards: []*growing.Segment{s}}
}

// fixedLogs has one snapshot, which satisfies any level but Strong.
type fixedLogs struct{ at shardclient.Snapshot }

func (l fixedLogs) Acquire(_ context.Context, want shardclient.Freshness) (shardclient.Snapshot, error) {
	if want.Level == shardclient.Strong {
		return shardclient.Snapshot{}, failure.Unavailable.Errorf("no barrier")
	}
	return l.at, nil
}

func (fixedLogs) Epoch() catalog.Epoch { return 3 }

func (fixedLogs) Peek(shardclient.Freshness) (shardclient.Snapshot, bool) {
	return shardclient.Snapshot{}, false
}

func newReplica(at shardclient.Snapshot) *Replica { return new(Host).Attach(fixedLogs{at}) }

// nearestTwo is a search from the origin, whose parts were each asked for so many rows.
func nearestTwo(sealed []read.Result, asked int) Read {
	return Read{Request: read.Nearest(vector.L2, []float32{0}, 2), Sealed: sealed, Asked: read.Collector{Limit: asked}}
}

func finishAt(t *testing.T, at shardclient.Snapshot, q Read) Outcome {
	reply, err := newReplica(shardclient.Snapshot{}).Finish(t.Context(), &Request{At: at, View: testView, Reads: []Read{q}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return reply.Outcomes[0]
}

func TestMerge(t *testing.T) {
	for name, c := range map[string]struct {
		sealed     []read.Result
		grown      []int64
		asked      int
		want       []int64
		complete   bool
		duplicates int
		token      hlc.Timestamp
	}{
		"a replaced row comes from the growing side alone": {result(1, 2, 5), []int64{2}, 5, []int64{2, 5}, true, 0, 20},
		"a later replacement is not seen":                  {result(4, 5), nil, 5, []int64{4, 5}, true, 0, 20},
		"a later delete hides a sealed row":                {result(3, 5), nil, 5, []int64{5, 2}, true, 0, 21},
		"a later delete hides a growing row":               {nil, []int64{3, 5}, 5, []int64{5, 2}, true, 0, 21},
		"a full list that the mask used up is asked again": {result(1, 2, 5), []int64{8, 9}, 3, []int64{5}, false, 0, 20},
		"a row found twice is dropped and counted":         {append(result(5, 6), result(5)...), nil, 5, []int64{5, 6}, true, 1, 20},
	} {
		got := finishAt(t, testSnapshot(c.grown...), nearestTwo(c.sealed, c.asked))
		var keys []int64
		for _, hit := range got.Hits {
			keys = append(keys, hit.Key.Int)
		}
		if !slices.Equal(keys, c.want) || got.More == c.complete || got.Duplicates != c.duplicates || got.Token != c.token || got.Err != nil {
			t.Errorf("%s: got %v, %+v", name, keys, got)
		}
	}
}

func TestMaskNoticesATrim(t *testing.T) {
	for _, snapshot := range []hlc.Timestamp{20, testView.Frontier} { // At the frontier, no growing rows are read.
		at := testSnapshot()
		at.Time = snapshot
		if got := finishAt(t, at, nearestTwo(result(1, 5), 5)); got.Err != nil {
			t.Fatal(got.Err)
		}
		at.Shards[0].Trim(11)
		if got := finishAt(t, at, nearestTwo(result(1, 5), 5)); !errors.Is(got.Err, failure.NotServed) || got.Hits != nil {
			t.Errorf("a replica that has forgotten a delete gave %+v", got)
		}
	}
}

func TestABatchSharesOneSnapshotAndEachReadHasItsOwnOutcome(t *testing.T) {
	byCell := nearestTwo(nil, 5)
	byCell.ByCell = true // in a view that the replica lacks
	replica := newReplica(testSnapshot(7))
	request := Request{View: testView, Reads: []Read{nearestTwo(result(3, 5), 5), byCell, nearestTwo(result(6), 5)}}
	if _, err := replica.Finish(t.Context(), &request, nil); !errors.Is(err, failure.Unavailable) {
		t.Fatalf("with no snapshot to be had: %v", err)
	}
	request.Freshness.Level = shardclient.Bounded
	reply, err := replica.Finish(t.Context(), &request, nil)
	if err != nil || reply.Time != 20 || reply.At.Time != 20 || reply.Epoch != 3 || len(reply.Outcomes) != 3 {
		t.Fatalf("got %+v and %v", reply, err)
	}
	first, second, third := reply.Outcomes[0], reply.Outcomes[1], reply.Outcomes[2]
	if first.Hits[0].Key.Int != 5 || first.Token != 21 || !errors.Is(second.Err, failure.NotServed) || third.Hits[1].Key.Int != 7 || third.Token != 20 {
		t.Errorf("got %+v", reply.Outcomes)
	}
}
