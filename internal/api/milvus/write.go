package milvus

import (
	"context"
	"slices"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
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

// put writes rows, each replacing any with its key. An upsert differs in bringing its own keys
// to a collection with auto IDs, and in leaving a row in its partition unless it names one.
func (s *server) put(ctx context.Context, r putRequest, upsert bool) (*milvuspb.MutationResult, error) {
	sent := &sentRows{
		kind: func(c *collection) sdkretry.WriteKind {
			if _, keyed, _ := c.rowsOf(ctx, r, upsert); keyed {
				return sdkretry.Keyed
			}
			return sdkretry.Unkeyed
		},
		hash: func(c *collection) (uint64, error) {
			rows, _, err := c.rowsOf(ctx, r, upsert)
			return hashRows(c, &rows), err
		},
	}
	to := writeTarget{r.GetCollectionName(), r.GetNamespace(), r.GetPartitionName(), sent}
	return s.writeTo(ctx, to, func(ctx context.Context, c *collection, call writeCall) (*milvuspb.MutationResult, error) {
		return s.unlessDelayed(ctx, c, r, func() (*milvuspb.MutationResult, error) { return s.putIn(ctx, c, call, r, upsert, sent) })
	})
}

// unlessDelayed runs an insert or an edit, unless the collection's writes are queueing. Bulk inserts are paced instead, and wait by design.
func (s *server) unlessDelayed(ctx context.Context, c *collection, r putRequest, write func() (*milvuspb.MutationResult, error)) (_ *milvuspb.MutationResult, err error) {
	if admission.IsBulk(int(r.GetNumRows())) {
		return write()
	}
	limit, _ := s.writeDelays.get(c.ID, func(catalog.ID) (*admission.DelayLimit, error) { return new(admission.DelayLimit), nil })
	entered := time.Now()
	if err := limit.Enter(ctx, admission.WriteDelay, entered); err != nil {
		return nil, err
	}
	defer func() { limit.Leave(admission.WriteDelay, entered, time.Now(), err == nil) }()
	return write()
}

// rowsOf decodes an insert or an upsert, and reports whether it brings its own keys.
func (c *collection) rowsOf(ctx context.Context, r putRequest, upsert bool) (rows schema.Rows, keyed bool, err error) {
	data, err := columnsFor(ctx, c, r.GetFieldsData())
	keyed = upsert || !c.Schema.AutoID || c.takesGivenKeys(data)
	if err == nil {
		rows, err = c.rows(ctx, data, int(r.GetNumRows()), keyed)
	}
	return rows, keyed, markUnfit(err)
}

func (s *server) putIn(ctx context.Context, c *collection, call writeCall, r putRequest, upsert bool, sent *sentRows) (*milvuspb.MutationResult, error) {
	mismatch := s.checkSchemaTime(ctx, c, &call, r)
	if err := c.reserveRows(ctx, int(r.GetNumRows())); err != nil {
		return nil, err
	}
	since, err := conditionOf(ctx)
	if err != nil {
		return nil, err
	}
	rows, keyed, err := c.rowsOf(ctx, r, upsert)
	if since != 0 && !keyed {
		return nil, invalid("an insert with auto IDs has no keys for %s to check", conditionKey)
	}
	if err == nil && !mayHaveDroppedFields(ctx, r) {
		// Rows that fit are written whatever schema they were made for. Told of a mismatch, an SDK would make a new call that hides this one's age.
		mismatch = nil
	}
	if mismatch != nil && err != nil {
		applied, stop := s.mayBeReencoded(ctx, c, &call, sent)
		if stop != nil {
			return nil, stop
		}
		if applied {
			rows, _, err = s.neutral(c).rowsOf(ctx, r, upsert)
		}
	}
	if mismatch != nil && err != nil {
		if !call.MayRestart() && call.SDK != sdkretry.Node {
			return nil, mismatch
		}
		// The client may be able to encode the rows for the new schema, and only their keys are needed to judge the call.
		i := slices.IndexFunc(r.GetFieldsData(), func(d *schemapb.FieldData) bool { return d.FieldName == c.key.Name })
		if n := int(r.GetNumRows()); i >= 0 && keyed && n > 0 && n <= maxBatch {
			rows = schema.Rows{}
			rows.Keys, err = c.keys(r.GetFieldsData()[i], n, true)
		}
		if err != nil {
			return nil, mismatch
		}
	}
	if err != nil {
		return nil, err
	}
	kind := sdkretry.Keyed
	if !keyed {
		kind = sdkretry.Unkeyed
	}
	if c.hasPredecessors() {
		ctx = s.rehashing(ctx, c, call.Age, kind, sent.hash)
	}
	hash := s.hashAsSent(ctx, c, hashRows(c, &rows), mismatch != nil, sent.hash)
	call.Identify(kind, hash)
	var free hlc.Timestamp
	if !keyed {
		free, err = gateway.ChooseKeys(ctx, s.gateway, c.Collection, rows.Keys, call.Retry)
	}
	if err != nil {
		return nil, s.explainDrop(ctx, c, err)
	}
	if mismatch != nil {
		return nil, s.askToRestart(ctx, c, &call, rows.Keys, false, mismatch)
	}
	done := s.dateRestart(c, &call, rows.Keys)
	defer func() { done(err) }()
	result := &milvuspb.MutationResult{
		Status: success, Acknowledged: true, InsertCnt: int64(rows.Len()),
		IDs: idsOf(c.key.Type, rows.Keys, itself), SuccIndex: make([]uint32, rows.Len()),
	}
	for i := range result.SuccIndex {
		result.SuccIndex[i] = uint32(i)
	}
	if since != 0 {
		if err := call.pace(ctx, c, &rows, &call.Retry); err != nil {
			return nil, err
		}
		at, err := s.writeIfUnchanged(ctx, c, &call, gateway.Mutation{Rows: rows}, upsert, hash, since)
		result.Timestamp = uint64(at)
		return result, err
	}
	if keyed {
		call.target, call.keys = c, rows.Keys
	}
	paced := false
	err = call.submit(ctx, func(retry shardclient.Retry) error {
		if !paced {
			if err := call.pace(ctx, c, &rows, &retry); err != nil {
				return err
			}
			paced = true
		}
		if !keyed {
			t, keys, err := gateway.InsertNew(ctx, s.gateway, c.Collection, rows, free, retry)
			result.Timestamp, result.IDs = uint64(t), idsOf(c.key.Type, keys, itself)
			return s.explainDrop(ctx, c, err)
		}
		t, err := s.resolved(c).Put(ctx, rows, upsert && c.target == nil, retry)
		result.Timestamp = uint64(t)
		call.askAfterBan(ctx, c, rows.Len(), retry, err)
		return s.explainDrop(ctx, c, err)
	})
	return result, err
}

// checkSchemaTime returns a schema mismatch if a call's rows were made for another schema, and guards the call accordingly.
func (s *server) checkSchemaTime(ctx context.Context, c *collection, call *writeCall, r putRequest) error {
	stated := hlc.Timestamp(r.GetSchemaTimestamp())
	if stated == c.schemaTime() || stated == 0 && !s.requireRefresh(ctx, c, call, r.GetFieldsData()) {
		return nil
	}
	call.AllowForRecreation(func(t time.Time) bool { return uint64(c.ID) >= s.gateway.FirstVersionAfter(t) })
	return unfit{coded{invalid("collection schema mismatch: %q has been altered or created anew", c.Name), schemaMismatch}}
}

func itself(key schema.Key) schema.Key { return key }

func (s *server) writable(ctx context.Context, name, namespace, partition string) (*collection, writeCall, error) {
	call, err := s.beginWrite(ctx)
	if err == nil {
		err = call.applyHorizon(s.gateway.Horizon())
	}
	if err == nil && namespace != "" {
		err = errNamespace
	}
	if err != nil {
		return nil, call, err
	}
	c, err := s.target(ctx, name, partition)
	if err == nil {
		call.watchForStall(c)
	}
	return c, call, err
}

// target returns a collection as a write sees it.
func (s *server) target(ctx context.Context, name, partition string) (*collection, error) {
	c, err := s.collection(ctx, name)
	if err == nil && partition != "" {
		c, err = s.narrow(ctx, c, func(c *collection) (*collection, error) { return c.writing(partition) })
	}
	if err != nil && failure.CodeOf(err) == failure.Internal {
		err = failure.Unavailable.Errorf("%v", err) // nothing has been sent yet
	}
	return c, err
}
