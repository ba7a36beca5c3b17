package milvus

import (
	"context"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// The Node SDK's query iterator describes a collection, counts its rows, and stops once it has returned that many. Rows that
// are inserted ahead of it therefore take the places of its last ones. So a gateway follows what looks like such an iteration,
// and fails its last page if that would leave rows out. It can do so only if it has served all of the iteration's calls.

// iterationStart is the longest that may pass between an iterator's describe and its count, or that and its first page.
const iterationStart = time.Minute

// nodeIteration is what an iterator has yet to return.
type nodeIteration struct {
	clauseBytes int        // of what follows the bound on the key in a page's filter
	remaining   int64      // of the rows that it counted
	greatest    schema.Key // that passed the filter as it began
	counted     time.Time  // zero after the first page
}

// nodeIterations follows the iterations of one gateway. The zero value is ready.
type nodeIterations struct {
	mu        sync.Mutex // guards the fields below
	described bounded.Map[catalog.ID, time.Time]
	byPage    bounded.Map[nodePage, nodeIteration]   // by the page that each will ask for next
	served    bounded.Map[servedPage, nodeIteration] // as each was before a page, in case the reply is lost
}

// nodePage names a request for a page. Its client is 0 if Connect had not yet returned.
type nodePage struct {
	collection     catalog.ID
	client, filter uint64 // hashes
}

// servedPage names one call for a page. The SDK's attempts at a call share its send time.
type servedPage struct {
	page nodePage
	sent uint64 // a hash
}

func pageAskedBy(ctx context.Context, c *collection, source string) nodePage {
	page := nodePage{collection: c.ID, filter: xxhash.Sum64String(source)}
	if identifier := header(ctx, "identifier"); identifier != "" {
		page.client = xxhash.Sum64String(identifier)
	}
	return page
}

func (n *nodeIterations) noteDescribe(ctx context.Context, c *collection) {
	if sdkretry.MayBeNodeCall(ctx) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.described.Put(c.ID, time.Now())
	}
}

// maxFollowedBytes bounds the key that an iteration keeps.
const maxFollowedBytes = 1 << 10

// mayBegin reports whether a query may be an iterator's count.
func (n *nodeIterations) mayBegin(ctx context.Context, c *collection, r *milvuspb.QueryRequest) bool {
	if len(r.OutputFields) != 1 || r.OutputFields[0] != "count(*)" || !sdkretry.MayBeNodeCall(ctx) {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	at, found := n.described.Get(c.ID)
	return found && time.Since(at) < iterationStart
}

// expect records that an iteration's next page will ask for the keys after a literal, with a clause for its caller's filter.
func (n *nodeIterations) expect(ctx context.Context, c *collection, after, clause string, it nodeIteration) {
	n.put(ctx, c, c.key.Name+" > "+after+clause, it)
}

func (n *nodeIterations) put(ctx context.Context, c *collection, source string, it nodeIteration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.byPage.Put(pageAskedBy(ctx, c, source), it)
}

// take returns the iteration that a query goes on with, if any.
func (n *nodeIterations) take(ctx context.Context, c *collection, source string) (nodeIteration, bool) {
	page := pageAskedBy(ctx, c, source)
	n.mu.Lock()
	defer n.mu.Unlock()
	call := servedPage{page, xxhash.Sum64String(header(ctx, "client-request-unixmsec"))}
	it, found := n.byPage.Take(page)
	if !found {
		page.client = 0
		it, found = n.byPage.Take(page)
	}
	if found {
		n.served.Put(call, it)
	} else {
		it, found = n.served.Get(call)
	}
	return it, found && (it.counted.IsZero() || time.Since(it.counted) < iterationStart)
}

// clauseFor returns what follows the bound on the key in a page's filter, given its caller's.
func clauseFor(source string) string {
	if source == "" {
		return ""
	}
	return " && (" + source + ")"
}

// nodeLowerBound returns the literal that every key of an iterator's first page must exceed.
func (c *collection) nodeLowerBound() string {
	if c.key.Type == schema.String {
		return "''"
	}
	return "-9223372036854775807"
}

// checkLowestKeys refuses what may be an iterator's first page, if its bound leaves out a live row that passes its caller's filter.
func (s *server) checkLowestKeys(ctx context.Context, c *collection, q gateway.Query, r *milvuspb.QueryRequest, o *options) error {
	if o.limit == unset || !sdkretry.MayBeNodeCall(ctx) {
		return nil
	}
	clause, bounded := strings.CutPrefix(r.Expr, c.key.Name+" > "+c.nodeLowerBound())
	if !bounded || clause != "" && !(strings.HasPrefix(clause, " && (") && strings.HasSuffix(clause, ")")) {
		return nil
	}
	omitted := []schema.Key{{Int: math.MinInt64}, {Int: math.MinInt64 + 1}}
	if c.key.Type == schema.String {
		omitted = []schema.Key{{}}
	}
	which, err := s.filter(ctx, c, c.key.Name+" <= "+c.nodeLowerBound()+clause, r.ExprTemplateValues)
	if err != nil {
		return err
	}
	q.Requests = []read.Request{read.Scan(which.Among(&c.Schema, omitted), 1)}
	answer, err := s.read(ctx, c, q)
	if err != nil || len(answer.Results[0].Hits) == 0 {
		return err
	}
	return invalid("the SDK's iterator begins with the filter %s > %s, which leaves out a live row; page with a limit and the "+
		"filter \"(key > last)\" until a page is empty, or put a filter that was written by hand in parentheses", c.key.Name, c.nodeLowerBound())
}

// countForIterator answers a count that may begin an iteration, and starts to follow that.
func (s *server) countForIterator(ctx context.Context, c *collection, q gateway.Query, which *filter.Expr, r *milvuspb.QueryRequest, o options) (*milvuspb.QueryResults, error) {
	order, err := c.order([]string{c.key.Name + ":desc"})
	if err != nil {
		return nil, err
	}
	q.Requests = []read.Request{read.Scan(which, 1)}
	q.Requests[0].Order = order
	last, err := s.read(ctx, c, q)
	if err != nil {
		return nil, err
	}
	reply, err := s.aggregate(ctx, c, q, which, r.OutputFields, o)
	if hits := last.Results[0].Hits; err == nil && len(hits) > 0 && len(hits[0].Key.Str) <= maxFollowedBytes {
		for _, count := range reply.FieldsData[0].GetScalars().GetLongData().GetData() {
			clause, greatest := clauseFor(r.Expr), schema.Key{Int: hits[0].Key.Int, Str: strings.Clone(hits[0].Key.Str)}
			s.iterations.expect(ctx, c, c.nodeLowerBound(), clause, nodeIteration{len(clause), count, greatest, time.Now()})
		}
	}
	return reply, err
}

// followIterator takes the reply to a query with a limit. It fails if that is an iterator's page, and rows after it would be left out.
func (s *server) followIterator(ctx context.Context, c *collection, q gateway.Query, source string, o *options, page []read.Hit) error {
	if len(page) > 0 && isSDKPage(ctx, q.Page, o) {
		if err := c.checkLastKey(page[len(page)-1].Key, `"`); err != nil {
			return err
		}
	}
	if !sdkretry.MayBeNodeCall(ctx) {
		return nil
	}
	it, found := s.iterations.take(ctx, c, source)
	// After its first page, the SDK asks for no more rows than remain.
	if !found || len(page) == 0 || it.counted.IsZero() && o.limit > it.remaining {
		return nil
	}
	last, clause := page[len(page)-1].Key, source[max(0, len(source)-it.clauseBytes):]
	if remaining := it.remaining - int64(len(page)); remaining > 0 {
		if err := c.checkLastKey(last, `'`); err != nil {
			s.iterations.put(ctx, c, source, it) // The SDK may ask for this page again.
			return err
		}
		it.remaining, it.counted = remaining, time.Time{}
		after := strconv.FormatInt(last.Int, 10)
		if c.key.Type == schema.String {
			after = "'" + last.Str + "'"
		}
		s.iterations.expect(ctx, c, after, clause, it)
		return nil
	}
	if last.Compare(it.greatest) >= 0 {
		return nil
	}
	rest, err := s.filter(ctx, c, c.key.Name+" > {last} && "+c.key.Name+" <= {greatest}"+clause,
		map[string]*schemapb.TemplateValue{"last": c.keyTemplate(last), "greatest": c.keyTemplate(it.greatest)})
	if err != nil {
		return err
	}
	q.Requests = []read.Request{read.Scan(rest, 1)}
	answer, err := s.read(ctx, c, q)
	if err != nil {
		s.iterations.put(ctx, c, source, it) // The SDK may ask for this page again.
		return err
	}
	if len(answer.Results[0].Hits) == 0 {
		return nil
	}
	return invalid("rows were inserted during this iteration, and the SDK's iterator would stop before its last rows; " +
		"page with a limit and the filter \"(key > last)\" until a page is empty")
}

func (c *collection) keyTemplate(key schema.Key) *schemapb.TemplateValue {
	if c.key.Type == schema.String {
		return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_StringVal{StringVal: key.Str}}
	}
	return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_Int64Val{Int64Val: key.Int}}
}
