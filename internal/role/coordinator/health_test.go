package coordinator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestLongWaitsAreReportedWithTheirCauses(t *testing.T) {
	began := time.Unix(1e9, 0)
	healths := map[*catalog.Collection]*planner.Health{
		{Name: "idle"}:    {},
		{Name: "stalled"}: {Waiting: began, Stage: "the object store", Err: errors.New("access denied")},
		{Name: "lagging"}: {Lagging: []planner.Laggard{{Node: "query-1", Since: began, Err: errors.New("no space left")}}},
	}
	if problems := healthProblems(healths, began.Add(time.Second)); len(problems) > 0 {
		t.Errorf("ordinary waits are reported: %v", problems)
	}
	problems := healthProblems(healths, began.Add(stallReportAfter))
	if len(problems) != 2 || !strings.HasSuffix(problems[0].Detail, "the object store: access denied") || !strings.HasSuffix(problems[1].Detail, "no space left") {
		t.Errorf("it reports %v", problems)
	}
}

// Bug 158.
func TestAnOvergrownRegionIsReportedWithItsCause(t *testing.T) {
	overgrown := []planner.OvergrownRegion{{ID: 7, Bytes: 1 << 30, Err: errors.New("access denied")}}
	problems := healthProblems(map[*catalog.Collection]*planner.Health{{Name: "c"}: {Overgrown: overgrown}}, time.Unix(1e9, 0))
	if len(problems) != 1 || problems[0].Kind != "region_overgrown" || !strings.HasSuffix(problems[0].Detail, "access denied") {
		t.Errorf("it reports %v", problems)
	}
}

func TestAFileThatStaysUndeletedIsReported(t *testing.T) {
	d := &driver{collection: &catalog.Collection{Name: "c"}}
	d.noteCollected(planner.ErrUndeleted)
	began := d.undeleted.Load().since
	d.noteCollected(errors.Join(planner.ErrOrphans, planner.ErrUndeleted))
	if problems := d.erasureProblems(began.Add(time.Second)); len(problems) > 0 {
		t.Errorf("a passing failure is reported: %v", problems)
	}
	late := began.Add(undeletedGrace + time.Nanosecond)
	if problems := d.erasureProblems(late); len(problems) != 1 || problems[0].Kind != "erasure_stuck" {
		t.Errorf("it reports %v", problems)
	}
	d.noteCollected(nil)
	if problems := d.erasureProblems(late); len(problems) > 0 {
		t.Errorf("the report outlasts the file: %v", problems)
	}
}
