package coordinator

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestASealJobNamesAViewThatItsWorkerHasAndTheStoreKeeps(t *testing.T) {
	var bases sealBases
	now, v := time.Unix(1e9, 0), &view.View{}
	for _, step := range []struct {
		after        time.Duration
		newest, want view.Number
		regions      int
	}{
		{0, 5, 0, fewRegions + 1},
		{time.Second, 6, 5, fewRegions + 1},
		{viewSpreadsIn - 1, 6, 5, fewRegions + 1},
		{1, 6, 6, fewRegions + 1},
		{time.Hour, 7, 6, fewRegions + 1},
		{time.Second, 8, 0, fewRegions},
	} {
		now = now.Add(step.after)
		if v.Number != step.newest {
			v = &view.View{Number: step.newest, Regions: make([]view.Region, step.regions)}
		}
		bases.note(now, v)
		if got := bases.choose(now).Number; got != step.want {
			t.Errorf("%+v: it names view %d", step, got)
		}
	}
}
