package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file serves a write with a version test to a successor that is being filled. A patch is a current copy if its
// original lives and has its version. That replaces the whole row, even one that the successor has deleted or let expire.
// It needs no guard against retries, since a repeat is judged by the original again. Any other patch is an ordinary edit.

// Edit changes some fields of some rows, atomically on each shard. It returns the
// write's timestamp, and the key of each patch that did not apply.
func (g *Gateway) Edit(ctx context.Context, id catalog.ID, e Edit) (hlc.Timestamp, []schema.Key, error) {
	current := g.State.Catalog()
	def := current.Get(id)
	if e.Version.Compare == schema.AnyVersion || e.OnMissing != schema.InsertMissing || def == nil || e.editsArrays() {
		return g.edit(ctx, id, e)
	}
	original, version := current.OriginalOf(def), def.Schema.Attrs[e.Ops[e.Version.Op].Attr].Name
	if original == nil {
		return g.editAfterSwitch(ctx, def, e)
	}
	if def.Naming.VersionField == "" && current.Allows(compat.Fenced) {
		if err := g.editNaming(ctx, id, func(n *catalog.Naming) { n.VersionField = version }); err != nil {
			return 0, nil, failure.Unavailable.Errorf("cannot record which field holds the copies' versions: %v", err)
		}
	}
	if err := g.addStamps(ctx, original, def); err != nil {
		return 0, nil, err
	}
	p, err := g.pairOf(original.ID, id)
	if err != nil || !p.onlyCopies {
		return g.edit(ctx, id, e)
	}
	return (&copyCall{p, e, version}).run(ctx)
}

// editAfterSwitch allows for a copy that was under way when def took over an alias. Such a write has def's own name.
func (g *Gateway) editAfterSwitch(ctx context.Context, def *catalog.Collection, e Edit) (hlc.Timestamp, []schema.Key, error) {
	for _, old := range g.State.Catalog().Collections {
		if old.Naming.Successor != def.ID || old.AwaitsSwitchTo(def) || attemptOf(ctx).name != def.Name {
			continue
		}
		if p, err := g.pairOf(old.ID, def.ID); err == nil {
			return p.editUnlessEnded(ctx, e)
		}
	}
	return g.edit(ctx, def.ID, e)
}

// editUnlessEnded is an ordinary edit of the successor, except that it creates no row whose original was taken down
// or has expired. The successor may have no record of that.
func (p *pair) editUnlessEnded(ctx context.Context, e Edit) (at hlc.Timestamp, skipped []schema.Key, _ error) {
	keys := sortedKeys(e.Patches.Keys)
	originals, copies, err := p.readBoth(ctx, keys)
	if err == nil {
		keys, err = p.ended(ctx, slices.DeleteFunc(keys, func(key schema.Key) bool { return copies.rows[key] != nil }), originals)
	}
	if err != nil {
		return 0, nil, errNotRead(err)
	}
	ended := keySet(keys)
	if !p.old.GaveNameTo(p.next.Collection) {
		e.ages = p.agesOfLateCopies(&e, originals.rows, copies.rows)
	}
	left := slices.DeleteFunc(slices.Clone(e.Patches.Keys), func(key schema.Key) bool { return !ended[key] })
	e.Edit = e.Select(func(key schema.Key) bool { return !ended[key] })
	if e.Patches.Len() > 0 {
		at, skipped, err = p.g.edit(ctx, p.next.ID, e)
	}
	return at, append(skipped, left...), err
}

// agesOfLateCopies returns the Edit.ages for the patches whose version both collections have already.
func (p *pair) agesOfLateCopies(e *Edit, originals, copies map[schema.Key]*schema.Row) map[schema.Key]schema.Value {
	field, ages := p.next.Schema.Attrs[e.Ops[e.Version.Op].Attr].Name, map[schema.Key]schema.Value{}
	var renewed []schema.Key
	for i, key := range e.Patches.Keys {
		patch, original, stored := e.Patches.Row(i), originals[key], copies[key]
		if original == nil || !p.next.shows(stored) {
			continue
		}
		version, _ := p.old.version(original, field)
		if sameValue(version, p.next.field(stored, field)) && sameValue(version, p.next.field(&patch, field)) {
			ages[key] = p.next.field(stored, schema.WrittenField)
		} else {
			renewed = append(renewed, key)
		}
	}
	for _, key := range renewed { // A key may have several patches.
		delete(ages, key)
	}
	return ages
}

func keepAges(def *catalog.Collection, rows *schema.Rows, ages map[schema.Key]schema.Value) {
	for i, key := range rows.Keys {
		if age, kept := ages[key]; kept {
			rows.Attrs[i] = side{Collection: def}.withField(rows.Row(i), schema.WrittenField, age).Attrs
		}
	}
}

// errNotRead makes a refusal of the failure of a read that precedes a write.
func errNotRead(err error) error {
	if failure.CodeOf(err) == failure.Internal {
		return failure.Unavailable.Errorf("cannot read the rows to compare: %v", err)
	}
	return err
}

func (e *Edit) editsArrays() bool {
	return slices.ContainsFunc(e.Ops, func(op schema.FieldOp) bool {
		return op.Kind == schema.AppendElements || op.Kind == schema.RemoveElements
	})
}

// copyCall is one such write.
type copyCall struct {
	*pair
	edit    Edit
	version string // the field
}

func (c *copyCall) run(ctx context.Context) (at hlc.Timestamp, skipped []schema.Key, err error) {
	rows, readAt, err := c.currentCopies(ctx, c.edit.Patches.Keys)
	if err != nil {
		return 0, nil, err
	}
	current, others := keySet(rows.Keys), c.edit
	others.Edit = c.edit.Select(func(key schema.Key) bool { return !current[key] })
	if others.Patches.Len() > 0 { // These go first, since their guard may refuse the call.
		at, skipped, err = c.editUnlessEnded(ctx, c.replacing(others))
	}
	written := map[schema.Key]bool{}
	if err == nil {
		var t hlc.Timestamp
		t, err = c.write(ctx, rows, readAt, written)
		at = max(at, t)
	}
	if errors.Is(err, ErrDecodeAgain) && at != 0 {
		err = attemptOf(ctx).interrupt(true)
	}
	if err != nil && at != 0 && !errors.Is(err, failure.Unknown) {
		err = shardclient.PartlyApplied(err)
	}
	for _, key := range c.edit.Patches.Keys {
		if current[key] && !written[key] {
			skipped = append(skipped, key)
		}
		delete(written, key) // Only one of a key's patches has applied.
	}
	return at, skipped, err
}

func keySet(keys []schema.Key) map[schema.Key]bool {
	set := make(map[schema.Key]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}

// write stores some current copies, and judges again those whose keys have changed in the successor since it was read.
// A key that is banned there, or keeps changing, stays unwritten. The switch names it.
func (c *copyCall) write(ctx context.Context, rows schema.Rows, readAt hlc.Timestamp, written map[schema.Key]bool) (at hlc.Timestamp, _ error) {
	for reads := 1; rows.Len() > 0 && reads <= maxEditReads; reads++ {
		m := Mutation{Rows: rows, SkipBanned: true, dated: true}
		t, changed, err := c.g.WriteIf(c.ownWrites(ctx), c.next.ID, m, protocol.Condition{UnchangedSince: readAt})
		if err != nil {
			return at, err
		}
		at = max(at, t)
		left := keySet(changed)
		for _, key := range rows.Keys {
			written[key] = !left[key]
		}
		rows, readAt, err = c.currentCopies(ctx, changed)
		if err != nil {
			return at, err
		}
	}
	return at, nil
}

// currentCopies returns the rows to write for those of some keys whose newest patches are
// current copies and pass the version test. It also returns the snapshot at which it read the successor.
func (c *copyCall) currentCopies(ctx context.Context, keys []schema.Key) (rows schema.Rows, _ hlc.Timestamp, _ error) {
	if len(keys) == 0 {
		return rows, 0, nil
	}
	if decoded := attemptOf(ctx).def; decoded != nil && !c.next.DecodesLike(decoded) {
		return rows, 0, DecodeAgainError(false)
	}
	keys = sortedKeys(keys)
	originals, copies, err := c.readBoth(ctx, keys)
	if err != nil {
		return rows, 0, errNotRead(err)
	}
	newest := make(map[schema.Key]schema.Row, len(keys))
	for i, key := range c.edit.Patches.Keys {
		patch := c.edit.Patches.Row(i)
		if earlier, seen := newest[key]; !seen || c.edit.IsNewer(patch, earlier) {
			newest[key] = patch
		}
	}
	for _, key := range keys {
		patch, original, stored := newest[key], originals.rows[key], copies.rows[key]
		if !c.next.shows(stored) {
			stored = nil
		}
		if !c.old.shows(original) {
			continue
		}
		version, known := c.old.version(original, c.version)
		current := known && sameValue(version, c.next.field(&patch, c.version))
		if current && (stored == nil || c.edit.IsNewer(patch, *stored) || c.owesRepeat(original, stored)) {
			whole, err := c.completed(patch, original, stored)
			if err != nil {
				return schema.Rows{}, 0, err
			}
			rows.Append(c.vouched(c.dated(whole, original), original))
		}
	}
	return rows, copies.at, nil
}

// owesRepeat reports whether the switch asks for another copy of a row that has its original's version. Even the test "gt" must let that through.
func (c *copyCall) owesRepeat(original, stored *schema.Row) bool {
	return c.versionField() != "" && c.sameVersion(original, stored) && !c.sameFields(original, stored)
}

func (c *copyCall) sameVersion(original, stored *schema.Row) bool {
	version, _ := c.old.version(original, c.version)
	return sameValue(version, c.next.field(stored, c.version))
}

// completed gives a current copy what it leaves out, as its original has it. The write to the
// original may have removed such a field or kept it, and the copy looks the same either way.
func (c *copyCall) completed(patch schema.Row, original, stored *schema.Row) (_ schema.Row, err error) {
	values := make([]schema.Value, len(c.next.Schema.Attrs))
	if c.edit.Whole {
		stored = nil
	}
	for i, f := range c.next.Schema.Attrs {
		values[i] = schema.Attr(patch.Attrs, i)
		switch {
		case f.Name == schema.DynamicField:
			values[i] = c.next.Schema.WithDynamicFields(values[i], c.old.field(original, f.Name))
			if len(values[i].Bytes) > schema.MaxJSON {
				err = f.Check(values[i])
			}
		case f.Name == schema.WrittenField || f.IsStamp() || c.edit.sets(i):
		case f.Name == schema.PartitionField:
			values[i] = schema.Value{Type: schema.Int64, Int: c.partitions[c.old.field(original, f.Name).Int]}
		default:
			values[i], err = c.leftOut(i, values[i], original, stored)
		}
		if errors.Is(err, errMayBeStale) {
			return patch, failure.Invalid.Errorf("the copy of key %s must give the field %q, since its row in %q has been written again, and has no value there that a copy can take",
				schema.NameKeys(c.next.Schema.Key.Type, []schema.Key{patch.Key}), f.Name, c.old.Name)
		}
		if err != nil {
			return patch, failure.Invalid.Errorf("the copy of key %s must give the field %q, since its value in %q does not fit %q: %v",
				schema.NameKeys(c.next.Schema.Key.Type, []schema.Key{patch.Key}), f.Name, c.old.Name, c.next.Name, err)
		}
	}
	patch.Attrs = schema.AppendAttrs(nil, values)
	return patch, nil
}

// leftOut returns the value of a field that a copy leaves out. If the original has none to give, a partial update keeps that
// of the stored row, unless the original may have lost it since. It also does if the application has made one fit for this original.
func (c *copyCall) leftOut(attr int, fallback schema.Value, original, stored *schema.Row) (schema.Value, error) {
	f := &c.next.Schema.Attrs[attr]
	was, from := c.old.named(original, f.Name)
	var misfit error
	if from != nil && !f.Type.IsVector() { // The original's vector is the old model's.
		v, converts := f.Convert(was, from)
		misfit = errOtherType
		if converts {
			misfit = f.CheckNew(v)
		}
		if misfit == nil {
			return v, nil
		}
	}
	if stored != nil {
		fallback = schema.Attr(stored.Attrs, attr)
	}
	switch {
	case stored != nil && c.isCurrent(f.Name, original, stored):
		return fallback, nil
	case stored != nil && slices.Contains(c.vectors, f.Name) && c.mayHaveOtherVector(f.Name, original, stored):
		return fallback, errMayBeStale
	case f.Type.IsVector():
		return fallback, nil
	case !was.Null():
		return fallback, misfit
	case stored != nil && c.hasStamps() && (from != nil || c.old.Schema.Dynamic) && !c.isUnset(f.Name, fallback):
		return fallback, errMayBeStale
	}
	return fallback, nil
}

// mayHaveOtherVector reports whether a stored row's further vector may have been made from one that its original no longer has.
func (c *copyCall) mayHaveOtherVector(name string, original, stored *schema.Row) bool {
	if c.old.hasVector(name) {
		return !c.sameVector(original, stored, name)
	}
	return slices.ContainsFunc(c.vectors, func(other string) bool {
		return (other == name || !c.next.hasVector(other)) && !c.sameVector(original, stored, other)
	})
}

// isCurrent reports whether a stored row's field was set by a copy of the original as that now is.
func (c *copyCall) isCurrent(name string, original, stored *schema.Row) bool {
	if c.hasStamps() {
		return c.leewayByStamps(original, stored)(name) == anyValue
	}
	return !c.next.mayPredate(stored, name) && c.sameVersion(original, stored)
}

var (
	errOtherType  = errors.New("it has another type")
	errMayBeStale = errors.New("the original may have lost or changed the value")
)

// replacing has an edit's patches replace whole rows, unless its call is a partial update.
// Each row goes to the partition that the call names, or else stays in its own.
func (c *copyCall) replacing(e Edit) Edit {
	if !e.Whole {
		return e
	}
	namesPartition := e.sets(c.next.Schema.Attr(schema.PartitionField))
	e.Ops = nil
	for attr, f := range c.next.Schema.Attrs {
		if f.Name == c.version {
			e.Version.Op = len(e.Ops)
		}
		if !f.IsStamp() && (namesPartition || f.Name != schema.PartitionField) {
			e.Ops = append(e.Ops, c.next.Schema.Op(attr, schema.Set))
		}
	}
	return e
}
