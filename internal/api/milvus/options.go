package milvus

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// maxParams bounds the JSON of a call's parameters, which is remembered.
const maxParams = 16 << 10

type param struct{ key, value string }

// eachParam visits the parameters that are set: first those in the JSON object
// "params", then the other pairs, since each SDK uses a different one of the two.
func (s *server) eachParam(pairs []*commonpb.KeyValuePair, visit func(param) error) (err error) {
	var nested []param
	for _, pair := range pairs {
		if pair.Key == "params" && pair.Value != "" && pair.Value != "{}" {
			if nested, err = s.params.get(pair.Value, parseParams); err != nil {
				return err
			}
		}
	}
	for i := 0; i < len(nested) && err == nil; i++ {
		err = visit(nested[i])
	}
	for _, pair := range pairs {
		if pair.Key != "params" && pair.Value != "" && err == nil {
			err = visit(param{pair.Key, pair.Value})
		}
	}
	return err
}

func parseParams(text string) ([]param, error) {
	var object map[string]json.RawMessage
	if len(text) > maxParams || json.Unmarshal([]byte(text), &object) != nil {
		return nil, invalid("params must be a JSON object of at most %d bytes, not %.80q", maxParams, text)
	}
	var params []param
	for _, key := range slices.Sorted(maps.Keys(object)) {
		var value string
		if json.Unmarshal(object[key], &value) != nil {
			value = string(object[key])
		}
		if value != "" {
			params = append(params, param{key, value})
		}
	}
	return params, nil
}

// unset is the limit of a query that has none, and the decimals of a score
// that is not rounded.
const unset = -1

// options are the parameters of a search or a query.
type options struct {
	declaredLater map[string]bool // see output

	limit, offset, decimals int64
	vectorField, metric     string
	searched                *field // the one that vectorField means; see searchQuery
	exact, tracksReads      bool
	iterator, retainOrder   bool
	stopsForBest            bool  // changes no answer; see isSDKPage
	collectionID            int64 // that an iterator began on, or 0
	recall                  float64
	radius, rangeFilter     scoreBound
	bound                   time.Duration
	pageOptions
}

func (s *server) options(pairs []*commonpb.KeyValuePair) (options, error) {
	o := options{limit: unset, decimals: unset, bound: shardclient.DefaultBound}
	if err := s.eachParam(pairs, o.set); err != nil {
		return o, err
	}
	if o.batchSize > 0 {
		o.limit = o.batchSize
	}
	if o.limit == 0 || o.limit+o.offset > read.MaxLimit {
		return o, invalid("the limit (topk) is %d and the offset %d; the limit must be positive and their sum at most %d",
			o.limit, o.offset, read.MaxLimit)
	}
	return o, nil
}

// tuningParams tune how Milvus finds an answer, and are ignored: here recall does that. None changes which answer is right.
var tuningParams = strings.Fields(
	"ef nprobe level hints search_k reorder_k refine_k refine_ratio rbq_bits_query rbq_query_bits max_empty_result_buckets ensure_topk_full " +
		"search_list search_list_size beamwidth beam_width_ratio dim_max_score_ratio refine_factor " +
		// Those of graphs on a GPU.
		"itopk_size search_width min_iterations max_iterations team_size " +
		// Those that build an index. Frameworks send them with a search too, where Milvus ignores them.
		"index_type nlist M m efConstruction nbits nrq sq_type refine refine_type with_raw_data drop_ratio_build inverted_index_algo")

func (o *options) set(p param) (err error) {
	switch p.key {
	case "topk", "limit":
		o.limit, err = p.integer(unset, read.MaxLimit)
	case "offset":
		o.offset, err = p.integer(0, read.MaxLimit)
	case "round_decimal":
		o.decimals, err = p.integer(unset, 6)
	case "anns_field":
		o.vectorField = p.value
	case "metric_type":
		if p.value != "INVALID" { // which is how the Java SDK's search iterator names no metric
			o.metric = p.value
		}
	// An exact search gains the true nearest rows, where the default aims for a recall of at least 0.95. It is off
	// because it is slow: its median was about 0.7 s at 10M rows under load, when the p99 of other searches was under
	// 20 ms. Ask for it when no row may be missed, or to measure recall. See journal/search/exact-search.md.
	case "exact":
		o.exact, err = p.boolean()
	// This can spare a Session read the barrier of a Strong one: in one large run their medians were 8 and 20 ms
	// (journal/performance/full-load.md). It is off because stock clients do not send back their reads' snapshots, which could then
	// go backward. Send it only with the highest session token seen, as the Go client does. See journal/api/api.md.
	case "tracks_reads":
		o.tracksReads, err = p.boolean()
	// This keeps one snapshot for all the pages of a read. It is off because every gateway must then hold that snapshot,
	// and query nodes its view. Set it, as pymilvus's iterator does, when the pages must agree with each other. See
	// journal/api/pinned-snapshots.md.
	case "iterator":
		o.iterator, err = p.boolean()
	// Milvus promises that pages never overlap when this is set. An approximate search for a later page may find
	// a row that an earlier one missed, so this makes the search exact. See journal/search/equal-scores.md.
	case "page_retain_order":
		o.retainOrder, err = p.boolean()
	case timezoneKey: // see readableIn
	case "collection_id":
		o.collectionID, err = p.integer(0, math.MaxInt64)
	case "max_staleness_ms":
		var ms int64
		ms, err = p.integer(0, math.MaxInt64/int64(time.Millisecond))
		o.bound = time.Duration(ms) * time.Millisecond
	case "radius":
		o.radius, err = p.scoreBound()
	case "range_filter":
		o.rangeFilter, err = p.scoreBound()
	case "recall":
		if o.recall, err = strconv.ParseFloat(p.value, 64); err != nil || !(o.recall > 0 && o.recall <= 1) {
			err = invalid("recall must be over 0 and at most 1, not %.40q", p.value)
		}
	case "reduce_stop_for_best":
		o.stopsForBest = strings.EqualFold(p.value, "true")
	case "drop_ratio_search": // It lets Milvus leave out a sparse query's smallest values. Here none is left out.
		_, err = p.number(0, math.Nextafter(1, 0))
	default:
		if !slices.Contains(tuningParams, p.key) {
			err = o.pageOptions.set(p)
		}
	}
	return err
}

func (p param) integer(least, most int64) (int64, error) {
	n, err := strconv.ParseInt(p.value, 10, 64)
	if err != nil { // Python may spell it 500.0
		x, floatErr := strconv.ParseFloat(p.value, 64)
		if n = int64(x); floatErr == nil && float64(n) == x {
			err = nil
		}
	}
	if err != nil || n < least || n > most {
		return 0, invalid("%s must be a whole number from %d to %d, not %.40q", p.key, max(least, 0), most, p.value)
	}
	return n, nil
}

func (p param) number(least, most float64) (float64, error) {
	x, err := strconv.ParseFloat(p.value, 64)
	if err != nil || !(least <= x && x <= most) {
		return 0, invalid("%s must be a number from %.6g to %.6g, not %.40q", p.key, least, most, p.value)
	}
	return x, nil
}

func (p param) boolean() (bool, error) {
	b, err := strconv.ParseBool(p.value)
	if err != nil {
		return false, invalid("%s must be true or false, not %.40q", p.key, p.value)
	}
	return b, nil
}

// readRequest is what a search and a query have in common.
type readRequest interface {
	GetConsistencyLevel() commonpb.ConsistencyLevel
	GetUseDefaultConsistency() bool
	GetGuaranteeTimestamp() uint64
	GetTravelTimestamp() uint64
}

// The values of guarantee_timestamp that name a level and not a time. Older SDKs send 1 for Eventually,
// but also for Session until they have written, so it gets the stronger of the two.
var guaranteedLevels = [...]shardclient.Level{shardclient.Strong, shardclient.Strong, shardclient.Bounded}

// freshness works out what a read asks of its snapshot.
func (c *collection) freshness(r readRequest, o options) (shardclient.Freshness, error) {
	f := shardclient.Freshness{Bound: o.bound}
	level, guarantee := r.GetConsistencyLevel(), r.GetGuaranteeTimestamp()
	if guarantee >= uint64(len(guaranteedLevels)) {
		f.Token = hlc.Timestamp(guarantee)
	}
	if r.GetUseDefaultConsistency() {
		level = c.level
	}
	switch level {
	case commonpb.ConsistencyLevel_Strong:
		if !r.GetUseDefaultConsistency() && f.Token == 0 { // Older clients send only the timestamp.
			f.Level = guaranteedLevels[guarantee]
		}
	case commonpb.ConsistencyLevel_Session:
		// Stock clients track no reads, and most no writes: only Strong keeps
		// their snapshots from going backward.
		if o.tracksReads && guarantee != 0 {
			f.Level = shardclient.Session
		}
	case commonpb.ConsistencyLevel_Bounded:
		f.Level = shardclient.Bounded
	case commonpb.ConsistencyLevel_Eventually:
		f.Level = shardclient.Eventually
	case commonpb.ConsistencyLevel_Customized:
		if f.Token != 0 {
			f.Level = shardclient.Session
		} else if guarantee != 0 { // pymilvus sends 1 if it was given no timestamp, and that must not lift the bound.
			f.Level = shardclient.Bounded
		}
	default:
		return f, invalid("there is no consistency level %d", level)
	}
	// In an old snapshot, a partition that is being dropped may still have rows that were moved out of it.
	if f.Level == shardclient.Bounded && f.Bound == 0 || len(c.DroppedPartitions) > 0 {
		f.Level = shardclient.Strong
	}
	if r.GetTravelTimestamp() != 0 {
		return f, unsupported("travel_timestamp")
	}
	return f, nil
}

// page returns which page of an iterator a query is, or nil if it is none. pymilvus sends the first
// page's snapshot back as the guarantee timestamp. While it skips an iterator's offset it turns
// the iterator flag off, and then only the collection ID shows that the query is a page.
func (c *collection) page(ctx context.Context, f shardclient.Freshness, o options) (*gateway.Page, error) {
	if f.Token != 0 && sdkretry.Has(ctx, sdkretry.PagesFromLastWrite) {
		f.Token = 0 // Each page then has a Strong snapshot of its own.
	}
	if !o.iterator && (o.collectionID == 0 || f.Token == 0) {
		return nil, nil
	}
	if o.collectionID != 0 && o.collectionID != int64(c.ID) {
		return nil, invalid("since this iterator began, the name that it reads has passed to another collection, by a switch of an alias, a rename or a drop; start a new iterator")
	}
	return &gateway.Page{Snapshot: f.Token}, nil
}

// keysHeader names a template that lists primary keys. It replaces the filter, whose sender may know the key by an outdated name.
const keysHeader = "tidewater-keys-template"

// filter parses a client's filter, and limits it to the call's scope.
func (c *collection) filter(ctx context.Context, source string, values map[string]*schemapb.TemplateValue) (*filter.Expr, error) {
	if source == "" && len(values) == 0 {
		return c.scope, nil
	}
	if name := header(ctx, keysHeader); name != "" && values[name] != nil {
		source = c.key.Name + " in {" + name + "}"
	}
	call, listed := ops.From(ctx), 0
	for _, value := range values {
		array := value.GetArrayVal()
		listed += len(array.GetBoolData().GetData()) + len(array.GetLongData().GetData()) +
			len(array.GetDoubleData().GetData()) + len(array.GetStringData().GetData())
	}
	if listed > filter.MaxValues {
		return nil, invalid("the filter's templates list over %d values", filter.MaxValues)
	}
	if bytes := int64(listed) * filter.ValueBytes; bytes > admission.CallBytes {
		if err := call.Reserve(bytes); err != nil {
			return nil, err
		}
	}
	templates := make(map[string]filter.Template, len(values))
	for name, value := range values {
		t, ok := templateOf(value)
		if !ok {
			return nil, unsupported("the kind of value given for template {%.40s}", name)
		}
		// The Node SDK gives a list the type of its first element.
		t.MayBeTruncated = len(value.GetArrayVal().GetLongData().GetData()) > 1 && sdkretry.Of(ctx) == sdkretry.Node
		templates[name] = t
	}
	which, err := filter.ParseWithin(source, &c.Schema, templates, call.Reserve)
	return which.And(c.scope), err
}

// filter returns a client's filter with the meaning that every node of the cluster gives it.
func (s *server) filter(ctx context.Context, c *collection, source string, values map[string]*schemapb.TemplateValue) (*filter.Expr, error) {
	which, err := c.filter(ctx, source, values)
	if !s.gateway.Allows(compat.Stamped) {
		which = which.Lenient()
	}
	return which, err
}

func templateOf(value *schemapb.TemplateValue) (t filter.Template, ok bool) {
	switch v := value.GetVal().(type) {
	case *schemapb.TemplateValue_BoolVal:
		t.Values = []schema.Value{schema.BoolValue(v.BoolVal)}
	case *schemapb.TemplateValue_Int64Val:
		t.Values = []schema.Value{intValue(v.Int64Val)}
	case *schemapb.TemplateValue_FloatVal:
		t.Values = []schema.Value{doubleValue(v.FloatVal)}
	case *schemapb.TemplateValue_StringVal:
		t.Values = []schema.Value{stringValue(v.StringVal)}
	case *schemapb.TemplateValue_ArrayVal:
		array := v.ArrayVal
		if len(array.GetArrayData().GetData())+len(array.GetJsonData().GetData()) > 0 {
			return t, false
		}
		t.List, t.Values = true, slices.Concat(
			convert(array.GetBoolData().GetData(), schema.BoolValue), convert(array.GetLongData().GetData(), intValue),
			convert(array.GetDoubleData().GetData(), doubleValue), convert(array.GetStringData().GetData(), stringValue))
	default:
		return t, false
	}
	return t, !slices.ContainsFunc(t.Values, func(v schema.Value) bool { return math.IsNaN(v.Float) })
}
