package fuzz

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

// maxLimit is the most that a limit and an offset may add up to.
const maxLimit = 16384

// selection is what every kind of read has.
type selection struct {
	filter        filter
	fields        []string
	partitions    []string // only for a query
	limit, offset int      // a limit of zero is none

	level      commonpb.ConsistencyLevel
	useDefault bool   // level is the collection's, and is not sent
	guarantee  uint64 // a lower bound on the snapshot, if over 2
	params     object // any other parameters
}

func (s selection) String() string {
	return fmt.Sprintf("%v (default: %v) guarantee=%d limit=%d offset=%d fields=%v %v %v", s.level, s.useDefault, s.guarantee, s.limit, s.offset, s.fields, s.params, s.filter)
}

// selection draws a consistency level and some output fields.
func (c *caller) selection(f filter) selection {
	spec := c.model.spec
	s := selection{filter: f, params: object{}, fields: []string{keyField}}
	switch c.IntN(10) {
	case 0:
		s.level, s.useDefault = spec.level, true
	case 1:
		s.level = commonpb.ConsistencyLevel_Session
	case 2:
		s.level, s.guarantee, s.params["tracks_reads"] = commonpb.ConsistencyLevel_Session, max(1, c.token), true
	case 3, 4:
		s.level = commonpb.ConsistencyLevel_Bounded
	case 5:
		s.level = commonpb.ConsistencyLevel_Eventually
	case 6:
		s.level, s.guarantee = commonpb.ConsistencyLevel_Customized, c.token
	}
	if oneIn(c.Rand, 3) {
		s.fields = []string{"*"}
	} else if oneIn(c.Rand, 2) {
		names := append(convert(spec.fields, func(f field) string { return f.name }), vectorField)
		if spec.dynamic {
			names = append(names, dynamicFields...)
		}
		s.fields = append(s.fields, pick(c.Rand, names...), pick(c.Rand, names...))
	}
	return s
}

// page draws a limit and an offset.
func (c *caller) page(s *selection, limits ...int) {
	s.limit = pick(c.Rand, limits...)
	if s.limit > 0 && oneIn(c.Rand, 4) {
		s.offset = min(pick(c.Rand, 1, 7, 200, 2000), maxLimit-s.limit)
	}
}

// window returns what the selection's level promises.
func (s selection) window(o *outcome) window {
	w := strong(o)
	w.snapshot = o.timestamp
	switch s.level {
	case commonpb.ConsistencyLevel_Session:
		if s.guarantee != 0 {
			w.from = 0
		}
	case commonpb.ConsistencyLevel_Bounded, commonpb.ConsistencyLevel_Customized:
		w.from -= 2 * time.Second
	case commonpb.ConsistencyLevel_Eventually:
		w.from, w.deletesFrom = 0, 0
	}
	return w
}

func (s selection) checkSnapshot(o *outcome) error {
	if s.guarantee > 2 && o.timestamp < s.guarantee {
		return fmt.Errorf("the snapshot is before the guarantee timestamp")
	}
	return nil
}

// restBody returns the members that REST's reads share.
func (s selection) restBody() object {
	body := object{"filter": s.filter.text, "exprParams": s.filter.templates, "outputFields": s.fields, "partitionNames": s.partitions}
	if !s.useDefault {
		body["consistencyLevel"] = s.level.String()
	}
	if s.limit > 0 {
		body["limit"], body["offset"] = s.limit, s.offset
	}
	return body
}

func (s selection) pairs() []*commonpb.KeyValuePair {
	if s.limit == 0 {
		return pairs(s.params)
	}
	return append(pairs(s.params), pairs(object{"limit": s.limit, "offset": s.offset})...)
}

// queryCall returns a query, and a function that gives its rows once it has succeeded.
func (c *caller) queryCall(s selection) (call, func() ([]object, error)) {
	m := c.model
	var result *milvuspb.QueryResults
	var reply data[[]restRow]
	k := call{text: fmt.Sprint("query ", s), body: s.restBody(), reply: &reply, grpc: func(ctx context.Context, api stub) (_ any, err error) {
		result, err = api.Query(ctx, &milvuspb.QueryRequest{
			CollectionName: m.name, Expr: s.filter.text, ExprTemplateValues: toTemplates(s.filter.templates), OutputFields: s.fields,
			PartitionNames: s.partitions, QueryParams: s.pairs(), ConsistencyLevel: s.level, UseDefaultConsistency: s.useDefault, GuaranteeTimestamp: s.guarantee,
		})
		return result, err
	}}
	// A REST query has no other parameters, and always has a limit.
	if s.guarantee == 0 && len(s.params) == 0 && (s.limit > 0 || s.fields[0] == "count(*)") {
		k.route = "entities/query"
	}
	return k, func() ([]object, error) {
		if result == nil {
			return m.spec.fromREST(reply.Data), nil
		}
		return fromColumns(result.FieldsData)
	}
}

// readRows makes a query, and expects its rows to be right for the window that it has.
func (c *caller) readRows(k call, s selection, rows func() ([]object, error), windowOf func(*outcome) window) *outcome {
	m := c.model
	return c.read(k, func(o *outcome, _ settings) error {
		got, err := rows()
		if err == nil {
			err = s.checkSnapshot(o)
		}
		if err != nil {
			return err
		}
		return m.checkQuery(windowOf(o), s, got)
	})
}

func (c *caller) query() error {
	s := c.selection(c.optionalFilter())
	c.page(&s, 0, 1, 10, 10, 100, 1000, maxLimit)
	k, rows := c.queryCall(s)
	c.readRows(k, s, rows, s.window)
	return nil
}

func (c *caller) get() error {
	keys := c.randomKeys(pick(c.Rand, 1, 10, 300))
	s := c.selection(c.keyFilter(keys))
	k, rows := c.queryCall(s)
	if s.guarantee == 0 {
		k.route, k.body["id"] = "entities/get", keys
		delete(k.body, "filter")
		delete(k.body, "exprParams")
	}
	c.readRows(k, s, rows, s.window)
	return nil
}

func (c *caller) count() error {
	m, s := c.model, c.selection(c.optionalFilter())
	s.fields = []string{"count(*)"}
	k, rows := c.queryCall(s)
	c.read(k, func(o *outcome, _ settings) error {
		got, err := rows()
		if err != nil || len(got) != 1 {
			return fmt.Errorf("the reply has %d rows: %v", len(got), err)
		}
		n, _ := got[0]["count(*)"].(int64)
		return m.checkRowCount(s.window(o), s.filter, int(n))
	})
	return nil
}

func (c *caller) statistics() error {
	m := c.model
	var reply data[struct{ RowCount int }]
	o := c.send(call{text: "statistics", route: "collections/get_stats", reply: &reply, grpc: func(ctx context.Context, api stub) (any, error) {
		result, err := api.GetCollectionStatistics(ctx, &milvuspb.GetCollectionStatisticsRequest{CollectionName: m.name})
		for _, pair := range result.GetStats() {
			if pair.Key == "row_count" {
				reply.Data.RowCount, err = strconv.Atoi(pair.Value)
			}
		}
		return result, err
	}})
	m.expect(func() error {
		return m.explain(o, false, func(o *outcome, _ settings) error { return m.checkRowCount(strong(o), filter{}, reply.Data.RowCount) })
	})
	return nil
}

// probe reads a collection that is being created, whose content is not known yet.
func (c *caller) probe(name string) error {
	o := c.send(call{text: "probe " + name, grpc: func(ctx context.Context, api stub) (any, error) {
		return api.Query(ctx, &milvuspb.QueryRequest{CollectionName: name, OutputFields: []string{"count(*)"}})
	}})
	switch code := codeOf(o.err); {
	case code == codeNoCollection, code == codeReleased:
		return nil
	case code == codeUnavailable && strings.Contains(o.err.Error(), "is being restored"):
		return nil
	}
	return o.failure()
}

// iterate pages through a query as pymilvus's iterator does, with writes between the
// pages. Every page must show the snapshot of the first call, less the rows deleted since.
func (c *caller) iterate() error {
	f := c.optionalFilter()
	s := c.selection(f)
	s.limit, s.params["iterator"], s.params["reduce_stop_for_best"] = 1, true, true
	if s.level == commonpb.ConsistencyLevel_Customized || s.guarantee != 0 {
		// An iterator uses the guarantee timestamp to name its snapshot.
		s.level, s.guarantee = commonpb.ConsistencyLevel_Strong, 0
		delete(s.params, "tracks_reads")
	}
	k, rows := c.queryCall(s)
	first := c.readRows(k, s, rows, s.window)
	if first.err != nil {
		return nil
	}
	snapshot := s.window(first)
	s.guarantee, s.limit = first.timestamp, max(2, c.model.spec.keyspace/pick(c.Rand, 3, 8))
	for range 12 {
		k, rows := c.queryCall(s)
		o := c.readRows(k, s, rows, func(o *outcome) window {
			w, page := snapshot, s.window(o)
			w.deletesFrom, w.deletesTo = page.deletesFrom, page.deletesTo
			return w
		})
		got, err := rows()
		if o.err != nil || err != nil || len(got) < s.limit {
			return nil // verify reports the error
		}
		s.filter = f.after(got[len(got)-1][keyField])
		if err := pick(c.Rand, c.insert, c.upsert, c.upsert, c.deleteKeys, c.flush, c.compact)(); err != nil {
			return err
		}
	}
	return nil
}

// after narrows a filter to the keys above one.
func (f filter) after(key any) filter {
	narrowed := f
	narrowed.text = keyField + " > " + spell(key)
	if f.text != "" {
		narrowed.text = "(" + f.text + ") and " + narrowed.text
	}
	narrowed.test = func(row object) truth {
		if f.passes(row) && compareKeys(row[keyField], key) > 0 {
			return yes
		}
		return no
	}
	return narrowed
}

func (m *model) checkRowCount(w window, f filter, got int) error {
	candidates, least := m.candidates(w, f), 0
	for _, c := range candidates {
		if c.certain {
			least++
		}
	}
	return checkCount(got, least, len(candidates))
}

// checkQuery requires the rows to be a page of those that pass, in the order of their keys.
func (m *model) checkQuery(w window, s selection, rows []object) error {
	candidates := m.candidates(w, s.filter)
	slices.SortFunc(candidates, func(a, b candidate) int { return compareKeys(a.key, b.key) })
	ranking := map[any]ranked{}
	for i, c := range candidates {
		ranking[c.key] = ranked{c, float64(i), float64(i)}
	}
	var positions []float64
	for _, row := range rows {
		c := ranking[row[keyField]]
		if len(matching(c.versions, row, s.fields)) == 0 {
			return m.wrongRow(row)
		}
		positions = append(positions, c.best)
	}
	return m.checkPage(ranking, s, rows, positions, true)
}

// matching returns the versions of which row has exactly the fields asked for.
func matching(versions []*version, row object, fields []string) (same []*version) {
	got := maps.Clone(row)
	maps.DeleteFunc(got, func(_ string, v any) bool { return v == nil })
	for _, v := range versions {
		want := v.row
		if fields[0] != "*" {
			want = maps.Clone(want)
			maps.DeleteFunc(want, func(name string, _ any) bool { return !slices.Contains(fields, name) })
		}
		if maps.EqualFunc(got, want, equalValues) {
			same = append(same, v)
		}
	}
	return same
}

func equalValues(a, b any) bool {
	if x, ok := a.([]float32); ok {
		y, _ := b.([]float32)
		return slices.Equal(x, y) // reflection is too slow for vectors
	}
	return reflect.DeepEqual(a, b)
}

func (m *model) wrongRow(row object) error {
	return fmt.Errorf("the reply has the row %s, which is not a visible version that passes the filter\n%s", describeRow(row), m.history(row[keyField]))
}

// ranked is a candidate, and the bounds of its position in an answer's order.
type ranked struct {
	candidate
	best, worst float64
}

// checkPage requires rows, which are at the given positions, to be distinct, in order,
// and as many as the limit and the offset imply. If exact, none may have been skipped.
func (m *model) checkPage(ranking map[any]ranked, s selection, rows []object, positions []float64, exact bool) error {
	if !slices.IsSorted(positions) {
		return fmt.Errorf("the rows are out of order: %.500s", fmt.Sprint(positions))
	}
	if s.limit > 0 && len(rows) > s.limit {
		return fmt.Errorf("the reply has %d rows", len(rows))
	}
	returned := map[any]bool{}
	for _, row := range rows {
		if returned[row[keyField]] {
			return fmt.Errorf("the reply lists a key twice: %s", m.history(row[keyField]))
		}
		returned[row[keyField]] = true
	}
	full := s.limit > 0 && len(rows) == s.limit
	var missing []any // rows that only the offset can account for
	skippable := 0    // rows that the offset may have skipped
	for key, c := range ranking {
		if returned[key] {
			continue
		}
		early := !exact || len(rows) == 0 || c.best <= positions[0]
		if early {
			skippable++
		}
		if c.certain && (!full || exact && c.worst < positions[len(rows)-1]) {
			missing = append(missing, key)
			if !early || len(missing) > s.offset {
				return fmt.Errorf("the reply has %d rows of %d candidates, and lacks one at position %v\n%s", len(rows), len(ranking), c.worst, m.history(key))
			}
		}
	}
	if len(rows) > 0 && skippable < s.offset {
		return fmt.Errorf("at most %d rows come before the first in the reply", skippable)
	}
	return nil
}
