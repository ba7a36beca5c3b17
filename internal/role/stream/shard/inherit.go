package shard

import (
	"bytes"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// rebase works out what an attempt with an Edit does as the next write of p.
func (c *lateCheck) rebase(a *protocol.Attempt, p *proposal) (rebasedEdit, protocol.Verdict) {
	if a.Edit.Inherits {
		return c.rebaseUpsert(a)
	}
	return c.rebaseEdit(a, p)
}

// rebaseUpsert is rebaseEdit for whole rows that inherit some integer attributes from the rows that they replace.
// Unlike an edit, it lists a key that has been taken down. That row inherits a null.
func (c *lateCheck) rebaseUpsert(a *protocol.Attempt) (rebasedEdit, protocol.Verdict) {
	sent := &a.Write.Rows
	later, work, ok := c.lastChangesOrStale(a.Edit.ReadAt, sent.Keys)
	if !ok {
		return rebasedEdit{}, protocol.Stale
	}
	changed := changedRows(sent.Keys, later)
	result, size := rebasedEdit{work: work + sent.Len()}, 0
	for i := sent.Len() - 1; i >= 0 && len(changed) > 0; i-- { // Of a key's rows, the last counts.
		row := sent.Row(i)
		state, found := changed[row.Key]
		delete(changed, row.Key)
		if !found {
			continue
		}
		attrs := inherited(a, row.Attrs, state.row.Attrs)
		if bytes.Equal(attrs, row.Attrs) {
			continue
		}
		size += row.Size()
		if size > maxRepatchedBytes {
			return rebasedEdit{work: maxCheckedKeys}, protocol.Stale
		}
		row.Attrs = attrs
		result.replaced = append(result.replaced, row.Key)
		result.rows.Append(row)
	}
	return result, protocol.Applied
}

// inherited returns the attributes of one of an attempt's rows, given those of the row that it replaces.
func inherited(a *protocol.Attempt, attrs, replaced []byte) []byte {
	set := func(attr int, v schema.Value) {
		if v.Int != schema.Attr(attrs, attr).Int {
			attrs = schema.WithAttr(attrs, attr, v)
		}
	}
	if attr := a.Edit.Inherited; attr >= 0 {
		set(attr, schema.Attr(replaced, attr))
	}
	if attr := int(a.Guard.ListedAtAttr); attr != 0 && a.Guard.IsImport() {
		set(attr, schema.ListedByImport(replaced, attr, int64(a.Guard.AsOf)))
	}
	return attrs
}
