package milvus

import (
	"encoding/hex"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"
)

// Logs and the record of last writes hold what is made from these hashes, so a release that changed
// one would not recognise a retry across an upgrade (bug 210). The IDs here were printed by aa893e9.
func TestACallHasTheSameIDInEveryRelease(t *testing.T) {
	node := metadata.Pairs("user-agent", "grpc-node-js/1.7.3", "identifier", "7", "client-request-unixmsec", "5")
	own := metadata.Pairs("tidewater-retry-id", "ff000000000000000000000000000001", "tidewater-retry-expiry", "6")
	for name, c := range map[string]struct {
		metadata metadata.MD
		remove   bool
		want     string
	}{
		"Node's insert":        {node, false, "813323bf9b965373e46ac458505f6380"},
		"Node's delete":        {node, true, "813323bf9b965373a340478e210f1e96"},
		"an insert with an ID": {own, false, "ff00000000000000e46ac458505f6381"},
		"a delete with an ID":  {own, true, "ff00000000000000a340478e210f1e97"},
	} {
		g, s := newStub(t)
		g.catalog.HorizonSetting = 200 * 365 * day // The times here are in 1970.
		ctx := metadata.NewIncomingContext(t.Context(), c.metadata)
		var err error
		if c.remove {
			_, err = s.delete(ctx, &milvuspb.DeleteRequest{CollectionName: "items", Expr: "id in [2, 1]"})
		} else {
			_, err = s.insert(ctx, validInsert(nil))
		}
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if id := hex.EncodeToString(g.mutation.Retry.ID[:]); id != c.want {
			t.Errorf("%s has the ID %s, want %s", name, id, c.want)
		}
	}
}
