package milvus

import (
	"encoding/hex"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"
)

// The IDs here were printed by earlier builds, whose logs hold such IDs during an upgrade (bug 210).
func TestARetryBearsTheIDsOfEarlierBuilds(t *testing.T) {
	node := metadata.Pairs("user-agent", "grpc-node-js/1.7.3", "identifier", "7", "client-request-unixmsec", "5")
	own := metadata.Pairs("tidewater-retry-id", "ff000000000000000000000000000001", "tidewater-retry-expiry", "6")
	for name, c := range map[string]struct {
		metadata             metadata.MD
		remove               bool
		of624ed7e, ofaa893e9 string
	}{
		"Node's insert":        {node, false, "813323bf9b9653736f9409485b7913e8", "813323bf9b965373e46ac458505f6380"},
		"Node's delete":        {node, true, "813323bf9b965373c21d94ffa10e7e61", "813323bf9b965373a340478e210f1e96"},
		"an insert with an ID": {own, false, "ff000000000000000000000000000001", "ff00000000000000e46ac458505f6381"},
		"a delete with an ID":  {own, true, "ff000000000000000000000000000001", "ff00000000000000a340478e210f1e97"},
	} {
		g, s := newStub(t)
		g.catalog.HorizonSetting = 200 * 365 * day // Node's IDs are of a call sent in 1970.
		ctx := metadata.NewIncomingContext(t.Context(), c.metadata)
		var err error
		if c.remove {
			_, err = s.delete(ctx, &milvuspb.DeleteRequest{CollectionName: "items", Expr: "id in [2, 1]"})
		} else {
			_, err = s.insert(ctx, validInsert(nil))
		}
		former, id := hex.EncodeToString(g.mutation.Retry.FormerID[:]), hex.EncodeToString(g.mutation.Retry.ID[:])
		if err != nil || former != c.of624ed7e || id != c.ofaa893e9 {
			t.Errorf("%s has the IDs %s and %s (%v), want %s and %s", name, former, id, err, c.of624ed7e, c.ofaa893e9)
		}
	}
}
