package growing

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// placing puts every row that has no tag in one region.
type placing struct {
	region  uint32
	lacking bool
}

func (p placing) LacksCells() bool { return p.lacking }

func (p placing) Retag(hint schema.Tag, _ []float32) schema.Tag {
	if hint.Region != 0 {
		return hint
	}
	return schema.Tag{Region: p.region}
}

func TestACellChosenFromOnlySomeCellsIsNotKeptForLaterViews(t *testing.T) {
	var memory retagged
	c := &Change{}
	c.Rows.Append(schema.Row{Vector: []float32{1}})
	for _, step := range []struct {
		tagger placing
		want   uint32
	}{{placing{2, true}, 2}, {placing{1, false}, 1}, {placing{3, false}, 1}} {
		if got := memory.tags(c, step.tagger)[0].Region; got != step.want {
			t.Errorf("%+v files the row in region %d, and not in %d", step.tagger, got, step.want)
		}
	}
}
