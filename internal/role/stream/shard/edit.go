package shard

import (
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// An edit arrives with its results as of the snapshot that the gateway read. The leader holds every later change, committed
// or not, so it patches again the rows that have changed since. The log then holds ordinary rows, and no other
// replica sees a patch. See journal/log/edit-record.md.

// maxRepatchedBytes bounds the rows that one edit has the Raft goroutine patch again. Merging that much JSON takes about 20 ms.
const maxRepatchedBytes = 1 << 20

// amendment turns the rows that an edit arrived with into those that it writes.
type amendment struct {
	replaced []schema.Key // whose rows are dropped
	rows     schema.Rows  // and then added
}

// rebasedEdit is what an edit does at its place in the log.
type rebasedEdit struct {
	amendment
	write   schema.Write // amended
	skipped []schema.Key // or, with a refusal, the keys that caused it
	work    int          // in the units of maxCheckedKeys
}

// keyState is a key's row at the end of the log.
type keyState struct {
	row      schema.Row
	presence schema.Presence
}

// judgeEdit is judgeWithBans for an edit. The guard looks only at the keys that it
// would write, so a series of price changes is not challenged for each listing that has been taken down.
func (c *lateCheck) judgeEdit(a *protocol.Attempt, p *proposal, t hlc.Timestamp, overfull bool) (rebasedEdit, protocol.Verdict) {
	edit, verdict := c.rebase(a, p)
	amended := *a
	if verdict == protocol.Applied {
		edit.write = edit.applyTo(a.Write)
	}
	if verdict == protocol.Applied && !a.Edit.Inherits { // An upsert keeps its keys, and the record's answer has them in the order that was sent.
		amended.Write = edit.write
	}
	if guarded, keys := c.leader.judgeWithBans(&amended, p, t, overfull, c); guarded != protocol.Applied {
		return rebasedEdit{skipped: keys, work: edit.work}, guarded
	}
	if c.past != nil && edit.addsKeyTo(&a.Write) { // The durable record was not asked about that key.
		return rebasedEdit{work: edit.work}, protocol.Stale
	}
	return edit, verdict
}

// addsKeyTo reports whether the amendment writes a key that a write does not.
func (a *amendment) addsKeyTo(w *schema.Write) bool {
	if a.rows.Len() == 0 {
		return false
	}
	return len(without(schema.Write{Deletes: a.rows.Keys}, w.Rows.Keys).Deletes) > 0
}

// rebaseEdit works out what an edit does as the next write of p.
func (c *lateCheck) rebaseEdit(a *protocol.Attempt, p *proposal) (rebasedEdit, protocol.Verdict) {
	edit := a.Edit
	later, work, ok := c.lastChangesOrStale(edit.ReadAt, edit.Patches.Keys)
	if !ok {
		return rebasedEdit{}, protocol.Stale
	}
	changed := changedRows(edit.Patches.Keys, later)
	// A ban that was copied from a backup or another cluster can precede the delete of its row.
	bans := c.leader.bansBefore(p)
	if len(bans) > 0 {
		for _, key := range edit.Patches.Keys {
			if bans.Banned(key) {
				changed[key] = keyState{presence: schema.TakenDown}
			}
		}
	}
	if edit.OnMissing == schema.InsertMissing && !c.findTakenDown(absentKeys(a), changed) {
		return rebasedEdit{work: work}, protocol.Busy
	}
	if verdict := c.findDeleteVersions(a, changed, bans); verdict != protocol.Applied {
		return rebasedEdit{work: work}, verdict
	}
	hasChanged := func(key schema.Key) bool {
		_, found := changed[key]
		return found
	}
	result := rebasedEdit{work: work + edit.Patches.Len()}
	again := edit.Select(hasChanged)
	edited, err := again.Apply(func(key schema.Key) (schema.Row, schema.Presence) {
		result.replaced = append(result.replaced, key)
		return changed[key].row, changed[key].presence
	}, maxRepatchedBytes)
	if overflow, ok := errors.AsType[*schema.OverflowError](err); ok {
		return rebasedEdit{skipped: []schema.Key{overflow.Key}, work: maxCheckedKeys}, protocol.Overflow
	}
	if err != nil {
		return rebasedEdit{work: maxCheckedKeys}, protocol.Stale
	}
	for _, key := range again.Patches.Keys {
		result.work += changed[key].row.Size() / (maxRepatchedBytes / maxCheckedKeys)
	}
	if edit.OnMissing == schema.FailMissing {
		missing := append(slices.DeleteFunc(slices.Clone(edit.Missing), hasChanged), edited.Missing...)
		if len(missing) > 0 {
			return rebasedEdit{skipped: missing, work: result.work}, protocol.RowsMissing
		}
	}
	result.rows = edited.Rows
	result.skipped = append(slices.DeleteFunc(slices.Clone(edit.Skipped), hasChanged), edited.Skipped...)
	return result, protocol.Applied
}

// changedRows returns what some changes last did to each of the keys that they touch.
func changedRows(keys []schema.Key, changes []*growing.Change) map[schema.Key]keyState {
	named, changed := make(map[schema.Key]bool, len(keys)), map[schema.Key]keyState{}
	for _, key := range keys {
		named[key] = true
	}
	for _, change := range changes {
		for _, key := range change.Deletes {
			if named[key] {
				changed[key] = keyState{presence: schema.TakenDown}
			}
		}
		for i, key := range change.Rows.Keys {
			if named[key] {
				changed[key] = keyState{change.Rows.Row(i), schema.Present}
			}
		}
	}
	return changed
}

// findTakenDown adds to known those of some missing keys that it lacks and that have a delete on
// record. It reports false if the durable record must be read first.
func (c *lateCheck) findTakenDown(missing []schema.Key, known map[schema.Key]keyState) bool {
	recorded := map[uint64]bool{}
	if c.past != nil {
		for _, tombstone := range c.past.Down {
			recorded[tombstone.Hash] = true
		}
	}
	for _, key := range missing {
		if _, found := known[key]; found {
			continue
		}
		if _, remembered := c.find(deletedKeys, key.Hash(), 0); remembered || recorded[key.Hash()] {
			known[key] = keyState{presence: schema.TakenDown}
		} else if c.unread(deletedKeys) != 0 {
			c.need(deletedKeys, c.mark(deletedKeys))
			return false
		}
	}
	return true
}

// applyTo returns the amended write. A row keeps its tag if it keeps its vector. Any other gets the zero tag, which names no cell.
func (a *amendment) applyTo(sent schema.Write) schema.Write {
	if len(a.replaced) == 0 {
		return sent
	}
	positions := make(map[schema.Key]int, len(sent.Tags))
	for i := range sent.Tags {
		positions[sent.Rows.Keys[i]] = i
	}
	amended := without(sent, a.replaced)
	for i := range a.rows.Len() {
		row := a.rows.Row(i)
		amended.Rows.Append(row)
		if len(sent.Tags) == 0 {
			continue
		}
		var tag schema.Tag
		if j, found := positions[row.Key]; found && slices.Equal(row.Vector, sent.Rows.Row(j).Vector) {
			tag = sent.Tags[j]
		}
		amended.Tags = append(amended.Tags, tag)
	}
	return amended
}

// leaveOut has the amendment write no row for some keys.
func (a *amendment) leaveOut(keys []schema.Key) {
	a.replaced, a.rows = append(a.replaced, keys...), without(schema.Write{Rows: a.rows}, keys).Rows
}

// Encode implements codec.Encoder.
func (a *amendment) Encode(w *codec.Writer) {
	schema.EncodeKeys(w, a.replaced)
	a.rows.Encode(w)
}

// Decode implements codec.Decoder.
func (a *amendment) Decode(r *codec.Reader) {
	a.replaced = schema.DecodeKeys(r)
	a.rows.Decode(r)
}
