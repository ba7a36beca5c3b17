package shard

import (
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestAConditionSeesEveryLaterWrite(t *testing.T) {
	s := &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Attrs: []schema.Field{{Name: "state", Type: schema.String}}}
	parse := func(source string) *filter.Expr {
		e, err := filter.Parse(source, s, nil)
		if err != nil {
			t.Fatal(err)
		}
		return e
	}
	put := func(at hlc.Timestamp, key int64, state string) write {
		w := write{Change: growing.Change{Time: at}}
		attrs := schema.AppendAttrs(nil, []schema.Value{{Type: schema.String, Bytes: []byte(state)}})
		w.Rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: []float32{1}, Attrs: attrs})
		return w
	}
	// Key 1 is unchanged since 20. The rest change in an applied entry, a proposed one or the one being built.
	l := &leader{Replica: &Replica{state: *replay(t, nil, []entry{
		{time: 20, writes: []write{put(20, 1, "draft")}},
		{time: 30, writes: []write{put(28, 2, "live"), put(29, 3, "live"), put(30, 6, "draft"+strings.Repeat("x", 60_000))}},
	})}}
	l.segment.Trim(10)
	l.proposals = []proposal{{writes: []write{put(39, 3, "draft"), put(40, 4, "draft"), put(41, 5, "draft")}}}
	building := &entry{time: 51, writes: []write{put(50, 4, "live"), {Change: growing.Change{Time: 51, Write: schema.Write{Deletes: []schema.Key{{Int: 5}}}}}}}

	drafts := `state like "draft%"`
	for name, c := range map[string]struct {
		since   hlc.Timestamp
		filter  *filter.Expr
		skipped []int64
	}{
		"unchanged only":           {20, nil, []int64{2, 3, 4, 5, 6}},
		"a later snapshot":         {30, nil, []int64{3, 4, 5}},
		"or still matching":        {20, parse(drafts), []int64{2, 4, 5}},
		"too expensive on one row": {20, parse(drafts + strings.Repeat(" or "+drafts, 100)), []int64{2, 4, 5, 6}},
		"slow arithmetic":          {20, parse(strings.Repeat("id * 1e300 / 7 / 7 > 0 and ", 2000) + drafts), []int64{2, 3, 4, 5, 6}},
		"below the trim point":     {9, parse(drafts), []int64{1, 2, 3, 4, 5, 6}},
	} {
		w := write{}
		for key := range int64(6) {
			w.Deletes = append(w.Deletes, schema.Key{Int: key + 1})
		}
		(&lateCheck{leader: l, entry: building}).applyCondition(&w, &protocol.Condition{UnchangedSince: c.since, OrMatches: c.filter})
		same := func(key schema.Key, n int64) bool { return key.Int == n }
		if !slices.EqualFunc(w.skipped, c.skipped, same) || len(w.Deletes)+len(w.skipped) != 6 {
			t.Errorf("%s: deleted %v and skipped %v, want %v skipped", name, w.Deletes, w.skipped, c.skipped)
		}
	}
}

func TestAnInsertWithAutoIDsIsCheckedOnlyAgainstUpserts(t *testing.T) {
	l := &leader{Replica: &Replica{state: *replay(t, nil, []entry{{time: 100}})}}
	l.segment.Trim(100) // Seals have overtaken every insert.
	rows := func(at hlc.Timestamp, first, n int64) *write {
		w := &write{Change: growing.Change{Time: at}}
		for key := range n {
			w.Rows.Append(schema.Row{Key: schema.Key{Int: first + key}, Vector: []float32{1}})
		}
		return w
	}
	expectSkipped := func(since hlc.Timestamp, want ...int64) {
		t.Helper()
		w := rows(101, 1, 3)
		(&lateCheck{leader: l, entry: &entry{}}).applyCondition(w, &protocol.Condition{UnchangedSince: since, AutoIDs: true})
		if !slices.EqualFunc(w.skipped, want, func(key schema.Key, n int64) bool { return key.Int == n }) || w.Rows.Len()+len(want) != 3 {
			t.Errorf("since %d, it skipped %v and kept %v; want %v skipped", since, w.skipped, w.Rows.Keys, want)
		}
	}
	expectSkipped(10, 1, 2, 3)
	l.upserts.note(&rows(10, 100, 1).Change, true)
	l.upserts.note(&rows(20, 1000, maxCheckedKeys+1).Change, true)
	expectSkipped(10)
	expectSkipped(9, 1, 2, 3)
	l.upserts.note(&rows(30, 2, 1).Change, false)
	expectSkipped(29, 2)
	expectSkipped(30)
	l.upserts.note(&rows(40, 1<<30, maxCheckedKeys).Change, false)
	expectSkipped(29, 1, 2, 3)
	expectSkipped(30)
}
