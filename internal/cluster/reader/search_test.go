package reader

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func listen(t testing.TB) *transport.Network {
	network, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return network
}

// Package fanout then neither blames the node for a late reply, nor keeps the search's slot.
func TestAGetOfVectorsThatAreInTheStoreSaysSo(t *testing.T) {
	get := read.Scan((*filter.Expr)(nil).Among(shopSchema, []schema.Key{{Int: 1}}), 1)
	get.WantVector = true
	for _, usesStore := range []bool{false, true} {
		r, _ := newReader(t, nil)
		s := &search{Reader: r, view: &Routes{View: &view.View{}, usesStore: usesStore}}
		call := s.call(get, fanout.Interactive)
		if call.MayUseStore != usesStore || call.Keyed == nil || call.Caller != s {
			t.Errorf("the vectors are in the store: %t; the call is %+v", usesStore, call)
		}
	}
}
