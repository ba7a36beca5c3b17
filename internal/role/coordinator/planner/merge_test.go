package planner

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestADeltaIsRewrittenOnceMostOfItsRegionsHavePassedIt(t *testing.T) {
	p := newWorld(t, 1).planner().Planner
	large := p.sealBytes()
	deltas := []view.Delta{{File: "small", Through: 10, Bytes: 1}, {File: "old", After: 10, Through: 20, Bytes: large}, {File: "new", After: 20, Through: 30, Bytes: large}}
	number := p.view.Number
	obsolete := func(bases ...hlc.Timestamp) (files []string) {
		number++
		p.view = &view.View{Number: number, Frontier: 30, Floor: 30, Deltas: slices.Clone(deltas)}
		for _, base := range bases {
			p.view.Regions = append(p.view.Regions, view.Region{Base: base})
		}
		p.merger.deltaUse.update(p.view)
		run, _ := p.merger.mostlyObsolete()
		for _, d := range run {
			files = append(files, d.File)
		}
		return files
	}
	if got := append(obsolete(1, 1, 1, 1), obsolete(1, 1, 20, 20)...); got != nil {
		t.Errorf("%v would be rewritten while half of the regions need it", got)
	}
	if got := obsolete(1, 20, 20, 20); !slices.Equal(got, []string{"old"}) {
		t.Errorf("%v would be rewritten, want only the large delta that one region needs", got)
	}
	deltas[1].File = "rewritten"
	if got := obsolete(1, 20, 20, 20); got != nil {
		t.Errorf("%v would be rewritten again", got)
	}
}
