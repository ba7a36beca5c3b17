package reader

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// BenchmarkAnswer times a gateway's part of a search: routing, one call, masking, and the growing rows
// of four shards. The query node is in the same process, and its reply is canned.
func BenchmarkAnswer(b *testing.B) {
	const cells, shards, growingRows = 400, 4, 100
	store, region := blob.NewMemory(), &segment.Region{}
	for n := range uint64(cells) {
		region.Centres = shopData.AppendRow(region.Centres, n)
	}
	if err := segment.WriteBase(b.Context(), store, "base", region); err != nil {
		b.Fatal(err)
	}
	logs := &fakeLogs{}
	c, net := newReader(b, logs)
	c.host.samples = nil
	var sealed read.Result
	for n := range 13 {
		hit := read.Hit{Row: schema.Row{Key: schema.Key{Int: int64(-1 - n)}}, Distance: float32(n+1) / 100, Residual: 0.01}
		hit.Fingerprint = vector.Fingerprint(1 + n)
		sealed.Hits = append(sealed.Hits, hit)
	}
	reply := codec.Marshal(&sealed)
	net.Handle(protocol.KindReadSealed, func(r transport.Request) { r.Reply(reply) })
	v := &view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "base", Owners: []transport.Addr{net.Self()}}}}
	atlas, err := cellmap.NewCache(store).Open(b.Context(), v.Regions, shopDim, vector.L2)
	if err != nil {
		b.Fatal(err)
	}
	held := c.OpenView(v, &catalog.Collection{Schema: *shopSchema, Shards: make([]catalog.Shard, shards)}, atlas, nil)
	at := shardclient.Snapshot{Time: 2}
	for shard := range shards {
		mirror, change := growing.New(1), &growing.Change{Time: 2}
		for n := shard * growingRows; n < (shard+1)*growingRows; n++ {
			change.Rows.Append(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: shopData.Row(uint64(cells + n))})
		}
		mirror.Append(change)
		at.Shards = append(at.Shards, mirror)
	}
	logs.at = at
	q := Query{Requests: []read.Request{read.Nearest(vector.L2, shopData.Query(0), 10)}}
	b.ReportAllocs()
	for b.Loop() {
		if answer, err := c.Answer(b.Context(), held, &Snapshot{}, q); err != nil || len(answer.Results[0].Hits) != 10 {
			b.Fatal(answer, err)
		}
	}
}
