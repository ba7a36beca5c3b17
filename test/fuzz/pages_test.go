package fuzz

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// sortableField draws the key, or a field that is a plain scalar and not so long that its values could pass a limit on memory.
func (c *caller) sortableField() string {
	names := []string{keyField}
	for _, f := range c.model.spec.fields {
		if f.kind <= schemapb.DataType_Double || f.kind == schemapb.DataType_VarChar && f.maxLength <= 200 {
			names = append(names, f.name, f.name)
		}
	}
	return pick(c.Rand, names...)
}

// compareScalars orders two values of one field, with null last.
func compareScalars(a, b any) int {
	rank := map[any]int{false: -1, nil: 1}
	if a == nil || b == nil {
		return rank[a] - rank[b]
	}
	switch a := a.(type) {
	case bool:
		return rank[a] - rank[b]
	case float64:
		return cmp.Compare(a, b.(float64))
	}
	return compareKeys(a, b)
}

func (c *caller) orderedQuery() error {
	m, s := c.model, c.selection(c.optionalFilter())
	c.page(&s, 1, 10, 100, maxLimit)
	name, sign := c.sortableField(), pick(c.Rand, 1, -1)
	order := name + map[int]string{1: "", -1: ":desc"}[sign]
	k, rows := c.queryCall(s)
	s.params["order_by_fields"], k.body["orderByFields"], k.text = order, []string{order}, k.text+" by "+order
	c.read(k, func(o *outcome, _ settings) error {
		got, err := rows()
		if err != nil {
			return err
		}
		return m.checkOrdered(s.window(o), s, got, func(a, b *version) int {
			return cmp.Or(sign*compareScalars(a.row[name], b.row[name]), compareKeys(a.row[keyField], b.row[keyField]))
		})
	})
	return nil
}

// checkOrdered requires the rows to be a page of those that pass, in an order.
func (m *model) checkOrdered(w window, s selection, rows []object, order func(a, b *version) int) error {
	candidates := m.candidates(w, s.filter)
	var all []*version
	for _, c := range candidates {
		all = append(all, c.versions...)
	}
	slices.SortFunc(all, order)
	position := func(v *version) float64 {
		i, _ := slices.BinarySearchFunc(all, v, order)
		return float64(i)
	}
	ranking := map[any]ranked{}
	for _, c := range candidates {
		places := convert(c.versions, position)
		ranking[c.key] = ranked{c, slices.Min(places), slices.Max(places)}
	}
	var positions []float64
	for _, row := range rows {
		places := convert(matching(ranking[row[keyField]].versions, row, s.fields), position)
		if len(places) == 0 {
			return m.wrongRow(row)
		}
		if slices.Min(places) != slices.Max(places) { // The output fields do not show which version this is.
			return nil
		}
		positions = append(positions, places[0])
	}
	return m.checkPage(ranking, s, rows, positions, true)
}

// facets counts the rows of each value of a field.
func (c *caller) facets() error {
	m, s, name := c.model, c.selection(c.optionalFilter()), c.sortableField()
	s.fields, s.params["group_by_fields"] = []string{name, "count(*)"}, name
	k, rows := c.queryCall(s)
	o := c.send(k)
	m.expect(func() error {
		least, most := map[any]int{}, map[any]int{}
		for _, c := range m.candidates(s.window(o), s.filter) {
			values := map[any]bool{}
			for _, v := range c.versions {
				values[v.row[name]] = true
			}
			for value := range values {
				most[value]++
				if c.certain && len(values) == 1 {
					least[value]++
				}
			}
		}
		if len(most) > maxLimit && o.err != nil && strings.Contains(o.err.Error(), "groups") {
			return nil
		}
		return m.explain(o, true, func(*outcome, settings) error {
			got, err := rows()
			return cmp.Or(err, checkFacets(got, name, least, most))
		})
	})
	return nil
}

func checkFacets(rows []object, name string, least, most map[any]int) error {
	counts := map[any]int{}
	for value := range most {
		counts[value] = 0
	}
	for i, row := range rows {
		if i > 0 && compareScalars(rows[i-1][name], row[name]) >= 0 {
			return fmt.Errorf("the group of %v is repeated or out of order", row[name])
		}
		counts[row[name]] = int(row["count(*)"].(int64))
	}
	for value, n := range counts {
		if err := checkCount(n, least[value], most[value]); err != nil {
			return fmt.Errorf("in the group of %v: %w", value, err)
		}
	}
	return nil
}

// groupedSearch asks for the best row of each value of a field.
func (c *caller) groupedSearch() error {
	s, name := c.randomSearch(), c.sortableField()
	s.vectors, s.limit, s.offset = s.vectors[:1], pick(c.Rand, 1, 3, 10, 100), 0
	s.params["group_by_field"] = name
	if s.fields[0] != "*" {
		s.fields = append(s.fields, name)
	}
	s.narrow = func(candidates []candidate, got hits, metric string) ([]candidate, error) {
		leaders := map[any]float64{}
		for i, row := range got.rows {
			leaders[row[name]] = distance(metric, float64(got.scores[i]))
		}
		if len(leaders) != len(got.rows) {
			return nil, fmt.Errorf("the reply's %d rows are of %d groups", len(got.rows), len(leaders))
		}
		// A row may be left out if its group is listed with a row that may be nearer.
		for i, c := range candidates {
			candidates[i].certain = c.certain && !slices.ContainsFunc(c.versions, func(v *version) bool {
				leader, listed := leaders[v.row[name]]
				_, greatest := s.distanceBounds(metric, s.vectors[0], v)
				return listed && (!s.exact || leader <= greatest)
			})
		}
		return candidates, nil
	}
	c.runSearch(s)
	return nil
}

// searchByID searches near a row, which may not exist.
func (c *caller) searchByID() error {
	s, key := c.randomSearch(), c.randomKeys(1)[0]
	s.vectors, s.like = s.vectors[:1], key
	c.runSearch(s)
	return nil
}

// checkSearchByID judges such a search as one for the vector of some version that it may have seen.
func (m *model) checkSearchByID(o *outcome, s search, check func(search) error) error {
	versions, absent := s.window(o).visible(m.rows[s.like])
	if absent && o.err != nil && strings.Contains(o.err.Error(), "no row has it") {
		return nil
	}
	if o.err != nil || o.ended >= m.doubtful {
		return check(s)
	}
	err := fmt.Errorf("%v\nthe search succeeded, but %s", o, m.history(s.like))
	for i := 0; i < len(versions) && err != nil; i++ {
		s.vectors = [][]float32{versions[i].row[vectorField].([]float32)}
		err = check(s)
	}
	return err
}

// iterateSearch pages through a search, with writes between the pages. Every page must have the nearest
// rows of the first one's snapshot, less those that have been shown or deleted since.
func (c *caller) iterateSearch() error {
	s := c.randomSearch()
	s.vectors, s.limit, s.offset = s.vectors[:1], max(1, c.model.spec.keyspace/pick(c.Rand, 3, 8, 100)), 0
	s.level, s.useDefault, s.guarantee, s.exact = commonpb.ConsistencyLevel_Strong, false, 0, true
	var first *outcome
	cursor, shown := "", map[any]bool{}
	for range 6 {
		earlier := maps.Clone(shown)
		s.params = object{"iterator": true, "search_iter_v2": true, "search_iter_cursor": cursor, "exact": true}
		s.narrow = func(candidates []candidate, _ hits, _ string) ([]candidate, error) {
			return slices.DeleteFunc(candidates, func(c candidate) bool { return earlier[c.key] }), nil
		}
		s.pinned = first
		o, page := c.runSearch(s)
		if o.err != nil || len(page.rows) == 0 {
			return nil // verify reports the error
		}
		for _, row := range page.rows {
			shown[row[keyField]] = true
		}
		first, cursor = cmp.Or(first, o), page.cursor
		if err := pick(c.Rand, c.insert, c.upsert, c.upsert, c.deleteKeys, c.flush, c.compact)(); err != nil {
			return err
		}
	}
	return nil
}

// window returns what the search's level promises, or that of its iterator's first page.
func (s search) window(o *outcome) window {
	w := s.selection.window(o)
	if s.pinned != nil {
		first := s.selection.window(s.pinned)
		w.from, w.to, w.snapshot = first.from, first.to, first.snapshot
	}
	return w
}

func toIDs(key any) *schemapb.IDs {
	if text, ok := key.(string); ok {
		return &schemapb.IDs{IdField: &schemapb.IDs_StrId{StrId: &schemapb.StringArray{Data: []string{text}}}}
	}
	return &schemapb.IDs{IdField: &schemapb.IDs_IntId{IntId: &schemapb.LongArray{Data: []int64{key.(int64)}}}}
}
