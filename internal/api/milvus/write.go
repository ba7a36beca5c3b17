package milvus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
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
		return s.putIn(ctx, c, call, r, upsert, sent)
	})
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
		return nil, err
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
		if err := call.pace(ctx, &rows, &call.Retry); err != nil {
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
			if err := call.pace(ctx, &rows, &retry); err != nil {
				return err
			}
			paced = true
		}
		if !keyed {
			t, keys, err := gateway.InsertNew(ctx, s.gateway, c.Collection, rows, free, retry)
			result.Timestamp, result.IDs = uint64(t), idsOf(c.key.Type, keys, itself)
			return s.explainDrop(ctx, c, err)
		}
		t, _, err := s.writeRows(ctx, c, gateway.Mutation{Rows: rows, Retry: retry}, upsert, protocol.Condition{})
		result.Timestamp = uint64(t)
		return s.explainDrop(ctx, c, s.explainBanned(ctx, c, rows.Len(), retry, err))
	})
	return result, err
}

// writeRows is WriteIf for the mutation of a call that may be an upsert.
func (s *server) writeRows(ctx context.Context, c *collection, m gateway.Mutation, upsert bool, condition protocol.Condition) (hlc.Timestamp, []schema.Key, error) {
	if upsert && c.target == nil {
		return s.gateway.Upsert(ctx, c.ID, m, condition, callOf(ctx).reserveScratch)
	}
	return s.gateway.WriteIf(ctx, c.ID, m, condition)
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

func (s *server) deleteRows(ctx context.Context, c *collection, call writeCall, r *milvuspb.DeleteRequest, options deleteOptions) (*milvuspb.MutationResult, error) {
	which, err := s.filter(ctx, c, r.Expr, r.ExprTemplateValues)
	if err != nil {
		return nil, markUnfit(err)
	}
	if which == nil {
		return nil, invalid("a delete needs a filter expression, and this one is empty")
	}
	if which.AlwaysTrue() {
		return nil, invalid("this delete's filter is always true; to delete every row, truncate the collection or use the filter %s", deleteOfEveryRow(c).Expr)
	}
	if err := s.checkIDs(ctx, c, r.Expr, which, shardclient.Freshness{Level: shardclient.Strong}); err != nil {
		return nil, s.explainDrop(ctx, c, err)
	}
	anywhere := which
	which = c.inTarget(which)
	call.Takedown, call.Stated = true, call.SendTime
	defer call.noteOwnDelete()
	defer s.outwaitStalls(ctx)
	keys, _, sufficient := which.Keys()
	// The keys are not sufficient if the call names a partition.
	pastedByJava := call.SDK == sdkretry.Java && strings.HasPrefix(r.Expr, c.key.Name+" in [") && (sufficient || javaIDs.MatchString(r.Expr))
	if sufficient && options.unchangedSince != 0 && s.stickyIDs.Spent(&call.Age, keys) {
		options.unchangedSince = 0
	}
	// Java's delete by ids cannot answer a challenge, so a guard would refuse an ordinary takedown.
	if sufficient && options.banImplied && options.unchangedSince == 0 && (!pastedByJava || !javaIDs.MatchString(r.Expr)) {
		at, err := s.banGuarded(ctx, c, &call, which, options.ban)
		return &milvuspb.MutationResult{Status: success, Acknowledged: true, Timestamp: uint64(at), DeleteCnt: int64(len(keys))}, err
	}
	if sufficient && options != (deleteOptions{}) {
		at, err := s.deleteUnguarded(ctx, c, &call, possibleKeys(keys), options)
		return &milvuspb.MutationResult{Status: success, Acknowledged: true, Timestamp: uint64(at), DeleteCnt: int64(len(keys))}, err
	}
	if sufficient {
		call.Identify(sdkretry.Keyed, hashKeys(c, keys))
	} else {
		hash, err := s.hashFilterDelete(ctx, c, r, anywhere, options)
		if err != nil {
			return nil, err
		}
		call.Identify(sdkretry.Unkeyed, hash)
	}
	// The SDK edits a request that has ids as it sends it, and then rejects that request instead of resending it.
	// A repeat in a partition is still challenged rather than refused, since a filter that was written by hand can pass.
	if pastedByJava && (sufficient || !s.repeatsOverLiveRows(ctx, c, &call, which)) {
		call.CannotAnswer()
	}
	var start *filterAttempt
	if !sufficient && (call.SDK != sdkretry.None || !call.ResentSince.IsZero()) {
		start = s.beginFilterAttempt(ctx, c, &call.Age, options)
		defer start.stop()
	}
	if !sufficient && c.Origin != nil {
		s.gateway.NoteDeleteByFilter(ctx, c.Collection, which)
	}
	if !sufficient && c.Naming.Successor != 0 {
		s.gateway.NoteForwardedFilter(ctx, c.Collection, func(next *catalog.Collection) *filter.Expr { return s.filterIn(ctx, next, r) })
	}
	var result *milvuspb.MutationResult
	possible := possibleKeys(keys)
	write := func(m gateway.Mutation) error {
		t, err := s.gateway.Write(ctx, c.ID, m)
		result = &milvuspb.MutationResult{Status: success, Acknowledged: true, Timestamp: uint64(t)}
		if sufficient {
			result.DeleteCnt = int64(len(keys))
		}
		return err
	}
	err = call.submit(ctx, func(retry shardclient.Retry) (err error) {
		if sufficient {
			err = write(gateway.Mutation{Deletes: possible, Confirm: len(possible) == 0, Retry: retry})
		} else {
			result, err = s.deleteMatching(ctx, c, which, options, retry, start)
			if result != nil {
				result.DeleteCnt = call.countDeleted(c.Collection, result.DeleteCnt)
			}
		}
		return s.explainDrop(ctx, c, err)
	})
	if sufficient && err == nil {
		call.target, call.keys = c, keys
	}
	// A delete by filter records that it has ended. One by keys must not, since its record
	// would say that they were absent at a time after the read. Only the audit log gets its keys.
	confirm := gateway.Mutation{Confirm: true}
	if sufficient {
		confirm.AuditOnly = possible
	} else {
		confirm.Retry.Fingerprint = call.Fingerprint
	}
	if call.stopped && start != nil {
		confirm.Retry.Began = start.snapshot()
	}
	if call.stopped && s.noneMatch(ctx, c, which) && confirmInBatches(confirm, write) == nil {
		// Its rows are gone, so there is nothing to repeat. Deleting the keys again would erase any row inserted since the read.
		err = nil
	}
	if err == nil && !sufficient {
		err = s.forwardAgain(ctx, c, r)
	}
	if err == nil && !sufficient {
		err = s.checkMovedKeys(ctx, c, anywhere)
	}
	if err == nil && start != nil {
		err = s.outlastEarlierAttempts(ctx, c, start)
	}
	if err != nil && call.stopped && pastedByJava {
		err = fmt.Errorf("%w; in place of ids, the filter \"(%s in [...])\" with its parentheses needs no retry ID", err, c.key.Name)
	}
	return result, err
}

// repeatsOverLiveRows reports whether a delete by filter is known to repeat an earlier one, and may find rows.
func (s *server) repeatsOverLiveRows(ctx context.Context, c *collection, call *writeCall, which *filter.Expr) bool {
	retry := call.WorstCase()
	retry.Late = false
	d := filterDelete{gateway: s.gateway, collection: c}
	return errors.Is(d.checkAge(ctx, retry), shardclient.ErrSuperseded) && !s.noneMatch(ctx, c, which)
}

// possibleKeys leaves out the keys that are too long for any row. A log entry holds whole keys, so one
// of many megabytes would hold up its shard. The collection's own max_length is not the limit, because a
// restore applies a takedown to the backups of earlier collections of the same name.
func possibleKeys(keys []schema.Key) []schema.Key {
	tooLong := func(key schema.Key) bool { return len(key.Str) > schema.MaxString }
	if !slices.ContainsFunc(keys, tooLong) {
		return keys
	}
	return slices.DeleteFunc(slices.Clone(keys), tooLong)
}

// noneMatch reports whether it is known that no live row passes a filter. If the read fails, a
// resent delete is therefore not repeated. A new call still is, so takedowns do not depend on the query nodes.
func (s *server) noneMatch(ctx context.Context, c *collection, which *filter.Expr) bool {
	answer, err := s.gateway.Read(ctx, c.ID, gateway.Query{Requests: []read.Request{read.Scan(which, 1)}})
	return err == nil && answer.Epoch <= c.Epoch && len(answer.Results[0].Hits) == 0
}
