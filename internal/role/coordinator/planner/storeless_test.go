package planner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bugs 231 and 256. Node a leads, b follows, and d is to replace a dead voter. Node e is spare.
func TestOnlyANodeThatAloneLacksTheStoreIsRelieved(t *testing.T) {
	id := catalog.ShardID{Collection: 1}
	c := &catalog.Catalog{Collections: []*catalog.Collection{{ID: 1, Shards: []catalog.Shard{{Members: []transport.Addr{"a", "b", "d"}}}}}}
	for lacking, want := range map[string]string{"": "", "a": "lead to b;", "d": "e for d;", "de": "", "ab": "", "abde": ""} {
		var members []meta.Member
		said := map[transport.Addr]protocol.Standings{}
		for _, node := range []transport.Addr{"a", "b", "d", "e"} {
			members = append(members, meta.Member{Addr: node, Roles: []string{meta.StreamRole}, Alive: true})
			var report protocol.Standings
			if strings.Contains(lacking, string(node)) {
				report.StoreWait = time.Minute
			}
			if node == "a" {
				report.Replicas = []protocol.Standing{{Shard: id, Term: 2, Leading: true, Voters: []transport.Addr{"a", "b", "c"}}}
			} else if node == "b" {
				report.Replicas = []protocol.Standing{{Shard: id, Term: 2}}
			}
			said[node] = report
		}
		var r Replicas
		for range promptSurveys {
			r.Observe(said)
		}
		got := ""
		for _, move := range r.StalledLeads(c) {
			got += fmt.Sprintf("lead to %s;", move.To)
		}
		due, _ := r.Review(time.Unix(1, 0), c, members)
		for _, next := range due {
			got += fmt.Sprintf("%s for %s;", next.New, next.Old)
		}
		if got != want {
			t.Errorf("with %q lacking the store: got %q, want %q", lacking, got, want)
		}
	}
}
