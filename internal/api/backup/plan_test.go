package backup

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

var listing = takedown.DigestOf(schema.Key{Int: 7})

// planOf begins a restore of a backup that has one row, in a cluster that has the given relatives.
func planOf(m *Manifest, target string, relatives ...admin.Relative) *Plan {
	p := &Plan{
		Manifest: m, Options: Options{Until: hlc.Max}, TakenDown: map[string]int64{}, store: blob.NewMemory(), target: target, cluster: m.Cluster,
		sources: map[catalog.GlobalID]*source{}, kept: map[takedown.Digest]schema.Key{listing: {Int: 7}},
	}
	for _, r := range relatives {
		p.source(r)
	}
	return p
}

// copyOpenedAt describes a copy of collection 1. All of them have the same ID, as they may after a rollback of the store.
func copyOpenedAt(since hlc.Timestamp) admin.Relative {
	return admin.Relative{Cluster: "x", ID: 9, Name: "copy", Root: "x/1", Restored: true, Since: since}
}

func TestARestoresOwnDeleteCountsWithoutTheRecordOfItsSource(t *testing.T) {
	m := manifestAt(2, "x", 1, 1)
	namesake := copyOpenedAt(m.Time - 100)
	m.Related = append(m.Related, Related{Relative: namesake, Position: hlc.Max})
	p := planOf(m, "copy", namesake)
	s := p.source(namesake)
	p.replay(s, []takedown.Entry{{Key: listing, Time: m.Time - 50, Positions: takedown.Replay()}})
	if len(s.contested[listing]) != 1 || !s.hasDeletes {
		t.Fatal("the delete was passed over")
	}
}

func TestABackupsNoteOfADroppedCopyIsNotAppliedToANewOneWithItsID(t *testing.T) {
	m := manifestAt(2, "x", 1, 1)
	old, current := copyOpenedAt(m.Time-100), copyOpenedAt(m.Time+100)
	m.Related = append(m.Related, Related{Relative: old, Position: hlc.Max})
	p := planOf(m, "c", current)
	p.replay(p.source(current), []takedown.Entry{{Key: listing, Time: m.Time + 200}})
	if p.Kept() != 0 {
		t.Fatal("a takedown was undone")
	}
}

func TestARestoresNoteOfADroppedCopyIsNotAppliedToANewOneWithItsID(t *testing.T) {
	m := manifestAt(2, "x", 12, 1)
	current := copyOpenedAt(m.Time + 100)
	m.Collection.Origin = &catalog.Origin{Root: "x/1", Opened: m.Time - 100, Replayed: map[catalog.GlobalID]hlc.Timestamp{"x/9": hlc.Max}}
	p := planOf(m, "c", current)
	p.replay(p.source(current), []takedown.Entry{{Key: listing, Time: m.Time + 200}})
	if p.Kept() != 0 {
		t.Error("a takedown was undone")
	}

	m.Related = append(m.Related, Related{Relative: current, Position: m.Time + 150})
	if planOf(m, "c", current).replayedByTarget()["x/9"] == hlc.Max {
		t.Error("the target inherits the note")
	}
}

func TestACopyThatTheClusterHasForgottenKeepsItsDeletesAndLeavesAGap(t *testing.T) {
	m, later := manifestAt(1, "x", 1, 1), manifestAt(2, "x", 1, 2)
	old := Related{Relative: copyOpenedAt(m.Time + 100), Position: later.Time}
	old.Covered = []takedown.Interval{{After: old.Since, Through: old.Position}}
	for name, relatives := range map[string][]admin.Relative{"unused": {m.subject()}, "used again": {m.subject(), copyOpenedAt(later.Time + 100)}} {
		p, noted := planOf(m, "c", relatives...), old
		deletes := takedown.Marshal([]takedown.Entry{{Key: listing, Time: m.Time + 200}})
		if err := later.put(t.Context(), p.store, &noted.Takedowns, "takedowns-%d", deletes); err != nil {
			t.Fatal(err)
		}
		later.Related = append(later.Related[:1], noted)
		if err := later.commit(t.Context(), p.store); err != nil {
			t.Fatal(err)
		}
		if err := p.replayBackups(t.Context()); err != nil || p.Kept() != 0 {
			t.Errorf("its ID is %s: a takedown was undone: %v", name, err)
		}
		if gaps := p.gapsElsewhere(); len(gaps) != 1 || gaps[0].Interval != (takedown.Interval{After: later.Time, Through: hlc.Max}) {
			t.Errorf("its ID is %s: its deletes since the last backup are unknown, but the gaps are %v", name, gaps)
		}
		if p.replayedByTarget()["x/9"] == later.Time {
			t.Errorf("its ID is %s: the target notes it under that ID", name)
		}
	}
}

func TestAWriteThatWasGivenUpOverrulesNoTakedownInALaterBackup(t *testing.T) {
	before, after := manifestAt(1, "x", 1, 1), manifestAt(3, "x", 1, 2)
	lost := takedown.Interval{After: before.Time - 100, Through: after.Time - 100}
	for restored, want := range map[*Manifest]int{before: 2, after: 1} {
		p := planOf(restored, "copy")
		p.backups, before.Writes = []*Manifest{before}, &Writes{}
		writes := takedown.Marshal([]takedown.Entry{{Time: lost.After}, {Key: listing, Time: lost.After + 1}})
		if err := before.put(t.Context(), p.store, &before.Writes.Keys, "writes-%d", writes); err != nil {
			t.Fatal(err)
		}
		got, q := 0, admin.WritesQuery{In: "x/1", Through: restored.Time}
		_, err := p.addCopiedWrites(t.Context(), copyOpenedAt(1), q, admin.WritesAnswer{Lost: []takedown.Interval{lost}}, func(writes []takedown.Entry) error {
			got += len(writes)
			return nil
		})
		if err != nil || got != want {
			t.Errorf("%d writes count for backup %d, and %d should: %v", got, restored.Sequence, want, err)
		}
	}
}

func TestACopyThatWasForgottenBeforeABackupContestsItsRowsOnlyUnderItsOwnName(t *testing.T) {
	earlier, m := manifestAt(1, "x", 1, 1), manifestAt(2, "x", 1, 2)
	for target, want := range map[string]int{"c": 0, "copy": 1} {
		p := planOf(m, target, m.subject())
		old := Related{Relative: copyOpenedAt(earlier.Time - 200), Position: hlc.Max}
		deletes := takedown.Marshal([]takedown.Entry{{Key: listing, Time: earlier.Time - 100, Positions: &takedown.Positions{Catalog: 9}}})
		if err := earlier.put(t.Context(), p.store, &old.Takedowns, "takedowns-%d", deletes); err != nil {
			t.Fatal(err)
		}
		earlier.Related = append(earlier.Related[:1], old)
		if err := earlier.commit(t.Context(), p.store); err != nil {
			t.Fatal(err)
		}
		if err := p.replayBackups(t.Context()); err != nil || p.Kept() != 1 {
			t.Errorf("restored as %s, the row is left out, whenever it was written: %v", target, err)
		}
		contested := p.notedSource(old.Relative).contested[listing]
		if len(contested) != want || want == 1 && contested[0].Positions != nil {
			t.Errorf("restored as %s, the row must be shown to follow the deletes %v", target, contested)
		}
	}
}

func TestAForgottenCopysTakedownCountsThoughTheBackupsClockWasAhead(t *testing.T) {
	m := manifestAt(5, "x", 1, 1)
	for evidence, add := range map[string]func(*Manifest){
		"the original's position": func(later *Manifest) {
			later.Related = append(later.Related, Related{Relative: m.subject(), Position: m.Time})
		},
		"the copy's origin": func(later *Manifest) { later.Collection.Origin.BackupTime = m.Time },
		"the sequence":      func(later *Manifest) { later.Collection.Name, later.Sequence = "c", 2 },
		"nothing":           func(*Manifest) {},
		"the time of a drop": func(later *Manifest) {
			later.Related = append(later.Related, Related{Relative: droppedAt(m.subject(), m.Time), Position: hlc.Max})
		},
		"a drop": func(later *Manifest) {
			later.Related = append(later.Related, Related{Relative: m.subject(), Position: hlc.Max})
		},
	} {
		p, later := planOf(m, "other", m.subject()), manifestAt(2, "x", 9, 1)
		later.Collection.Name, later.Collection.Origin = "copy", &catalog.Origin{Root: "x/1", Parent: "x/1"}
		later.Related[0].Relative = copyOpenedAt(later.Time - 200)
		add(later)
		deletes := takedown.Marshal([]takedown.Entry{{Key: listing, Time: later.Time - 100}})
		if err := later.put(t.Context(), p.store, &later.Related[0].Takedowns, "takedowns-%d", deletes); err != nil {
			t.Fatal(err)
		}
		if err := later.commit(t.Context(), p.store); err != nil {
			t.Fatal(err)
		}
		if err := p.replayBackups(t.Context()); err != nil || p.Kept() != 0 {
			t.Errorf("with %s as evidence of the order, a takedown was undone: %v", evidence, err)
		}
		if len(p.gapsElsewhere()) == 0 {
			t.Errorf("with %s as evidence of the order, there is no warning of the copy's further deletes", evidence)
		}
	}
}

// Bug 192. A rollback lost the copy. The backed-up collection was restored after that, under a name of its own.
func TestABackupThatDoesNotListARestoredCollectionPrecedesItsBackups(t *testing.T) {
	earlier, m := manifestAt(1, "x", 1, 1), manifestAt(3, "x", 12, 1)
	own := admin.Relative{Cluster: "x", ID: 12, Name: "new", Root: "x/1", Restored: true, Since: m.Time - 100}
	m.Collection.Name, m.Collection.Origin = own.Name, &catalog.Origin{Root: "x/1", Parent: "x/1", Opened: own.Since}
	m.Related[0].Relative = own
	// If the cluster has lost that collection too, it may have done so before the other backup.
	for known, relatives := range map[bool][]admin.Relative{true: {own}, false: nil} {
		p := planOf(m, "other", relatives...)
		old := Related{Relative: copyOpenedAt(earlier.Time - 200), Position: earlier.Time}
		deletes := takedown.Marshal([]takedown.Entry{{Key: listing, Time: earlier.Time - 100}})
		if err := earlier.put(t.Context(), p.store, &old.Takedowns, "takedowns-%d", deletes); err != nil {
			t.Fatal(err)
		}
		earlier.Related = append(earlier.Related[:1], old)
		if err := earlier.commit(t.Context(), p.store); err != nil {
			t.Fatal(err)
		}
		if err := p.replayBackups(t.Context()); err != nil {
			t.Fatal(err)
		}
		if gaps := p.gapsElsewhere(); (p.Kept() == 1) != known || (len(gaps) == 0) != known {
			t.Errorf("the cluster knows the collection: %t, yet %d rows are kept, and there are %d gaps", known, p.Kept(), len(gaps))
		}
	}
}
