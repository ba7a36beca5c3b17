package reader

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Bug 357. A mirror that is trimmed between the two rounds no longer shows which rows were growing.
func TestAScanThatChoseItsKeysStartsAgainAfterATrim(t *testing.T) {
	store := blob.NewMemory()
	v := writeShop(t, store)
	s := newShopper(t, store, v, vector.L2, vector.L2)
	mirror, change := growing.New(v.Frontier), &growing.Change{Time: v.Frontier + 1}
	change.Rows.Append(schema.Row{Key: schema.Key{Int: 4}, Vector: shopData.Row(0), Attrs: []byte{1}})
	mirror.Append(change)
	request := read.Scan(nil, 10)
	request.WantAttrs, request.WantVector = true, true
	scan := search{Reader: s.Reader, view: s.view.Detach(), patience: fanout.Scan.Timeout, request: request, snapshot: SnapshotAt(change.Time, mirror)}
	result, err := scan.answer(t.Context(), recall.Default)
	must(t, err)
	must(t, scan.fillRows(t.Context(), result.Hits))

	mirror.Trim(change.Time)
	if err := scan.fillRows(t.Context(), result.Hits); !fanout.Retryable(err) {
		t.Errorf("after a trim, reading the rows ended with %v, and gave the sealed version of a replaced row", err)
	}
}
