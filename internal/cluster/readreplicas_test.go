package cluster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestWhereReadReplicasRun(t *testing.T) {
	nodes := func(role string, n int, edit func(i int, m *meta.Member)) (members []meta.Member) {
		for i := range n {
			name := fmt.Sprintf("%c%d", role[0], i)
			members = append(members, meta.Member{Name: name, Addr: transport.Addr(name), Roles: []string{role}, Alive: true})
			if edit != nil {
				edit(i, &members[i])
			}
		}
		return members
	}
	const gateway, stream = meta.GatewayRole, meta.StreamRole
	firstDead := func(i int, m *meta.Member) { m.Alive = i > 0 }
	firstIs := func(setting string) func(int, *meta.Member) {
		return func(i int, m *meta.Member) {
			if i == 0 {
				m.ReadReplica = setting
			}
		}
	}
	scanning := func(streams []meta.Member) []meta.Member {
		for i := range streams {
			streams[i].Roles = append(streams[i].Roles, meta.QueryRole)
		}
		return streams
	}
	logs := &catalog.Catalog{Collections: []*catalog.Collection{{Shards: []catalog.Shard{{Members: []transport.Addr{"y", "x"}}}}}}
	for name, c := range map[string]struct {
		gateways, streams []meta.Member
		want              string
	}{
		"few gateways":          {nodes(gateway, 2, nil), nodes(stream, 3, nil), "{[g0 g1] []}"},
		"one more than six":     {nodes(gateway, 7, nil), nodes(stream, 9, nil), "{[] [s0 s1 s2]}"},
		"of which one has died": {nodes(gateway, 7, firstDead), nodes(stream, 9, nil), "{[] [s0 s1 s2]}"},
		"hundreds":              {nodes(gateway, 600, nil), nodes(stream, 9, nil), "{[] [s0 s1 s2 s3 s4 s5]}"},
		"a host has died":       {nodes(gateway, 7, nil), nodes(stream, 9, firstDead), "{[] [s1 s2 s3]}"},
		"one of few is remote":  {nodes(gateway, 2, firstIs(meta.RemoteReplica)), nodes(stream, 1, nil), "{[g1] [s0]}"},
		"one of many is local":  {nodes(gateway, 9, firstIs(meta.LocalReplica)), nodes(stream, 1, nil), "{[g0] [s0]}"},
		"etcd lists no host":    {nodes(gateway, 7, nil), nil, "{[] [x y]}"},
		"zones":                 {nodes(gateway, 7, nil), nodes(stream, 9, func(i int, m *meta.Member) { m.Zone = fmt.Sprint(i / 3) }), "{[] [s0 s3 s6]}"},
		"unequal machines":      {nodes(gateway, 7, nil), nodes(stream, 9, func(i int, m *meta.Member) { m.Cores = i }), "{[] [s8 s7 s6]}"},
	} {
		if got := fmt.Sprint(placeReadReplicas(slices.Concat(c.gateways, scanning(c.streams)), logs)); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
	for streams, want := range map[int]int{2: 2, 4: 4, 9: 6} {
		if got := placeReadReplicas(slices.Concat(nodes(gateway, 7, nil), nodes(stream, streams, nil)), logs).Hosts; len(got) != want {
			t.Errorf("of %d stream nodes that do not scan, %v run replicas, want %d", streams, got, want)
		}
	}
}
