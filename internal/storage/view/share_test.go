package view

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// The view is that of 400 million rows on a thousand nodes, after an hour of churn.
func TestANodeIsSentLittleOfALargeViewAndLacksNothing(t *testing.T) {
	random, v := rand.New(rand.NewPCG(1, 2)), &View{}
	node := func(n int) transport.Addr { return transport.Addr(fmt.Sprint("node-", n, ":7000")) }
	grow := func(regions, deltas int) {
		for range regions {
			v.LastRegion++
			owners := []transport.Addr{node(random.IntN(500)), node(500 + random.IntN(500))}
			v.Regions = append(v.Regions, Region{ID: v.LastRegion, File: FilePrefix(1, v.Number, random.Uint64()), Sketch: make([]byte, 132), Owners: owners})
		}
		for range deltas {
			v.Floor, v.Frontier = v.Frontier, max(v.Frontier, hlc.Max/16)+1
			v.Deltas = append(v.Deltas, Delta{File: FilePrefix(1, v.Number, random.Uint64()), After: v.Floor, Through: v.Frontier})
		}
	}
	size := func(message any) int {
		data, _ := json.Marshal(message)
		return len(data)
	}
	grow(8000, 1800)
	old, have := &View{}, &View{}
	for round := range 10 {
		share, patch := *v, NewPatch(old, v)
		share.Regions, share.Deltas = Shares(v.Regions)[node(7)], nil
		have = patch.Apply(have, share)
		if !slices.Equal(have.names(), v.names()) || !slices.Equal(have.Deltas, v.Deltas) || !reflect.DeepEqual(Shares(have.Regions)[node(7)], share.Regions) {
			t.Fatalf("the share of view %d is wrong", v.Number)
		}
		if sent := 2*size(share) + size(patch) + size(v.Recent().Deltas); round > 0 && sent > 12_000 {
			t.Errorf("its Prepare and its news take %d bytes, of a view of %d", sent, size(v))
		}
		old, v = v, new(*v)
		v.Number++
		v.Regions = slices.DeleteFunc(slices.Clone(v.Regions), func(Region) bool { return random.IntN(2000) == 0 })
		v.Regions[v.Number].Owners, v.Regions[v.Number-1].Owners = []transport.Addr{node(7)}, nil
		merged := Delta{File: fmt.Sprint(round), After: v.Deltas[100].After, Through: v.Deltas[103].Through}
		v.Deltas = slices.Replace(slices.Clone(v.Deltas), 100, 104, merged)[1:]
		grow(5, 1)
	}
}
