package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file records which write of its original a copy was made from. A copy that is true when it is written takes that row's
// stamp, plus the numbers of fields that the two collections have. Any other write leaves a random one. See journal/api/row-stamps.md.

// vouchTimeout bounds the reading of a write's originals. The write goes ahead without them, and the switch then compares every field.
const vouchTimeout = 5 * time.Second

// fieldCounts exceeds the number of any schema's fields, hidden ones included.
const fieldCounts = 2 * schema.MaxFields

func (p *pair) hasStamps() bool { return p.old.HasStamps() && p.next.HasStamps() }

// addStamps gives stamps to a collection and its successor that were paired under an earlier cluster version.
func (g *Gateway) addStamps(ctx context.Context, old, next *catalog.Collection) error {
	complete := catalog.PairHasStamps(old, next) && (old.HasSuccessorTimes() || !g.Allows(compat.Audited))
	if complete || !g.Allows(compat.Stamped) {
		return nil
	}
	err := g.change(ctx, func(c *catalog.Catalog) error {
		if c.Closed(old.ID) || c.Closed(next.ID) {
			return ErrDropped
		}
		c.AddStampsToPair(c.Get(old.ID), c.Get(next.ID))
		return nil
	})
	if err == nil {
		err = g.fenceChanged(ctx, old.ID, next.ID)
	}
	if err != nil {
		return failure.Unavailable.Errorf("cannot give the rows of %q and %q stamps: %v", old.Name, next.Name, err)
	}
	return nil
}

// vouched returns a row of the successor with the stamp of a true copy.
func (p *pair) vouched(copied schema.Row, original *schema.Row) schema.Row {
	stamp := p.old.field(original, schema.StampField).Int + int64(len(p.old.Schema.Attrs)*fieldCounts+len(p.next.Schema.Attrs))
	return p.next.withField(copied, schema.StampField, schema.Value{Type: schema.Int64, Int: stamp})
}

// fieldsCopied returns how many fields s and from had when a row was copied to s from one of from's, as that now is. Both are 0 if it was not.
func (s side) fieldsCopied(row *schema.Row, from side, source *schema.Row) (own, ofSource int) {
	n := s.field(row, schema.StampField).Int - from.field(source, schema.StampField).Int
	if n < 0 || n >= fieldCounts*fieldCounts || int(n%fieldCounts) > len(s.Schema.Attrs) {
		return 0, 0
	}
	return int(n % fieldCounts), int(n / fieldCounts)
}

// leewayByStamps excuses the fields that a true copy could set, unless its original has
// since gained a value there as the default of a new field. In a switch back, the original may be the copy.
func (p *pair) leewayByStamps(original, copied *schema.Row) func(name string) leeway {
	forth, seen := p.next.fieldsCopied(copied, p.old, original)
	back, _ := p.old.fieldsCopied(original, p.next, copied)
	return func(name string) leeway {
		if forth > 0 && p.next.Schema.Attr(name) < forth && (p.old.Schema.Attr(name) < seen || p.old.field(original, name).Null()) {
			return anyValue
		}
		if back > 0 && p.old.Schema.Attr(name) < back && !p.next.mayPredate(copied, name) {
			return anyValue
		}
		return noLeeway
	}
}

// readOriginals returns the pair in which a write to def is a copy, and the originals of its keys. The pair is nil if there is none.
func (g *Gateway) readOriginals(ctx context.Context, def *catalog.Collection, keys []schema.Key) (*pair, map[schema.Key]*schema.Row) {
	if len(keys) == 0 || !def.HasStamps() {
		return nil, nil
	}
	name := attemptOf(ctx).name // An import has none.
	if name != "" && name != def.Name {
		return nil, nil
	}
	old := g.State.Catalog().SourceOfCopies(def)
	if old == nil || !old.HasStamps() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	for {
		p, err := g.pairOf(old.ID, def.ID)
		var originals rowPage
		if err == nil {
			originals, err = p.readKeys(ctx, p.old, sortedKeys(keys), false)
		}
		if err == nil {
			return p, originals.rows
		}
		if !errors.Is(err, ErrDecodeAgain) {
			return nil, nil
		}
	}
}

// vouchForRows stamps those of a plain write's rows that are true copies.
func (g *Gateway) vouchForRows(ctx context.Context, def *catalog.Collection, rows *schema.Rows) {
	p, originals := g.readOriginals(ctx, def, rows.Keys)
	if p == nil {
		return
	}
	rows.Attrs = slices.Clone(rows.Attrs)
	for i, key := range rows.Keys {
		row, original := rows.Row(i), originals[key]
		if p.old.shows(original) && p.sameValues(original, &row, func(string) leeway { return ownValue }) {
			rows.Attrs[i] = p.vouched(row, original).Attrs
		}
	}
}

// vouchForEdit stamps those results of an edit that are true copies, given the rows that it found.
// A leader that patches a row again gives it the patch's stamp.
func (g *Gateway) vouchForEdit(ctx context.Context, def *catalog.Collection, e *Edit, found map[schema.Key]schema.Row, results []schema.Write) {
	p, originals := g.readOriginals(ctx, def, e.Patches.Keys)
	if p == nil {
		return
	}
	patches := make(map[schema.Key]schema.Row, e.Patches.Len())
	for _, i := range e.Applied(nil) {
		patches[e.Patches.Keys[i]] = e.Patches.Row(i)
	}
	for _, part := range results {
		for i, key := range part.Rows.Keys {
			row, original := part.Rows.Row(i), originals[key]
			var stored *schema.Row
			if before, existed := found[key]; existed {
				stored = &before
			}
			if p.old.shows(original) && p.isTrueEdit(e, patches[key], original, stored, &row) {
				part.Rows.Attrs[i] = p.vouched(row, original).Attrs
			}
		}
	}
}

// isTrueEdit reports whether a patch has made a true copy of a stored row, which may be nil. What it leaves out may be stale.
// Until the first switch, one that tests its original's version may change what it sets.
func (p *pair) isTrueEdit(e *Edit, patch schema.Row, original, stored, result *schema.Row) bool {
	given := ownValue
	if e.Version.Compare != schema.AnyVersion && !p.switched {
		field := p.next.Schema.Attrs[e.Ops[e.Version.Op].Attr].Name
		version, known := p.old.version(original, field)
		if known && sameValue(version, p.next.field(result, field)) {
			given = anyValue
			members := p.old.Schema.WithDynamicFields(schema.Value{}, p.next.field(&patch, schema.DynamicField))
			merged := p.old.withField(*original, schema.DynamicField, p.old.Schema.WithDynamicFields(members, p.old.field(original, schema.DynamicField)))
			original = &merged
		}
	}
	kept := func(string) leeway { return ownValue }
	if stored != nil {
		kept = p.leewayByStamps(original, stored)
	}
	return p.sameValues(original, result, func(name string) leeway {
		attr := p.next.Schema.Attr(name)
		switch {
		case attr < 0 || name == schema.DynamicField:
			return ownValue
		case e.sets(attr):
			return given
		}
		return kept(name)
	})
}

func (e *Edit) sets(attr int) bool {
	return slices.ContainsFunc(e.Ops, func(op schema.FieldOp) bool { return op.Attr == attr })
}
