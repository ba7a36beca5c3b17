package shard

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

// Bug 1331.
func TestARowWhoseNameIsOnRecordIsNotAddedAgain(t *testing.T) {
	const asOf = 20
	keys := []schema.Key{{Int: 0}, {Int: 1}}
	put := func(at hlc.Timestamp, name uint64) []write {
		w := write{}
		w.Time, w.Names = at, schema.PackRowNames([]uint64{name})
		w.Rows.Append(schema.Row{Key: schema.Key{Int: 9}, Vector: []float32{1}})
		return []write{w}
	}
	recorded := func(lost hlc.Timestamp, named ...bool) *lastwrite.Answer {
		return &lastwrite.Answer{Named: named, OfDeletesAndCalls: lastwrite.Coverage{Read: true, Lost: lost, Through: 50}}
	}
	for name, c := range map[string]struct {
		committed, pending []write
		past               *lastwrite.Answer
		verdict            protocol.Verdict // of a dry run
		found              []schema.Key
	}{
		"new rows":             {committed: put(55, 99), past: recorded(0, false, false)},
		"a recorded row":       {past: recorded(0, false, true), found: keys[1:]},
		"one since the lookup": {committed: put(55, 7), past: recorded(0, false, false), found: keys[:1]},
		"an uncommitted row":   {pending: put(70, 8), past: recorded(0, false, false), found: keys[1:]},
		"an unread record":     {verdict: protocol.Busy},
		"an earlier gap":       {past: recorded(asOf, false, false)},
		"a later gap":          {past: recorded(asOf+1, false, false), verdict: protocol.Superseded},
	} {
		l := &leader{Replica: &Replica{state: *replay(t, nil, []entry{{time: 60, writes: c.committed}})}}
		check := lateCheck{leader: l, entry: &entry{time: 80, writes: c.pending}, past: c.past}
		ask := &protocol.Attempt{Write: schema.Write{Deletes: keys}}
		ask.Guard.GuardFlags = protocol.NamedRows([]uint64{7, 8}, asOf)
		insert := protocol.Attempt{Write: schema.Write{Rows: schema.Rows{Keys: keys}}, Guard: ask.Guard}
		ask.Guard.DryRun = true
		if verdict := check.judgeImport(ask); verdict != c.verdict || !slices.Equal(check.leftOut, c.found) {
			t.Errorf("%s: a dry run's verdict is %v, and it finds %v", name, verdict, check.leftOut)
		}
		want := c.verdict
		if len(c.found) > 0 {
			want = protocol.Superseded
		}
		if verdict := check.judgeImport(&insert); verdict != want {
			t.Errorf("%s: the write's verdict is %v, and not %v", name, verdict, want)
		}
	}
}
