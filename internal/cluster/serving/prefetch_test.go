package serving

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestSteadyChurnIsNoBulkDelete(t *testing.T) {
	const dim = 128
	for _, c := range []struct {
		rows, deletes int // in thousands
		want          bool
	}{{0, 60, false}, {0, 70, true}, {300, 300, false}, {300, 400, true}, {1100, 1100, true}} {
		mirror, keys, vectors := growing.New(0), make([]schema.Key, 1000), make([]float32, 1000*dim)
		for i := range c.deletes {
			change := &growing.Change{Time: hlc.Timestamp(1 + i), Write: schema.Write{Deletes: keys}}
			if i < c.rows {
				change.Rows = schema.Rows{Keys: keys, Vectors: vectors, Attrs: make([][]byte, len(keys))}
			}
			mirror.Append(change)
		}
		if got := inBulkDelete([]*growing.Segment{mirror}, dim); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
