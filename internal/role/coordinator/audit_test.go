package coordinator

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestNothingIsCalledErasedWhileAnOldJobKeepsReplacedFiles(t *testing.T) {
	var progress erasureProgress
	for _, step := range []struct {
		kept view.View
		idle bool
		want hlc.Timestamp
	}{
		{view.View{Number: 10, Cutoff: 3, Floor: 100}, false, 0},
		{view.View{Number: 20, Cutoff: 3, Floor: 200}, false, 0},
		{view.View{Number: 30, Cutoff: 28, Floor: 300}, false, 100}, // The job has ended, and others are always running.
		{view.View{Number: 40, Cutoff: 38, Floor: 400}, false, 300},
		{view.View{Number: 50, Cutoff: 50, Floor: 500}, false, 500},
		{view.View{Number: 60, Cutoff: 58, Floor: 600}, true, 600},
	} {
		if got := progress.collected(&step.kept, step.idle); got != step.want {
			t.Errorf("view %d: erased through %d, want %d", step.kept.Number, got, step.want)
		}
	}
}
