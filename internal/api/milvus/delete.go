package milvus

import (
	"context"
	"fmt"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file tells the kinds of delete apart, and identifies each attempt despite its SDK's quirks. Package ops does the deleting.

func (s *server) deleteRows(ctx context.Context, c *collection, call writeCall, r *milvuspb.DeleteRequest, options deleteOptions) (*milvuspb.MutationResult, error) {
	anywhere, err := s.deleteFilter(ctx, c, r)
	if err != nil {
		return nil, err
	}
	version, err := c.deleteVersionOf(ctx, r)
	if err != nil {
		return nil, markUnfit(err)
	}
	call.Takedown, call.Stated = true, call.SendTime
	defer call.noteOwnDelete()
	defer s.outwaitStalls(ctx)
	d := deletion{server: s, call: &call, collection: c, request: r, options: options, anywhere: anywhere, which: c.inTarget(anywhere)}
	keys, _, sufficient := d.which.Keys()
	// The keys are not sufficient if the call names a partition.
	d.pastedByJava = call.SDK == sdkretry.Java && strings.HasPrefix(r.Expr, c.key.Name+" in [") && (sufficient || javaIDs.MatchString(r.Expr))
	var done ops.Deleted
	switch {
	case version != nil && (options.Ban == nil || !sufficient): // A ban outranks any version.
		done, err = d.atVersion(ctx, *version)
	case sufficient:
		done.Count = int64(len(keys))
		done.At, err = d.byKey(ctx, keys)
	default:
		done, err = d.byFilter(ctx)
	}
	if err == nil {
		s.layer.Count(ctx, c.Collection, catalog.DeletedKeys, int(done.Count))
	}
	return &milvuspb.MutationResult{Status: success, Acknowledged: true, Timestamp: uint64(done.At), DeleteCnt: done.Count}, err
}

// deleteFilter decodes and checks a delete's filter.
func (s *server) deleteFilter(ctx context.Context, c *collection, r *milvuspb.DeleteRequest) (*filter.Expr, error) {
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
	return which, nil
}

// deletion is one attempt at a delete, as decoded under one definition.
type deletion struct {
	server     *server
	call       *writeCall
	collection *collection
	request    *milvuspb.DeleteRequest
	options    deleteOptions
	// anywhere is the request's filter, and which is that within the partition that it names.
	anywhere, which *filter.Expr
	// pastedByJava says that the Java SDK may have made the filter from ids. It edits such
	// a request as it sends it, and then rejects that request instead of resending it.
	pastedByJava bool
}

func (d *deletion) byKey(ctx context.Context, keys []schema.Key) (at hlc.Timestamp, err error) {
	s, c, call, options := d.server, d.collection, d.call, d.options
	if options.UnchangedSince != 0 && s.stickyIDs.Spent(&call.Age, keys) {
		options.UnchangedSince = 0
	}
	// Java's delete by ids cannot answer a challenge, so a guard would refuse an ordinary takedown.
	if options.banImplied && options.UnchangedSince == 0 && (!d.pastedByJava || !javaIDs.MatchString(d.request.Expr)) {
		return s.banGuarded(ctx, c, call, d.which, options.Ban)
	}
	if options != (deleteOptions{}) {
		return s.deleteUnguarded(ctx, c, call, ops.PossibleKeys(keys), options)
	}
	call.Identify(sdkretry.Keyed, hashKeys(c, keys))
	if d.pastedByJava {
		call.CannotAnswer()
	}
	err = call.submit(ctx, func(retry shardclient.Retry) (err error) {
		at, err = s.resolved(c).DeleteKeys(ctx, keys, retry)
		return s.explainDrop(ctx, c, err)
	})
	if err == nil {
		call.target, call.keys = c, keys
	}
	if call.stopped {
		if at, gone := s.resolved(c).ConfirmGone(ctx, d.which, shardclient.Retry{}); gone {
			return at, nil
		}
	}
	return at, d.adviseJava(err)
}

func (d *deletion) byFilter(ctx context.Context) (done ops.Deleted, _ error) {
	s, c, call, r := d.server, d.collection, d.call, d.request
	hash, err := s.hashFilterDelete(ctx, c, r, d.anywhere, d.options)
	if err != nil {
		return done, err
	}
	call.Identify(sdkretry.Unkeyed, hash)
	// A repeat in a partition is still challenged rather than refused, since a filter that was written by hand can pass.
	if d.pastedByJava && !s.resolved(c).WouldRepeat(ctx, d.which, call.WorstCase()) {
		call.CannotAnswer()
	}
	var start *filterAttempt
	var race ops.Race
	if call.SDK != sdkretry.None || !call.ResentSince.IsZero() {
		start = s.beginFilterAttempt(ctx, c, &call.Age, d.options)
		defer start.stop()
		race = start
	}
	if c.Origin != nil {
		s.gateway.NoteDeleteByFilter(ctx, c.Collection, d.which)
	}
	if c.Naming.Successor != 0 {
		s.gateway.NoteForwardedFilter(ctx, c.Collection, func(next *catalog.Collection) *filter.Expr { return s.filterIn(ctx, next, r) })
	}
	err = call.submit(ctx, func(retry shardclient.Retry) (err error) {
		done, err = s.resolved(c).DeleteMatching(ctx, d.which, d.options.DeleteOptions, retry, race)
		if len(done.Spared) > 0 {
			return call.reportChanged(ctx, c.Schema.Key.Type, done.Spared, int(done.Count), done.At)
		}
		done.Count = call.countDeleted(c.Collection, done.Count)
		return s.explainDrop(ctx, c, err)
	})
	if call.stopped {
		ended := shardclient.Retry{Fingerprint: call.Fingerprint}
		if start != nil {
			ended.Began = start.Snapshot()
		}
		if at, gone := s.resolved(c).ConfirmGone(ctx, d.which, ended); gone {
			done, err = ops.Deleted{At: at}, nil
		}
	}
	if err == nil {
		err = s.forwardAgain(ctx, c, r)
	}
	if err == nil {
		err = s.checkMovedKeys(ctx, c, d.anywhere)
	}
	if err == nil && start != nil {
		err = s.outlastEarlierAttempts(ctx, c, start)
	}
	return done, d.adviseJava(err)
}

func (d *deletion) adviseJava(err error) error {
	if err == nil || !d.call.stopped || !d.pastedByJava {
		return err
	}
	return fmt.Errorf("%w; in place of ids, the filter \"(%s in [...])\" with its parentheses needs no retry ID", err, d.collection.key.Name)
}
