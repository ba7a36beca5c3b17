package backup

import (
	"encoding/json"
	"testing"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// droppedAt describes r after a drop. A time of 0 means that an older program made it.
func droppedAt(r admin.Relative, at hlc.Timestamp) admin.Relative {
	r.Dropped, r.DroppedAt = true, at
	return r
}

func TestANoteOfADropHoldsOnlyWhileThatDropDoes(t *testing.T) {
	at := manifestAt(2, "x", 12, 1).Time
	live := copyOpenedAt(at - 900)
	first, second, older := droppedAt(live, at-500), droppedAt(live, at+500), droppedAt(live, 0)
	for name, c := range map[string]struct {
		noted, now admin.Relative
		want       hlc.Timestamp
	}{
		"the same drop":                    {first, first, hlc.Max},
		"live again":                       {first, live, first.DroppedAt},
		"dropped again":                    {first, second, first.DroppedAt},
		"an older program's drop":          {older, older, hlc.Max},
		"live again after such a drop":     {older, live, at},
		"dropped again after such another": {older, second, at},
	} {
		m := manifestAt(2, "x", 12, 1)
		m.Related = append(m.Related, Related{Relative: c.noted, Position: hlc.Max})
		if got := planOf(m, "other").source(c.now).start; got != c.want {
			t.Errorf("%s: by the backup's note, deletes count after %d, and should after %d", name, got, c.want)
		}
		m.Collection.Origin = &catalog.Origin{
			Root: "x/1", Opened: at,
			Replayed: map[catalog.GlobalID]hlc.Timestamp{"x/9": hlc.Max}, Drops: map[catalog.GlobalID]hlc.Timestamp{"x/9": c.noted.DroppedAt},
		}
		p := planOf(m, "copy", c.now)
		if got := p.source(c.now).start; got != c.want {
			t.Errorf("%s: by the restore's note, deletes count after %d, and should after %d", name, got, c.want)
		}
		if got := p.replayedByTarget()["x/9"]; got != c.want {
			t.Errorf("%s: the target inherits position %d, and should inherit %d", name, got, c.want)
		}
		for _, p := range []*Plan{p, planOf(m, "copy")} { // The second is in a cluster that knows nothing of the copy.
			if got := p.dropsAmong(p.replayedByTarget())["x/9"]; c.want == hlc.Max && got != c.noted.DroppedAt {
				t.Errorf("%s: the target inherits drop %d, and should inherit %d", name, got, c.noted.DroppedAt)
			}
		}
	}
}

// In another cluster, only a later backup can show that the drop was undone.
func TestAnotherClusterLearnsOfAnUndoneDropFromTheBackups(t *testing.T) {
	for _, undone := range []bool{false, true} {
		earlier, m, later := manifestAt(1, "x", 1, 1), manifestAt(2, "x", 1, 2), manifestAt(3, "x", 1, 3)
		live := copyOpenedAt(earlier.Time - 100)
		dropped := Related{Relative: droppedAt(live, m.Time-100), Position: hlc.Max}
		p := planOf(m, "c")
		p.cluster = "y"
		last := dropped
		if undone {
			last = Related{Relative: live, Position: later.Time, Covered: []takedown.Interval{{After: dropped.DroppedAt, Through: later.Time}}}
			deletes := takedown.Marshal([]takedown.Entry{{Key: listing, Time: later.Time - 100}})
			if err := later.put(t.Context(), p.store, &last.Takedowns, "takedowns-%d", deletes); err != nil {
				t.Fatal(err)
			}
		}
		dropped.Covered = []takedown.Interval{{After: earlier.Time, Through: hlc.Max}}
		for backup, noted := range map[*Manifest]Related{earlier: {Relative: live, Position: earlier.Time}, m: dropped, later: last} {
			backup.Related = append(backup.Related, noted)
			if err := backup.commit(t.Context(), p.store); err != nil {
				t.Fatal(err)
			}
		}
		if err := p.replayBackups(t.Context()); err != nil {
			t.Fatal(err)
		}
		warned := false
		for _, gap := range p.gapsElsewhere() {
			warned = warned || gap.Name == "copy" && gap.Interval == takedown.Interval{After: later.Time, Through: hlc.Max}
		}
		if (p.Kept() == 0) != undone || warned != undone {
			t.Errorf("the drop was undone: %t, yet %d rows are kept, and the copy's further deletes are warned of: %t", undone, p.Kept(), warned)
		}
	}
}

// The delete has no current position, as when the backed-up collection is stalled or lost.
func TestAWriteThatFollowedAnUndoneDropOverrulesNoLaterTakedown(t *testing.T) {
	m := manifestAt(2, "x", 12, 1)
	live := copyOpenedAt(m.Time - 900)
	dropped := droppedAt(live, m.Time-500)
	m.Related, m.Writes = append(m.Related, Related{Relative: dropped, Position: hlc.Max}), &Writes{}
	p := planOf(m, "c")
	p.backups = []*Manifest{m}
	writes := takedown.Marshal([]takedown.Entry{{Key: listing, Time: m.Time - 100, Positions: &takedown.Positions{Catalog: 12}}})
	checkpoints, _ := json.Marshal(map[catalog.ID]takedown.Checkpoints{9: {{Deletes: hlc.Max, Writes: m.Time - 200}}})
	if err := m.put(t.Context(), p.store, &m.Writes.Keys, "writes-%d", writes); err != nil {
		t.Fatal(err)
	}
	if err := m.put(t.Context(), p.store, &m.Writes.Checkpoints, "checkpoints-%d", checkpoints); err != nil {
		t.Fatal(err)
	}
	logs, written := newLogPair(live, "x/12", "x/1"), keyWrites{}
	q := admin.WritesQuery{In: "x/12", Through: m.Time, DeletedIn: 9}
	var err error
	logs.WritesAnswer, err = p.addCopiedWrites(t.Context(), live, q, admin.WritesAnswer{}, func(writes []takedown.Entry) error {
		written = logs.addWrite(written, writes[0])
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for at, want := range map[hlc.Timestamp]bool{dropped.DroppedAt - 1: true, m.Time + 100: false} {
		if got := logs.follows(written, takedown.Entry{Key: listing, Time: at, Positions: &takedown.Positions{Catalog: 9}}); got != want {
			t.Errorf("the delete came before the drop: %t, and the write is taken to follow it: %t", want, got)
		}
	}
}

func TestADeleteThatFollowedAnUndoneDropDoesNotFollowLaterWrites(t *testing.T) {
	m := manifestAt(2, "x", 1, 1)
	namesake := copyOpenedAt(m.Time - 900)
	m.Related = append(m.Related, Related{Relative: namesake, Position: m.Time})
	p := planOf(m, "copy", namesake)
	s := p.source(namesake)
	p.replay(s, []takedown.Entry{{Key: listing, Time: m.Time - 500, Positions: &takedown.Positions{Catalog: 10}}})
	logs := newLogPair(namesake, "x/1", "x/1")
	if !logs.follows(keyWrites{last: m.Time - 100, seen: m.Time - 101}, s.contested[listing][0]) {
		t.Error("a row that was written after the rollback is left out")
	}
}
