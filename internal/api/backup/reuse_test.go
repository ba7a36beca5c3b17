package backup

import (
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// createdAt describes collection 1. After a rollback of the store, several may have had its ID and name.
func createdAt(at hlc.Timestamp) admin.Relative {
	return admin.Relative{Cluster: "x", ID: 1, Name: "c", Root: "x/1", Created: at}
}

func TestANewCollectionWithALostOnesIDAndNameLeavesAGap(t *testing.T) {
	for name, c := range map[string]struct {
		current hlc.Timestamp
		gaps    int
	}{"the same collection": {5, 0}, "another": {6, 1}, "one whose time is unknown": {0, 0}} {
		m := manifestAt(1, "x", 1, 1)
		// The manifest is as older programs wrote it, with the time only in the definition.
		m.Collection.Notes = map[string]string{catalog.NoteCreated: fmt.Sprint(5)}
		p := planOf(m, "c", createdAt(c.current))
		if err := m.commit(t.Context(), p.store); err != nil {
			t.Fatal(err)
		}
		if err := p.replayBackups(t.Context()); err != nil {
			t.Fatal(err)
		}
		gaps := p.gapsElsewhere()
		if len(gaps) != c.gaps || len(gaps) > 0 && gaps[0].Interval != (takedown.Interval{After: m.Time, Through: hlc.Max}) {
			t.Errorf("the cluster has %s, and the gaps are %v", name, gaps)
		}
	}
}

func TestNotesOfADroppedOriginalAreNotAppliedToANewCollectionWithItsIDAndName(t *testing.T) {
	m := manifestAt(2, "x", 12, 1)
	m.Collection.Origin = &catalog.Origin{Root: "x/1", Opened: m.Time - 100, Replayed: map[catalog.GlobalID]hlc.Timestamp{"x/1": hlc.Max}}
	m.Related = append(m.Related, Related{Relative: createdAt(5), Position: hlc.Max})
	current := createdAt(6)
	p := planOf(m, "c", current)
	p.replay(p.source(current), []takedown.Entry{{Key: listing, Time: m.Time + 200}})
	if p.Kept() != 0 {
		t.Error("a takedown was undone")
	}
}

// After a rollback of the store, such a collection may have had the name before the backed-up one, or after it, or both.
func TestOnlyTheLaterDeletesOfANamesakeWithALowerIDAreReplayed(t *testing.T) {
	for _, later := range []bool{false, true} {
		m := manifestAt(1, "x", 5, 1)
		namesake, at := createdAt(6), m.Time-200
		if later {
			at = m.Time + 200
		}
		p := planOf(m, "c", namesake)
		p.replay(p.source(namesake), []takedown.Entry{{Key: listing, Time: at}})
		if replayed := p.Kept() == 0; replayed != later {
			t.Errorf("the delete is later than the backup: %t, and it is replayed: %t", later, replayed)
		}
	}
}
