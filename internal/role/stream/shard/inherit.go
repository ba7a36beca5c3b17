package shard

import (
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// rebase works out what an attempt with an Edit does as the next write of p.
func (c *lateCheck) rebase(a *protocol.Attempt, p *proposal) (rebasedEdit, protocol.Verdict) {
	if a.Edit.Inherits {
		return c.rebaseUpsert(a.Edit, &a.Write.Rows)
	}
	return c.rebaseEdit(a.Edit, p)
}

// rebaseUpsert is rebaseEdit for whole rows that inherit one integer attribute from the rows that they replace.
// Unlike an edit, it lists a key that has been taken down. That row inherits a null.
func (c *lateCheck) rebaseUpsert(edit *protocol.Edit, sent *schema.Rows) (rebasedEdit, protocol.Verdict) {
	later, work, ok := c.leader.changesAfter(edit.ReadAt, c.entry)
	if !ok {
		return rebasedEdit{}, protocol.Stale
	}
	changed := changedRows(sent.Keys, later)
	result, size := rebasedEdit{work: work + sent.Len()}, 0
	for i := sent.Len() - 1; i >= 0 && len(changed) > 0; i-- { // Of a key's rows, the last counts.
		row := sent.Row(i)
		state, found := changed[row.Key]
		delete(changed, row.Key)
		inherited := schema.Attr(state.row.Attrs, edit.Inherited)
		if !found || inherited.Int == schema.Attr(row.Attrs, edit.Inherited).Int {
			continue
		}
		size += row.Size()
		if size > maxRepatchedBytes {
			return rebasedEdit{work: maxCheckedKeys}, protocol.Stale
		}
		row.Attrs = schema.WithAttr(row.Attrs, edit.Inherited, inherited)
		result.replaced = append(result.replaced, row.Key)
		result.rows.Append(row)
	}
	return result, protocol.Applied
}
