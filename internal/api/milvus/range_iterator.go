package milvus

import (
	"context"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// The SDKs' older search iterator asks for ever wider ranges after its last score, and ends if about 20 in a row are empty.
// A gap in the scores would so hide every row beyond it. Only its first page has its caller's own radius, or none.
// A gateway that served that page therefore remembers the radius, and uses it when the SDK widens an empty range.
// If it does not know the radius, it fails the page from which the SDK would end at such a gap.

// rangeIterations follows the iterations of one gateway. The zero value is ready.
type rangeIterations struct {
	mu     sync.Mutex // guards byName
	byName bounded.Map[rangeName, rangeIteration]
}

// rangeName is what all the pages of an iteration have in common.
type rangeName struct {
	collection             catalog.ID
	field                  schema.FieldID
	snapshot               hlc.Timestamp // zero if the SDK sends none back
	client, vector, filter uint64        // hashes
}

type rangeIteration struct {
	callersRadius
	last rangePage
}

// callersRadius is what a gateway knows of the radius that an iteration's caller gave. It lies between these two.
type callersRadius struct{ narrowest, widest scoreBound }

// rangePage is what an SDK asked for after its first page. Only the radius changes after an empty reply.
type rangePage struct {
	filter              uint64 // a hash
	rangeFilter, radius scoreBound
}

// pagesByRange reports whether a search is a page of an SDK's older iterator.
func (o *options) pagesByRange(ctx context.Context) bool {
	return o.iterator && !o.byCursor && (usesSDK(ctx) || sdkretry.IsPython(ctx)) // pymilvus 2.4 may drop its identifier.
}

func rangeNameOf(ctx context.Context, c *collection, r *milvuspb.SearchRequest, o *options, callersFilter string, snapshot hlc.Timestamp) rangeName {
	if sdkretry.Has(ctx, sdkretry.PagesFromLastWrite) {
		snapshot = 0
	}
	return rangeName{
		collection: c.ID, field: o.searched.ID, snapshot: snapshot,
		client: xxhash.Sum64String(header(ctx, "identifier")),
		vector: xxhash.Sum64(r.GetPlaceholderGroup()),
		filter: xxhash.Sum64String(strings.Trim(callersFilter, "() ")), // Some SDKs add parentheses.
	}
}

// begin records a first page. Iterations whose later pages cannot be told apart share the range of their radii.
func (n *rangeIterations) begin(ctx context.Context, c *collection, r *milvuspb.SearchRequest, o *options, snapshot hlc.Timestamp) {
	name, radius := rangeNameOf(ctx, c, r, o, r.Dsl, snapshot), o.radius
	n.mu.Lock()
	defer n.mu.Unlock()
	known := callersRadius{radius, radius}
	other, found := n.byName.Get(name)
	if found && other.narrowest.narrowerThan(radius, o.searched.metric) {
		known.narrowest = other.narrowest
	}
	if found && radius.narrowerThan(other.widest, o.searched.metric) {
		known.widest = other.widest
	}
	n.byName.Put(name, rangeIteration{callersRadius: known})
}

// resume reports whether a search is a later page of an iteration that began here, and returns the radius with which to serve it.
// For any later page it also returns what is known of its caller's.
func (n *rangeIterations) resume(ctx context.Context, c *collection, r *milvuspb.SearchRequest, o *options) (radius scoreBound, _ *callersRadius, found bool) {
	callersFilter, _, later := c.cutExcludedKeys(r.Dsl, o)
	if !later {
		return o.radius, nil, false
	}
	name := rangeNameOf(ctx, c, r, o, callersFilter, hlc.Timestamp(r.GuaranteeTimestamp))
	page := rangePage{xxhash.Sum64String(r.Dsl), o.rangeFilter, o.radius}
	n.mu.Lock()
	defer n.mu.Unlock()
	it, found := n.byName.Get(name)
	if !found {
		return o.radius, &callersRadius{narrowest: o.radius}, false
	}
	n.byName.Put(name, rangeIteration{it.callersRadius, page})
	widened := page.filter == it.last.filter && page.rangeFilter == it.last.rangeFilter && it.last.radius.narrowerThan(page.radius, o.searched.metric)
	roundedAway := page.radius == page.rangeFilter // Beyond a gap, the SDK's step may be too small for a float32.
	if (widened || roundedAway) && page.radius.narrowerThan(it.narrowest, o.searched.metric) {
		return it.narrowest, &it.callersRadius, true
	}
	return o.radius, &it.callersRadius, true
}

// sdkWidenings is how many times the width of its first empty range an SDK tries, at least, before it ends.
const sdkWidenings = 20

// checkGap fails a later page if its nearest hit is beyond the SDK's reach, and may or may not be within its caller's radius.
// The SDK asked for the scores from one bound to another.
func (r *callersRadius) checkGap(m vector.Metric, from, to scoreBound, hits []read.Hit) error {
	if len(hits) == 0 {
		return nil
	}
	nearest := hits[0].Distance
	within := func(radius scoreBound) bool { return !radius.set || nearest < radius.distance(m) }
	reach := scoreBound{true, from.score + sdkWidenings*(to.score-from.score)}
	if within(reach) || within(r.narrowest) || !within(r.widest) {
		return nil
	}
	return invalid("the SDK's iterator would end at a gap in the scores, and this gateway does not know whether its radius lies before that; %s", searchPagingAdvice)
}

// cutExcludedKeys splits the filter of what may be a later page into its caller's, and the list of the keys at the last score.
func (c *collection) cutExcludedKeys(source string, o *options) (callersFilter, list string, found bool) {
	start := c.key.Name + " not in ["
	i := strings.LastIndex(source, start)
	if i < 0 || !strings.HasSuffix(source, "]") || !o.radius.set || !o.rangeFilter.set {
		return "", "", false
	}
	callersFilter, joined := strings.CutSuffix(source[:i], " and ")
	return callersFilter, source[i+len(start) : len(source)-1], joined || i == 0
}

// encloseCallersFilter adds the parentheses that some SDKs leave out of a later page. The excluded keys would bind only the end of an "or".
func (c *collection) encloseCallersFilter(source string, o *options) string {
	callersFilter, _, found := c.cutExcludedKeys(source, o)
	if !found || strings.TrimSpace(callersFilter) == "" {
		return source
	}
	return "(" + callersFilter + ")" + source[len(callersFilter):]
}

// isLaterJavaPage needs no memory of the first page, since only the later ones name a snapshot.
func isLaterJavaPage(ctx context.Context, r *milvuspb.SearchRequest) bool {
	const lastLevel = 2 // The lowest timestamps stand for levels of consistency.
	return sdkretry.Of(ctx) == sdkretry.Java && r.GuaranteeTimestamp > lastLevel
}
