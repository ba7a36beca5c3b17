package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// The names under which a run counts what became of edits.
const (
	editsMerged      = "rows edited that had changed since they were read"
	editsAfterDelete = "rows not edited because deleted since they were read"
	editsOutdated    = "rows not edited because their version was newer"
	editsInserted    = "rows inserted by an edit"
	editsStale       = "edits that a shard called stale"
)

// The attributes that edits set. An insert leaves them all null.
const (
	editorAttr  = iota // the number of the last edit
	versionAttr        // what a version test compares
	firstAttr          // this and the next hold the number of the last edit that set them
	attrs       = firstAttr + 2
)

// writerOf returns the number of the write that left a row as it is.
func writerOf(row schema.Row) int {
	if editor := schema.Attr(row.Attrs, editorAttr); !editor.Null() {
		return int(editor.Int)
	}
	return int(row.Vector[0])
}

// callEdits is a gateway that reads rows, waits a little or a long time, and then sends an edit of them.
func (l *load) callEdits() {
	if l.stopped {
		return
	}
	l.after(time.Duration(l.rand.ExpFloat64()*float64(2*l.shape.callEvery)), l.callEdits)
	g := pick(l.world, l.doors...)
	g.query(pick(l.world, strong, bounded), func(a answer, err error) {
		if err == nil {
			l.after(l.upTo(pick(l.world, time.Millisecond, 200*time.Millisecond, 3*time.Second)), func() { l.edit(g, a) })
		}
	})
}

func (l *load) edit(g door, read answer) {
	if l.stopped {
		return
	}
	x := l.model.newWrite(nil, nil)
	edit := l.drawEdit(x.number)
	found := map[schema.Key]schema.Row{}
	for _, key := range edit.Patches.Keys {
		if _, ok := read.rows[key]; ok {
			live, _ := l.model.at(key, read.snapshot)
			found[key] = live.row
		}
	}
	var err error
	x.Write, err = shardclient.NewEdit(edit, found, nil, read.snapshot, l.shape.shards)
	if err != nil {
		l.fail("an edit could not be made: %v", err)
	}
	if l.shape.versions {
		x.Retry.Version.Field = versionField
	}
	if l.chance(0.3) { // The edit is repeated under its ID, and must get the same answer.
		binary.LittleEndian.PutUint64(x.Retry.ID[:], uint64(x.number+1))
		x.Retry.Expiry = hlc.At(epoch.Add(l.now + time.Minute))
		l.after(l.upTo(pick(l.world, 10*time.Millisecond, 6*time.Second)), func() {
			if !x.refused && !l.stopped {
				pick(l.world, l.doors...).write(x, func(error) {})
			}
		})
	}
	g.write(x, func(error) {})
}

// drawEdit returns an edit of one attribute of some different keys.
func (w *world) drawEdit(number int) *schema.Edit {
	field := firstAttr + w.rand.IntN(2)
	edit := &schema.Edit{Ops: []schema.FieldOp{{Attr: editorAttr}, {Attr: field}}}
	keys := w.someKeys()
	if w.chance(0.4) || w.shape.versions {
		edit.Version = schema.VersionTest{Compare: schema.GreaterVersion, Op: len(edit.Ops)}
		edit.Ops = append(edit.Ops, schema.FieldOp{Attr: versionAttr})
		edit.OnMissing = pick(w, schema.SkipMissing, schema.SkipMissing, schema.FailMissing, schema.InsertMissing)
	}
	if w.shape.versions {
		edit.OnMissing = schema.InsertMissing
	}
	slices.SortFunc(keys, schema.Key.Compare)
	for _, key := range slices.Compact(keys) {
		values := make([]schema.Value, attrs)
		values[editorAttr] = schema.Value{Type: schema.Int64, Int: int64(number)}
		values[field] = values[editorAttr]
		if edit.Version.Compare != schema.AnyVersion {
			values[versionAttr] = schema.Value{Type: schema.Int64, Int: w.rand.Int64N(4)}
		}
		patch := schema.Row{Key: key, Attrs: schema.AppendAttrs(nil, values)}
		if edit.OnMissing == schema.InsertMissing {
			patch.Vector = []float32{float32(number), 1000 * w.rand.Float32(), 1000 * w.rand.Float32(), 1}
		}
		edit.Patches.Append(patch)
	}
	return edit
}

// checkEdit checks that c, a shard's part of x that is about to join the history, is what x makes of the rows as they now are.
func (m *model) checkEdit(x *write, shard int, c *growing.Change) {
	edit := x.Edits[shard]
	for i, key := range edit.Patches.Keys {
		want, written := m.edited(&edit.Edit, edit.Patches.Row(i))
		j := slices.Index(c.Rows.Keys, key)
		if written != (j >= 0) {
			m.w.fail("promise 16: edit %d of key %v at %v should have written it: %v, and did: %v", x.number, key, c.Time, written, j >= 0)
		}
		if written && (!slices.Equal(want.Attrs, c.Rows.Attrs[j]) || !slices.Equal(want.Vector, c.Rows.Row(j).Vector)) {
			m.w.fail("promise 16: edit %d wrote %v at %v, and should have written %v", x.number, c.Rows.Row(j), c.Time, want)
		}
		read, later := m.at(key, edit.ReadAt)
		live, _ := m.at(key, c.Time)
		switch {
		case live == nil && edit.OnMissing == schema.FailMissing:
			m.w.fail("promise 16: edit %d needs every row, and applied without key %v", x.number, key)
		case live == nil && written:
			m.w.counts[editsInserted]++
		case live == nil && read != nil:
			m.w.counts[editsAfterDelete]++
		case live != nil && !written:
			m.w.counts[editsOutdated]++
		case live != nil && len(later) > 0:
			m.w.counts[editsMerged]++
		}
	}
}

// edited returns the row that a patch should leave, and whether it should be written. It does not use schema.Edit.Apply.
func (m *model) edited(edit *schema.Edit, patch schema.Row) (_ schema.Row, written bool) {
	live, _ := m.at(patch.Key, hlc.Max)
	if live == nil {
		return patch, edit.OnMissing == schema.InsertMissing && m.isRelistedBy(patch)
	}
	values := make([]schema.Value, attrs)
	for attr := range values {
		values[attr] = schema.Attr(live.row.Attrs, attr)
	}
	stored := values[versionAttr]
	for _, op := range edit.Ops {
		values[op.Attr] = schema.Attr(patch.Attrs, op.Attr)
	}
	row := schema.Row{Key: patch.Key, Vector: live.row.Vector, Attrs: schema.AppendAttrs(nil, values)}
	if len(patch.Vector) > 0 {
		row.Vector = patch.Vector
	}
	return row, edit.Version.Compare == schema.AnyVersion || stored.Null() || values[versionAttr].Int > stored.Int
}

// checkEditReply checks that a client is told of exactly the keys that x did not change.
func (m *model) checkEditReply(x *write) {
	for _, edit := range x.Edits {
		if edit == nil {
			continue
		}
		for _, key := range edit.Patches.Keys {
			applied := slices.ContainsFunc(m.versions[key], func(v version) bool { return v.write == x })
			if applied == slices.Contains(x.skipped, key) {
				m.w.fail("promise 16: edit %d was said to skip %v, but for key %v applied is %v", x.number, x.skipped, key, applied)
			}
			read, later := m.at(key, edit.ReadAt)
			alwaysLive := read != nil && !slices.ContainsFunc(later, func(v version) bool { return v.deleted })
			if !applied && alwaysLive && edit.Version.Compare == schema.AnyVersion {
				m.w.fail("promise 16: edit %d skipped key %v, which has a row", x.number, key)
			}
		}
	}
}
