package coordinator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/planner"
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
