package gateway

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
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

// testMask reads at 20 over frontier 10. Key 1 was deleted and key 2 replaced in
// between; key 3 was deleted and key 4 replaced afterwards.
func testMask() *mask {
	s := growing.New(10)
	for i, at := range []hlc.Timestamp{11, 12, 21, 22} {
		c, key := &growing.Change{Time: at}, schema.Key{Int: int64(i + 1)}
		if i%2 == 0 {
			c.Deletes = []schema.Key{key}
		} else {
			c.Rows.Append(schema.Row{Key: key})
		}
		s.Append(c)
	}
	return &mask{shards: []*growing.Segment{s}, frontier: 10, snapshot: 20, token: 20}
}

func TestMerge(t *testing.T) {
	for name, c := range map[string]struct {
		found      findings
		want       []int64
		complete   bool
		duplicates int
		token      hlc.Timestamp
	}{
		"a replaced row comes from the growing side alone": {findings{sealedAnswer{results: result(1, 2, 5)}, result(2), read.Collector{Limit: 5}}, []int64{2, 5}, true, 0, 20},
		"a later replacement is not seen":                  {findings{sealedAnswer{results: result(4, 5)}, nil, read.Collector{Limit: 5}}, []int64{4, 5}, true, 0, 20},
		"a later delete hides a sealed row":                {findings{sealedAnswer{results: result(3, 5)}, nil, read.Collector{Limit: 5}}, []int64{5}, true, 0, 21},
		"a later delete hides a growing row":               {findings{sealedAnswer{results: nil}, result(3, 5), read.Collector{Limit: 5}}, []int64{5}, true, 0, 21},
		"a full list that the mask used up is asked again": {findings{sealedAnswer{results: result(1, 2, 5)}, result(8, 9), read.Collector{Limit: 3}}, []int64{5}, false, 0, 20},
		"a row found twice is dropped and counted":         {findings{sealedAnswer{results: result(5, 6)}, result(5), read.Collector{Limit: 5}}, []int64{5, 6}, true, 1, 20},
	} {
		m := testMask()
		got := c.found.merge(read.Collector{Limit: 2}, m)
		var keys []int64
		for _, hit := range got.Hits {
			keys = append(keys, hit.Key.Int)
		}
		if !slices.Equal(keys, c.want) || got.More == c.complete || got.Duplicates != c.duplicates || m.token != c.token {
			t.Errorf("%s: got %v, %+v, token %v", name, keys, got, m.token)
		}
	}
}

func TestMaskNoticesATrim(t *testing.T) {
	m := testMask()
	if err := m.intact(); err != nil {
		t.Fatal(err)
	}
	if m.shards[0].Trim(11); m.intact() == nil {
		t.Error("a mask that has forgotten a delete claims to be intact")
	}
}
