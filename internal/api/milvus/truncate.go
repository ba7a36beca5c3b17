package milvus

import (
	"context"
	"fmt"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/audit"
)

// truncateCollection is a delete by filter of every row. Each key is therefore on record as
// taken down, for restores and retries. Like a drop, it bans nothing.
func (s *server) truncateCollection(ctx context.Context, r *milvuspb.TruncateCollectionRequest) (*milvuspb.TruncateCollectionResponse, error) {
	if _, err := s.described(ctx, r.CollectionName); err != nil && !dependsOnDefinition(err) { // writeTo judges those.
		return nil, err
	}
	ctx = audit.WithAction(ctx, audit.Truncate)
	to := writeTarget{name: r.CollectionName, rows: s.sentDelete(ctx, deleteOptions{}, deleteOfEveryRow)}
	_, err := s.writeTo(ctx, to, func(ctx context.Context, c *collection, call writeCall) (*milvuspb.MutationResult, error) {
		if s.gateway.Catalog(ctx).Get(c.Naming.Successor) != nil {
			successor := "another collection"
			if name, visible := propertyIn(s.describedProperties(ctx, c), successorProperty); visible {
				successor = strconv.Quote(name)
			}
			return nil, markUnfit(invalid("truncating %q would empty %s too; first drop the property %s", c.Name, successor, successorProperty))
		}
		return s.deleteRows(gateway.WithCause(ctx, schema.Truncate), c, call, deleteOfEveryRow(c), deleteOptions{})
	})
	return &milvuspb.TruncateCollectionResponse{Status: success}, err
}

func deleteOfEveryRow(c *collection) *milvuspb.DeleteRequest {
	some := "0"
	if c.key.Type == schema.String {
		some = `""`
	}
	return &milvuspb.DeleteRequest{Expr: fmt.Sprintf("%s < %s or %[1]s >= %[2]s", c.key.Name, some)}
}
