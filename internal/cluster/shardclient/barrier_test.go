package shardclient

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Shard 0 answers every probe at once, and names ten times the probe as its newest write. Shard 1 then answers one of them.
func TestAStrongQueryWaitsOnlyForWhatPrecededItsProbe(t *testing.T) {
	for name, c := range map[string]struct {
		arrived, slowProbe time.Duration
		slowStream         hlc.Timestamp
		answered           bool
	}{
		"the slow replication stream has reached the first grant": {arrived: 1, slowProbe: 2, slowStream: 20, answered: true},
		"it has not":                          {arrived: 1, slowProbe: 2, slowStream: 19},
		"a later query needs a later grant":   {arrived: 5, slowProbe: 6, slowStream: 59},
		"and no later one":                    {arrived: 5, slowProbe: 6, slowStream: 60, answered: true},
		"the fast shard skipped that probe":   {arrived: 2, slowProbe: 3, slowStream: 39},
		"more grants have come than are kept": {arrived: 299, slowProbe: 300, slowStream: 2999},
	} {
		shards := []catalog.Shard{{Members: []transport.Addr{"leader"}}, {Members: []transport.Addr{"leader"}}}
		m := NewMachine(&catalog.Collection{Shards: shards}, 0, 1, func(transport.Addr, transport.Lane, transport.Kind, []byte) {})
		const now = 400
		grant := func(shard int, probe time.Duration, newest hlc.Timestamp) {
			id := catalog.ShardID{Index: shard}
			m.Replicate(now, &protocol.Feed{Shard: id, Through: newest})
			m.Reply(now, "leader", &protocol.Reply{Shard: id, Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: probe, Newest: newest}})
		}
		answered := false
		m.Acquire(c.arrived, Freshness{Level: Strong}, func(_ Snapshot, err error) { answered = err == nil })
		for probe := time.Duration(2); probe <= now; probe += 2 {
			grant(0, probe, hlc.Timestamp(10*probe))
		}
		grant(1, c.slowProbe, c.slowStream)
		if answered != c.answered {
			t.Errorf("%s: answered is %v", name, answered)
		}
	}
}
