package checker

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// Form is a way to arrange a read's rows. Most reads have none.
type Form string

// The forms, with the kinds of call that have them.
const (
	Grouped  Form = "grouped"  // Search and Exact: the best row of each version
	ByID     Form = "by ID"    // Exact: near whichever version of Near.Key is live
	Offset   Form = "offset"   // Search: the second page
	Retained Form = "retained" // Exact: a page under page_retain_order
	Iterated Form = "iterated" // Exact: a page of a search iterator
	Ordered  Form = "ordered"  // Get: the K rows with the highest versions
	Faceted  Form = "faceted"  // Get: a bucket for each key, recorded as a row for each that it counts
)

// restartTime is less than a gateway takes to restart, and so to forget the pages that it has served.
const restartTime = 50 * time.Millisecond

// shopByPages makes one read of some form, near rows that have just been written or deleted.
func (s *session) shopByPages(ctx context.Context) {
	near := s.stock.aim(s.rand, 1)[0]
	c := Call{Gateway: s.anyGateway(), Level: pick(s.rand, Strong, Session, Bounded), Kind: Exact, Near: near, K: 10}
	c.Form = pick(s.rand, Grouped, ByID, Offset, Retained, Ordered, Faceted)
	switch c.Form {
	case Grouped:
		c.Kind = pick(s.rand, Search, Exact)
	case Offset:
		c.Kind = Search
	case Ordered, Faceted:
		c.Kind, c.Near, c.From, c.To = Get, Row{}, max(0, near.Key-200), near.Key+200
	}
	first := s.once(ctx, c)
	if c.Form == Retained && len(first.Rows) == c.K {
		c.Earlier, c.Opened = keysOf(first.Rows), first.Sent
		s.once(ctx, c)
	}
}

// iterateSearch reads the pages of a search iterator, each from any gateway.
func (s *session) iterateSearch(ctx context.Context) {
	next := Call{Kind: Exact, Form: Iterated, Level: Strong, Near: s.stock.aim(s.rand, 1)[0], K: 30}
	for pages, failures := 0, 0; pages < pagesPerIterator && failures < pageAttempts && sleep(ctx, pagePause); {
		next.Gateway = s.anyGateway()
		page := s.once(ctx, next)
		if page.Outcome != OK {
			failures++
			continue
		}
		if len(page.Rows) < page.K {
			return
		}
		if page.Level == Strong {
			next.Level, next.Opened = LaterPage, page.Returned
		}
		next.Earlier, next.cursor = slices.Concat(next.Earlier, keysOf(page.Rows)), page.cursor
		pages, failures = pages+1, 0
	}
}

// formOptions returns the parameters that ask for a call's form.
func (c *Call) formOptions() []*commonpb.KeyValuePair {
	switch c.Form {
	case Grouped:
		return pairs("group_by_field", "version")
	case Offset:
		return pairs("offset", fmt.Sprint(c.K))
	case Retained:
		return pairs("page_retain_order", "true", "page_session", fmt.Sprint(c.Client), "offset", fmt.Sprint(len(c.Earlier)))
	case Iterated:
		return pairs("iterator", "true", "search_iter_v2", "true", "search_iter_cursor", c.cursor)
	case Ordered:
		return pairs("order_by_fields", "version:desc", "limit", fmt.Sprint(c.K))
	case Faceted:
		return pairs("group_by_fields", "id")
	}
	return nil
}

var facetFields = []string{"id", "count(*)", "max(version)"}

func facetRows(columns []*schemapb.FieldData) (rows []Row) {
	counts, versions := longsOf(columns, facetFields[1]), longsOf(columns, facetFields[2])
	for i, key := range longsOf(columns, "id") {
		rows = append(rows, slices.Repeat([]Row{{Key: key, Version: versions[i]}}, int(counts[i]))...)
	}
	return rows
}

// resolveID works out which version a search by ID was near. If the row was taken down
// during the search there is no telling, and the call is judged as a get of its rows.
func (c *Call) resolveID() {
	if i := slices.IndexFunc(c.Rows, func(row Row) bool { return row.Key == c.Near.Key }); i >= 0 {
		c.Near.Version = c.Rows[i].Version
	} else {
		c.Kind, c.Keys = Get, append([]int64{}, keysOf(c.Rows)...)
	}
}

// passesOver reports whether the call's form lets it leave out a row that it selects.
func (c *Call) passesOver(w *write) bool {
	switch c.Form {
	case Grouped:
		return slices.ContainsFunc(c.Rows, func(row Row) bool { return row.Version == w.Version })
	case Ordered:
		return len(c.Rows) == c.K && w.Version <= c.Rows[c.K-1].Version
	case Retained:
		return c.mayHaveForgotten()
	}
	return c.Form == Offset
}

// mayHaveForgotten reports whether the gateway can have restarted since a retained page's predecessor.
func (c *Call) mayHaveForgotten() bool {
	return c.Form == Retained && c.Earlier != nil && c.Returned-c.Opened > restartTime
}

// form checks what a read's form promises beyond its kind, and adds the rows of its earlier pages to listed.
func (j *judge) form(c *Call, listed map[int64]bool) {
	for _, key := range c.Earlier {
		if listed[key] && !c.mayHaveForgotten() {
			j.report(NoDuplicates, c, "lists key %d, as an earlier page did", key)
		}
		listed[key] = true
	}
	versions := map[int64]bool{}
	for i, row := range c.Rows {
		if c.Form == Grouped && versions[row.Version] {
			j.report(RightRows, c, "lists the group of v%d twice", row.Version)
		}
		if c.Form == Ordered && (i >= c.K || i > 0 && row.Version > c.Rows[i-1].Version) {
			j.report(RightRows, c, "is too long or out of order at rank %d", i)
		}
		versions[row.Version] = true
	}
}
