package serving

import (
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

type logsAtEpoch struct {
	Logs
	epoch catalog.Epoch
}

func (l logsAtEpoch) Epoch() catalog.Epoch { return l.epoch }

func TestNoReadUsesAViewFromBeforeAnImport(t *testing.T) {
	for name, c := range map[string]struct {
		imports []catalog.Import
		epoch   catalog.Epoch
		want    error
	}{
		"no import":                      {nil, 1, nil},
		"a failed import":                {[]catalog.Import{{State: catalog.ImportFailed}}, 0, nil},
		"an import in this view":         {[]catalog.Import{{State: catalog.ImportCompleted, View: 3}}, 0, nil},
		"an import in a later view":      {[]catalog.Import{{State: catalog.ImportCompleted, View: 4}}, 0, errViewPredatesImport},
		"a running import":               {[]catalog.Import{{State: catalog.ImportRunning}}, 0, errViewPredatesImport},
		"one that only the logs tell of": {nil, new(catalog.Collection).NextRoutingEpoch(), errViewPredatesImport},
	} {
		t.Run(name, func(t *testing.T) {
			coll, def := newCollection(t), &catalog.Collection{Schema: schema.Schema{Dim: 4}, Imports: c.imports}
			coll.def.Store(def)
			coll.Logs = logsAtEpoch{epoch: c.epoch}
			cells, err := cellmap.NewCache(blob.NewMemory()).Open(t.Context(), nil, 4, vector.L2)
			must(t, err)
			v := coll.hold(&view.View{Number: 3}, def, cells)
			_, err = coll.answerFrom(t.Context(), v, reader.SnapshotAt(0, growing.New(0)), Query{Requests: []read.Request{read.Count(nil)}})
			if !errors.Is(err, c.want) {
				t.Errorf("the read gave %v, want %v", err, c.want)
			}
		})
	}
}
