package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// In a change of model, a row's copy lives exactly as long as its original does.

// keyedRows are some of a collection's rows, hidden ones included.
type keyedRows struct {
	def  *catalog.Collection
	rows map[schema.Key]schema.Row
}

// valueOf returns a field of a row, or null if the collection lacks the field.
func (k keyedRows) valueOf(row schema.Row, field string) schema.Value {
	if attr := k.def.Schema.Attr(field); attr >= 0 {
		return k.def.Schema.Attrs[attr].Filled(schema.Attr(row.Attrs, attr))
	}
	return schema.Value{}
}

// mayCopy reports whether e has the form of a backfill's write.
func (e *Edit) mayCopy() bool {
	return e.OnMissing == schema.InsertMissing && e.Version.Compare != schema.AnyVersion
}

// readOriginals returns the originals of an edit's rows, if it may copy them to a successor in which they can expire.
func (g *Gateway) readOriginals(ctx context.Context, def *catalog.Collection, e *Edit) (keyedRows, error) {
	if !e.mayCopy() || def.Properties.TTL == (catalog.TTL{}) {
		return keyedRows{}, nil
	}
	original := g.State.Catalog().MayGetCopiesFrom(def, calledName(ctx), failpoint.Wall())
	if original == nil {
		return keyedRows{}, nil
	}
	rows, _, err := g.readForEdit(ctx, original, e, true)
	return keyedRows{original, rows}, err
}

// followOriginals returns the times of writing that an edit's rows keep, and a filter for the stored rows that it may
// replace. Those include an expired copy whose original was renewed in time.
func followOriginals(e *schema.Edit, copies, originals keyedRows, now time.Time) (stamps map[schema.Key]schema.Value, replaceable *filter.Expr) {
	def, visible := copies.def, copies.def.Visible(now)
	if len(originals.rows) == 0 || visible == nil {
		return nil, visible
	}
	var (
		versionAttr    = e.Ops[e.Version.Op].Attr
		originalIsLive = originals.def.Visible(now)
		keepsStamps    = def.Properties.TTL.Seconds > 0 && originals.def.Properties.TTL.Seconds > 0
		renewed        []schema.Key
	)
	stamps = map[schema.Key]schema.Value{}
	for i, key := range e.Patches.Keys {
		original, found := originals.rows[key]
		if !found {
			continue
		}
		version := originals.valueOf(original, def.Schema.Attrs[versionAttr].Name)
		newer := !version.Null() && schema.Attr(e.Patches.Attrs[i], versionAttr).Int > version.Int
		live := originalIsLive.Match(key, original.Attrs)
		stored, copied := copies.rows[key]
		copyIsLive := copied && visible.Match(key, stored.Attrs)
		if newer && (live || copyIsLive) { // This is a write of its own.
			delete(stamps, key)
			continue
		}
		if keepsStamps {
			stamps[key] = originals.valueOf(original, schema.WrittenField)
		}
		if live && copied && !copyIsLive && !version.Null() {
			renewed = append(renewed, key)
		}
	}
	if len(renewed) == 0 {
		return stamps, visible
	}
	var inPartition *filter.Expr
	if len(def.DroppedPartitions) > 0 {
		inPartition = def.InDroppedPartitions().Not()
	}
	slices.SortFunc(renewed, schema.Key.Compare)
	gone := visible.Not().And(inPartition.Among(&def.Schema, slices.Compact(renewed)).Not())
	return stamps, gone.Not()
}
