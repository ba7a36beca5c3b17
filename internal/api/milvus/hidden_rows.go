package milvus

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// This file keeps hidden rows out of clients' calls: those that have expired, and those of dropped partitions.
//
// An iterator's later pages read old versions of rows, whose expiry or partition a write may have changed since. So such a page
// takes the rows that had not expired at its snapshot, and then leaves out the keys whose newest versions are not live now.

const (
	// A page that meets expired rows asks again for twice as many, up to maxWidenedPage.
	maxWidenedPage = 1024
	// maxExpiredInPage bounds the keys that one page passes over. They matter only until the purge has deleted them.
	maxExpiredInPage = 1 << 16
)

// readLaterPage answers a query of one request, which has a limit, without the keys that have been hidden since its snapshot.
func (s *server) readLaterPage(ctx context.Context, c *collection, q gateway.Query) (gateway.Answer, error) {
	request := &q.Requests[0]
	which, wanted := request.Filter, request.Limit
	for expired := []schema.Key(nil); len(expired) <= maxExpiredInPage; {
		answer, err := s.readCurrent(ctx, c, q)
		if err != nil {
			return answer, err
		}
		hits := answer.Results[0].Hits
		asked := hits[:min(len(hits), request.Limit)] // A search may list more, for its next pages.
		live, gone, err := s.resolved(c).SplitKeys(ctx, ops.KeysOf(asked), c.Visible(s.gateway.ExpiryTime(c.Collection)))
		if err != nil || len(gone) == 0 && request.Limit == wanted {
			return answer, err
		}
		if len(live) >= wanted || len(asked) < request.Limit {
			answer.Results[0].Hits = slices.DeleteFunc(asked, func(hit read.Hit) bool { return !ops.HasKey(live, hit.Key) })[:min(len(live), wanted)]
			return answer, nil
		}
		expired = append(expired, gone...)
		slices.SortFunc(expired, schema.Key.Compare)
		request.Filter = which.And((*filter.Expr)(nil).Among(&c.Schema, expired).Not())
		request.Limit = max(wanted, min(2*request.Limit, maxWidenedPage))
	}
	return gateway.Answer{}, failure.Unavailable.Errorf("over %d of the iterator's next rows have expired or been dropped, and are still being deleted; ask for this page again", maxExpiredInPage)
}

// unexpiredAtSnapshot returns a filter for the rows that had not expired when an iterator began. If in doubt, it passes a row.
func (s *server) unexpiredAtSnapshot(ctx context.Context, c *collection, page *gateway.Page) (*filter.Expr, error) {
	if !c.StampsRows() || page.Snapshot <= c.RedefinedAt(schema.WrittenField).Add(maxChangeLead) {
		return nil, nil // There was no TTL, or another may have been in force.
	}
	logTime, err := s.gateway.Now(ctx, c.ID)
	began, now := page.Snapshot.Time(), s.gateway.ExpiryTime(c.Collection)
	if logTime.Time().Sub(now) > time.Second { // A log that is ahead of the clocks runs at half speed, or faster.
		began = now.Add(-2 * logTime.Time().Sub(began))
	}
	return c.Unexpired(began), err
}

// readLive answers a query without the rows that c's definition hides.
func (s *server) readLive(ctx context.Context, c *collection, q gateway.Query) (gateway.Answer, error) {
	if q.Page != nil && q.Page.Snapshot != 0 {
		// The snapshot may have rows that a drop had hidden, and that were replaced before its purge could delete them.
		q = limitedTo(q, c.UndroppedAt(q.Page.Snapshot))
	}
	later := q.Page != nil && q.Page.Snapshot != 0 && c.HidesRows() && q.Requests[0].Limit > 0
	if !later {
		return s.readCurrent(ctx, c, limitedTo(q, c.Visible(s.gateway.ExpiryTime(c.Collection))))
	}
	live, err := s.unexpiredAtSnapshot(ctx, c, q.Page)
	if err != nil {
		return gateway.Answer{}, err
	}
	return s.readLaterPage(ctx, c, limitedTo(q, live))
}

// limitedTo returns a copy of q that sees only some rows. Neighbouring requests that shared a filter still do.
func limitedTo(q gateway.Query, live *filter.Expr) gateway.Query {
	if live == nil {
		return q
	}
	q.Requests = slices.Clone(q.Requests)
	var given, which *filter.Expr
	for i := range q.Requests {
		request := &q.Requests[i]
		if i == 0 || request.Filter != given {
			given, which = request.Filter, request.Filter.And(live)
		}
		request.Filter = which
		if request.Page != nil && request.Page.Like != nil {
			page := *request.Page
			page.Scope, request.Page = page.Scope.And(live), &page
		}
	}
	return q
}
