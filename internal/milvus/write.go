package milvus

import (
	"context"
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/gateway"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
)

// putRequest is what an insert and an upsert have in common.
type putRequest interface {
	GetCollectionName() string
	GetPartitionName() string
	GetNamespace() string
	GetFieldsData() []*schemapb.FieldData
	GetNumRows() uint32
	GetSchemaTimestamp() uint64
}

func (s *server) insert(ctx context.Context, r *milvuspb.InsertRequest) (*milvuspb.MutationResult, error) {
	return s.put(ctx, r, false)
}

func (s *server) upsert(ctx context.Context, r *milvuspb.UpsertRequest) (*milvuspb.MutationResult, error) {
	if r.PartialUpdate || len(r.FieldOps) > 0 {
		return nil, unsupported("a partial update")
	}
	result, err := s.put(ctx, r, true)
	if err == nil {
		result.UpsertCnt = result.InsertCnt
	}
	return result, err
}

// put writes rows, each replacing any with its key. An upsert differs only in
// bringing its own keys to a collection with auto IDs.
func (s *server) put(ctx context.Context, r putRequest, upsert bool) (*milvuspb.MutationResult, error) {
	c, retry, err := s.writable(ctx, r.GetCollectionName(), r.GetNamespace(), r.GetPartitionName())
	if err != nil {
		return nil, err
	}
	if t := r.GetSchemaTimestamp(); t != 0 && hlc.Timestamp(t) != c.created {
		return nil, coded{invalid("collection schema mismatch: %q has been created anew", c.Name), schemaMismatch}
	}
	if err := c.reserveRows(ctx, int(r.GetNumRows())); err != nil {
		return nil, err
	}
	keyed := upsert || !c.Schema.AutoID
	rows, err := c.rows(r.GetFieldsData(), int(r.GetNumRows()), keyed)
	if err == nil && !keyed {
		err = s.chooseKeys(ctx, c, rows.Keys, retry)
	}
	if err != nil {
		return nil, err
	}
	s.valve.charge(rows.Len(), time.Now())
	result := &milvuspb.MutationResult{
		Status: success, Acknowledged: true, InsertCnt: int64(rows.Len()),
		IDs: idsOf(c.key.Type, rows.Keys, itself), SuccIndex: make([]uint32, rows.Len()),
	}
	for i := range result.SuccIndex {
		result.SuccIndex[i] = uint32(i)
	}
	t, err := s.gateway.Write(ctx, c.ID, gateway.Mutation{Rows: rows, Retry: retry})
	result.Timestamp = uint64(t)
	return result, err
}

func itself(key schema.Key) schema.Key { return key }

func (s *server) writable(ctx context.Context, name, namespace, partition string) (*collection, snapshot.Retry, error) {
	retry, err := retryOf(ctx)
	if err == nil {
		err = checkScope(namespace, partition)
	}
	if err != nil {
		return nil, retry, err
	}
	c, err := s.collection(ctx, name)
	if err != nil && failure.CodeOf(err) == failure.Internal {
		err = failure.Unavailable.Errorf("%v", err) // nothing has been sent yet
	}
	return c, retry, err
}

// retryOf reads what a client says about a write that it may have sent before.
func retryOf(ctx context.Context) (retry snapshot.Retry, err error) {
	id, expiry := header(ctx, "tidewater-retry-id"), header(ctx, "tidewater-retry-expiry")
	// This is the only metadata that pymilvus lets a call set.
	if both, ok := strings.CutPrefix(header(ctx, "client-request-id"), "tidewater-retry:"); ok {
		id, expiry, _ = strings.Cut(both, ":")
	} else if id == "" {
		retry.Sent = millis(header(ctx, "client-request-unixmsec"))
		return retry, nil
	}
	retry.Expiry = millis(expiry)
	if len(id) == hex.EncodedLen(len(retry.ID)) && retry.Expiry != 0 {
		if _, err := hex.Decode(retry.ID[:], []byte(id)); err == nil {
			return retry, nil
		}
	}
	return retry, invalid("a retry ID must be 32 hex digits, and have an expiry in Unix milliseconds")
}

// millis reads a time in Unix milliseconds, or returns 0.
func millis(text string) hlc.Timestamp {
	if text == "" {
		return 0
	}
	ms, err := strconv.ParseUint(text, 10, 45) // what a timestamp holds
	if err != nil {
		return 0
	}
	return hlc.At(time.UnixMilli(int64(ms)))
}

func (s *server) delete(ctx context.Context, r *milvuspb.DeleteRequest) (*milvuspb.MutationResult, error) {
	c, retry, err := s.writable(ctx, r.CollectionName, "", r.PartitionName)
	if err != nil {
		return nil, err
	}
	which, err := c.filter(ctx, r.Expr, r.ExprTemplateValues)
	if err != nil {
		return nil, err
	}
	if which == nil {
		return nil, invalid("a delete needs a filter expression, and this one is empty")
	}
	keys, _, sufficient := which.Keys()
	if !sufficient {
		if retry.Expiry != 0 {
			return nil, unsupported("a retry ID on a delete that does not simply list its keys")
		}
		return s.deleteMatching(ctx, c, which, retry)
	}
	t, err := s.gateway.Write(ctx, c.ID, gateway.Mutation{Deletes: keys, Confirm: len(keys) == 0, Retry: retry})
	return &milvuspb.MutationResult{Status: success, Acknowledged: true, DeleteCnt: int64(len(keys)), Timestamp: uint64(t)}, err
}
