package reader

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestAScanOfManyNodesChoosesItsKeysBeforeItReadsVectors(t *testing.T) {
	const limit, replaced = 500, 4
	store := blob.NewMemory()
	v := writeShop(t, store)
	var nodes []*transport.Network
	for range manyOwners {
		nodes = append(nodes, listen(t))
	}
	serveShopOn(t, nodes, sealed.NewHost(store, t.TempDir()), v, vector.L2)
	s := newGatewayFor(t, store, v, vector.L2)
	mirror, change := growing.New(v.Frontier), &growing.Change{Time: v.Frontier + 1}
	change.Rows.Append(schema.Row{Key: schema.Key{Int: replaced}, Vector: shopData.Row(0), Attrs: []byte{1}})
	mirror.Append(change)
	request := read.Scan(nil, limit)
	request.WantAttrs, request.WantVector = true, true
	scan := search{Reader: s.Reader, view: s.view.Detach(), patience: fanout.Scan.Timeout, request: request, snapshot: SnapshotAt(change.Time, mirror)}
	result, err := scan.answer(t.Context(), recall.Default)
	must(t, err)
	if len(result.Hits) != limit || !scan.keysOnly {
		t.Fatalf("%d rows; asked for keys alone: %v", len(result.Hits), scan.keysOnly)
	}
	for key, hit := range result.Hits {
		want := shopData.Row(uint64(key))
		if key == replaced {
			want = shopData.Row(0)
		}
		if hit.Key.Int != int64(key) || !slices.Equal(hit.Vector, want) || len(hit.Attrs) == 0 {
			t.Fatalf("row %d is %v", key, hit.Row)
		}
	}

	// Bug 357. A mirror that is trimmed between the two rounds no longer shows which rows were growing.
	mirror.Trim(change.Time)
	if err := scan.fillRows(t.Context(), result.Hits); !fanout.Retryable(err) {
		t.Errorf("after a trim, reading the rows ended with %v, and gave the sealed version of a replaced row", err)
	}
}
