package fuzz

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

// keyRun returns n keys that follow one another in the keyspace. With auto IDs, the
// keyspace is the keys that the server has most recently chosen.
func (c *caller) keyRun(n int) (keys []any) {
	m := c.model
	m.mu.Lock()
	defer m.mu.Unlock()
	first := c.IntN(m.spec.keyspace)
	for i := first; i < first+n; i++ {
		if recent := min(len(m.autoIDs), m.spec.keyspace); recent > 0 {
			keys = append(keys, m.autoIDs[len(m.autoIDs)-1-i%recent])
		} else if m.spec.autoID {
			keys = append(keys, m.spec.nthKey(0)) // the server never chooses this one
		} else {
			keys = append(keys, m.spec.nthKey(i%m.spec.keyspace))
		}
	}
	return keys
}

// randomKeys returns 1 to most keys, which may repeat, and need not exist.
func (c *caller) randomKeys(most int) (keys []any) {
	for range 1 + c.IntN(most) {
		keys = append(keys, c.keyRun(1)...)
	}
	return keys
}

func (c *caller) insert() error { return c.put("insert", c.randomKeys(pick(c.Rand, 1, 10, 60))) }

func (c *caller) upsert() error { return c.put("upsert", c.randomKeys(pick(c.Rand, 1, 10, 60))) }

// bulkInsert writes up to the whole keyspace, in one call or several.
func (c *caller) bulkInsert() error {
	s, verb := c.model.spec, "insert"
	if s.autoID && len(c.model.rows) > 2*s.keyspace {
		verb = "upsert" // inserts would grow the collection without bound
	}
	keys := c.keyRun(max(1, s.keyspace/pick(c.Rand, 1, 2, 5)))
	for batch := range slices.Chunk(keys, pick(c.Rand, 300, 2000, 30000)) {
		if err := c.put(verb, batch); err != nil {
			return err
		}
	}
	return nil
}

// put writes a random row for each key. An insert with auto IDs ignores the keys.
func (c *caller) put(verb string, keys []any) error {
	c.putRows(verb, c.randomRows(verb, keys))
	return nil
}

func (c *caller) randomRows(verb string, keys []any) []object {
	s := c.model.spec
	return convert(keys, func(key any) object {
		row := s.randomRow(c.Rand)
		if !s.autoID || verb == "upsert" {
			row[keyField] = key
		}
		return row
	})
}

// repeatWrites sends the same insert and the same delete several times over. Each was
// acknowledged before the next was sent, so none may be mistaken for a retry.
func (c *caller) repeatWrites() error {
	keys, verb := c.randomKeys(10), pick(c.Rand, "insert", "upsert")
	rows, which := c.randomRows(verb, keys), c.keyFilter(keys)
	check := selection{filter: which, fields: []string{"*"}}
	for range 5 {
		if oneIn(c.Rand, 2) {
			c.putRows(verb, rows)
		} else {
			c.deleteListed(keys, which)
		}
		k, result := c.queryCall(check)
		c.readRows(k, check, result, check.window)
	}
	return nil
}

func (c *caller) putRows(verb string, rows []object) *outcome {
	m, s := c.model, c.model.spec
	keys := convert(rows, func(row object) any { return row[keyField] })
	chosenByServer := keys[0] == nil
	text := fmt.Sprintf("%s %d rows %.200s", verb, len(rows), encodeJSON(keys[:min(len(keys), 60)]))
	if chosenByServer {
		text = fmt.Sprintf("insert %d rows with auto IDs", len(rows))
	}
	var result *milvuspb.MutationResult
	var reply data[map[string]json.RawMessage]
	o := c.write(call{
		text: text, route: "entities/" + verb, body: object{"data": rows, "partitionName": c.partition}, reply: &reply,
		grpc: func(ctx context.Context, api stub) (_ any, err error) {
			if verb == "upsert" {
				result, err = api.Upsert(ctx, &milvuspb.UpsertRequest{CollectionName: m.name, PartitionName: c.partition, FieldsData: s.toColumns(rows), NumRows: uint32(len(rows))})
			} else {
				result, err = api.Insert(ctx, &milvuspb.InsertRequest{CollectionName: m.name, FieldsData: s.toColumns(rows), NumRows: uint32(len(rows))})
			}
			return result, err
		},
	}, putRows, func(o *outcome) error {
		ids := fromIDs(result.GetIDs())
		if o.rest {
			ids, _ = decodeJSON(reply.Data[verb+"Ids"]).([]any)
		}
		if o.err != nil && chosenByServer {
			m.doubtful = min(m.doubtful, o.sent)
			return nil
		}
		if o.err != nil {
			ids = keys
		}
		if len(ids) != len(rows) || !chosenByServer && !slices.Equal(ids, keys) {
			return fmt.Errorf("the reply lists the keys %.300s", encodeJSON(ids))
		}
		stored := convert(rows, maps.Clone)
		for i, row := range stored {
			row[keyField] = ids[i]
			s.fillDefaults(row)
		}
		if chosenByServer {
			if err := m.addAutoIDs(ids); err != nil {
				return err
			}
		}
		m.put(o, stored)
		return nil
	})
	m.expect(func() error { return m.checkBans(o, keys) })
	return o
}

// addAutoIDs requires that no row has had any of the keys.
func (m *model) addAutoIDs(ids []any) error {
	for _, id := range ids {
		if _, used := m.rows[id]; used {
			return fmt.Errorf("an auto ID was given out twice: %s", m.history(id))
		}
		m.rows[id] = nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.autoIDs = append(m.autoIDs, ids...)
	return nil
}

func (c *caller) deleteKeys() error {
	keys := c.randomKeys(pick(c.Rand, 1, 10, 60))
	c.deleteListed(keys, c.keyFilter(keys))
	return nil
}

func (c *caller) bulkDelete() error {
	keys := c.keyRun(max(1, c.model.spec.keyspace/pick(c.Rand, 1, 2, 5)))
	c.deleteListed(keys, c.keyFilter(keys))
	return nil
}

func (c *caller) deleteListed(keys []any, which filter) {
	m := c.model
	c.delete(which, deleteKeys, func(o *outcome, deleted int) error {
		distinct := map[any]bool{}
		for _, key := range keys {
			markDeleted(o, m.rows[key], true)
			distinct[key] = true
		}
		if o.err != nil {
			return nil
		}
		return checkCount(deleted, len(distinct), len(distinct))
	})
}

func (c *caller) deleteByFilter() error {
	c.deleteWhere(c.randomFilter())
	return nil
}

func (c *caller) deleteWhere(f filter) {
	m := c.model
	c.delete(f, deleteMatching, func(o *outcome, deleted int) error {
		least, most := m.deleteMatching(o, f)
		// A filter on the key may amount to a list of keys, which are counted even if absent.
		if f.usesKey || o.err != nil || m.doubtful < o.ended {
			return nil
		}
		return checkCount(deleted, least, most)
	})
}

func (c *caller) delete(f filter, kind writeKind, apply func(o *outcome, deleted int) error) {
	var result *milvuspb.MutationResult
	var reply data[struct{ DeleteCount int }]
	m := c.model
	o := c.write(call{
		text: fmt.Sprint("delete ", f), route: "entities/delete", body: object{"filter": f.text, "exprParams": f.templates}, reply: &reply,
		grpc: func(ctx context.Context, api stub) (_ any, err error) {
			result, err = api.Delete(ctx, &milvuspb.DeleteRequest{CollectionName: c.model.name, Expr: f.text, ExprTemplateValues: toTemplates(f.templates)})
			return result, err
		},
	}, kind, func(o *outcome) error { return apply(o, reply.Data.DeleteCount+int(result.GetDeleteCnt())) })
	m.expect(func() error { return m.checkAbsent(o, f) })
}

// absentFields returns the fields for which a delete was refused because no row has them.
func absentFields(err error) []string {
	_, names, found := strings.Cut(fmt.Sprint(err), "no row has the field ")
	if !found {
		return nil
	}
	names, _, _ = strings.Cut(names, ", and the delete")
	return strings.Split(names, " or ")
}

// checkAbsent checks that each field which a refused delete names is in its filter, and may indeed have been in no row.
func (m *model) checkAbsent(o *outcome, f filter) error {
	for _, name := range absentFields(o.err) {
		i := slices.IndexFunc(f.operands, func(o operand) bool { return o.text == name })
		if i < 0 {
			return fmt.Errorf("%v\nthe filter has no field %s", o, name)
		}
		has := filter{test: f.operands[i].where("", func(v any) bool { return v != nil }).test}
		if o.ended < m.doubtful && m.checkRowCount(strong(o), has, 0) != nil {
			return fmt.Errorf("%v\nsome row has the field %s", o, name)
		}
	}
	return nil
}

// empty deletes every row, but for any that the background caller adds meanwhile.
func (c *caller) empty() error {
	if err := c.model.verify(); err != nil {
		return err
	}
	switch c.IntN(3) {
	case 0:
		keys := slices.SortedFunc(maps.Keys(c.model.rows), compareKeys)
		c.deleteListed(keys, c.keyFilter(keys))
	case 1:
		c.deleteWhere(filter{text: keyField + " >= " + spell(c.model.spec.nthKey(0)), usesKey: true})
	default:
		c.truncate()
	}
	return nil
}

func (c *caller) truncate() {
	m := c.model
	c.round.count("truncates", 1)
	c.write(call{text: "truncate", route: "collections/truncate", grpc: func(ctx context.Context, api stub) (any, error) {
		return api.TruncateCollection(ctx, &milvuspb.TruncateCollectionRequest{CollectionName: m.name})
	}}, deleteMatching, func(o *outcome) error {
		m.deleteMatching(o, filter{})
		return nil
	})
}

// growAndShrink fills the collection and seals it, shrinks it until it has no sealed
// rows at all, and fills it again. The background caller only reads meanwhile, since
// any row that it wrote would keep a region alive.
func (c *caller) growAndShrink() error {
	c.stopBackground()
	defer c.startBackground()
	defer c.repeat(5*time.Millisecond, (*caller).search)()
	countRegions := func() error {
		regions, err := c.regions()
		c.round.count(fmt.Sprintf("regions before shrinking: %s", []string{"0", "1", "2 or more"}[min(regions, 2)]), 1)
		return err
	}
	// A row that arrives after the last seal is still growing when the last region goes.
	removeRegions := func() error {
		return c.compactWhile(func() bool {
			if !oneIn(c.Rand, 3) {
				c.putRows("insert", c.randomRows("insert", c.randomKeys(10)))
			}
			return true
		})
	}
	for _, step := range []func() error{
		c.bulkInsert, c.bulkInsert, c.compact, countRegions, c.insert, c.search, c.empty, c.search, removeRegions, c.search, c.count,
		c.insert, c.search, c.bulkInsert, c.search,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func compareKeys(a, b any) int {
	order, _ := compareValues(a, b)
	return order
}

func checkCount(got, least, most int) error {
	if got < least || got > most {
		return fmt.Errorf("the count is %d, and should be from %d to %d", got, least, most)
	}
	return nil
}
