package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A name can pass to a successor while the application still owes it copies. A row there is outdated if its original
// has a higher version, unless it has been overwritten since the switch. No write may act on an outdated row's values.
// See journal/api/copies-owed-at-a-switch.md.

const (
	// copyTimeout is how long a write waits for the copies that it depends on.
	copyTimeout      = 5 * time.Second
	copyPollInterval = 50 * time.Millisecond
)

// Copies is the state of some keys in a successor.
type Copies struct {
	// Absent and Outdated are sorted, and hold at Snapshot.
	Absent, Outdated []schema.Key
	Snapshot         hlc.Timestamp

	versions, originalVersions map[schema.Key]schema.Value
}

// mayLose reports whether editing an outdated row to some version could lose a change that has yet to be copied. An edit
// older than the original will be replaced by its copy. One with the original's version is the very edit that made it, as
// when the switch has cut a call short, and is safe if no version can lie between.
func (c Copies) mayLose(key schema.Key, version int64) bool {
	newest := c.originalVersions[key].Int
	return version > newest || version == newest && c.versions[key].Int < newest-1
}

// CompareCopies compares some of a successor's rows with their originals. The keys must be sorted and
// distinct. The result is empty unless the collection has just replaced another.
func (g *Gateway) CompareCopies(ctx context.Context, id catalog.ID, keys []schema.Key, reserve func(int64) error) (Copies, error) {
	current := g.State.Catalog()
	def := current.Get(id)
	if def == nil || len(keys) == 0 {
		return Copies{}, nil
	}
	original := current.JustReplaced(def, failpoint.Wall())
	if original == nil {
		return Copies{}, nil
	}
	originalVersions, _, err := g.readVersions(ctx, original, def, keys, reserve)
	if errors.Is(err, failure.NotFound) {
		return Copies{}, nil
	}
	if err != nil {
		return Copies{}, err
	}
	versions, snapshot, err := g.readVersions(ctx, def, def, keys, reserve)
	if err != nil {
		return Copies{}, err
	}
	copies := Copies{Snapshot: snapshot, versions: versions, originalVersions: originalVersions}
	for _, key := range keys {
		version, copied := versions[key]
		newest := originalVersions[key]
		switch {
		case !copied:
			copies.Absent = append(copies.Absent, key)
		case !newest.Null() && !version.Null() && version.Int < newest.Int:
			copies.Outdated = append(copies.Outdated, key)
		}
	}
	return copies, nil
}

// readVersions returns the versions of some rows, hidden ones included, at a Strong snapshot. A copy that is detached has null.
func (g *Gateway) readVersions(ctx context.Context, def, successor *catalog.Collection, keys []schema.Key, reserve func(int64) error) (map[schema.Key]schema.Value, hlc.Timestamp, error) {
	field, rows := successor.Naming.VersionField, keyedRows{def: def}
	request := read.Scan((*filter.Expr)(nil).Among(&def.Schema, keys), len(keys))
	request.WantAttrs = def.Schema.Attr(field) >= 0
	answer, err := g.Read(ctx, def.ID, Query{Requests: []read.Request{request}, Reserve: reserve})
	if err != nil && failure.CodeOf(err) == failure.Internal {
		err = failure.Unavailable.Errorf("cannot read the versions in collection %q: %v", def.Name, err)
	}
	if err != nil {
		return nil, 0, err
	}
	versions := make(map[schema.Key]schema.Value, len(keys))
	for _, hit := range answer.Results[0].Hits {
		versions[hit.Key] = rows.valueOf(hit.Row, field)
		if def == successor && rows.valueOf(hit.Row, schema.DetachedField).Int == detached.Int {
			versions[hit.Key] = schema.Value{}
		}
	}
	return versions, answer.Snapshot, nil
}

// AwaitCopies returns once none of some rows is outdated, or fails after copyTimeout.
func (g *Gateway) AwaitCopies(ctx context.Context, id catalog.ID, keys []schema.Key, reserve func(int64) error) error {
	return g.awaitCopies(ctx, id, keys, nil, reserve)
}

// awaitCopies is AwaitCopies for a write that may state its rows' versions. It waits only for the copies that it could cause to be lost.
func (g *Gateway) awaitCopies(ctx context.Context, id catalog.ID, keys []schema.Key, writing map[schema.Key]int64, reserve func(int64) error) error {
	keys = slices.Compact(slices.SortedFunc(slices.Values(keys), schema.Key.Compare))
	for deadline := time.Now().Add(copyTimeout); ; {
		copies, err := g.CompareCopies(ctx, id, keys, reserve)
		if err != nil {
			return err
		}
		keys = slices.DeleteFunc(copies.Outdated, func(key schema.Key) bool {
			version, stated := writing[key]
			return stated && !copies.mayLose(key, version)
		})
		if len(keys) == 0 {
			return nil
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, copyPollInterval) != nil {
			return failure.Unavailable.Errorf("the collection that this one has just replaced has newer versions of some rows; "+
				"retry when they have been copied, or write or delete them by key: %s", schema.NameKeys(keys))
		}
	}
}

// mayOweCopies reports whether a write to def is under a name that has just passed to it, in a change of model.
func (g *Gateway) mayOweCopies(ctx context.Context, def *catalog.Collection) bool {
	if def.Naming.VersionField == "" {
		return false
	}
	original := g.State.Catalog().JustReplaced(def, failpoint.Wall())
	return original != nil && original.HasHadName(calledName(ctx))
}

// orderAmongCopies holds an edit back until the copies that precede it have landed. Otherwise it would raise the version of
// an outdated row, and the copy would be skipped. If the edit is itself the first copy, it records which field is the version.
func (g *Gateway) orderAmongCopies(ctx context.Context, def *catalog.Collection, e *Edit) error {
	if def.Naming.VersionField == "" && e.mayCopy() && g.State.Catalog().MayGetCopiesFrom(def, calledName(ctx), failpoint.Wall()) != nil {
		return g.recordVersionField(ctx, def, def.Schema.Attrs[e.Ops[e.Version.Op].Attr].Name)
	}
	if !g.mayOweCopies(ctx, def) {
		return nil
	}
	writing := map[schema.Key]int64{}
	if e.Version.Compare != schema.AnyVersion {
		for i, key := range e.Patches.Keys {
			version := schema.Attr(e.Patches.Attrs[i], e.Ops[e.Version.Op].Attr).Int
			if earlier, repeated := writing[key]; !repeated || version > earlier {
				writing[key] = version
			}
		}
	}
	return g.awaitCopies(ctx, def.ID, e.Patches.Keys, writing, e.Reserve)
}

func (g *Gateway) recordVersionField(ctx context.Context, def *catalog.Collection, field string) error {
	var existingRows int64
	if g.State.Catalog().JustReplaced(def, failpoint.Wall()) != nil {
		existingRows = detached.Int // None is a copy, and any may have been written since the switch.
	}
	err := g.Alter(ctx, def.Name, func(newest *catalog.Collection) error {
		if newest.ID == def.ID && newest.Naming.VersionField == "" {
			newest.Naming.VersionField = field
			newest.Schema.AddHidden(schema.DetachedField, schema.Int64, existingRows)
			newest.Epoch++
		}
		return nil
	})
	if err != nil {
		return failure.Unavailable.Errorf("cannot record that field %q orders the copies in collection %q: %v", field, def.Name, err)
	}
	return nil
}

var detached = schema.Value{Type: schema.Int64, Int: 1}

// detach marks the rows that replace a successor's copies after the switch. Their versions may start again, as when a key is listed anew.
func (g *Gateway) detach(def *catalog.Collection, rows *schema.Rows) (marked bool) {
	if def.Naming.VersionField == "" || g.State.Catalog().JustReplaced(cmp.Or(g.State.Catalog().Get(def.ID), def), failpoint.Wall()) == nil {
		return false
	}
	rows.SetAttr(def.Schema.Attr(schema.DetachedField), detached)
	return true
}

// detachEdited is detach for an edit that sets versions with no condition, and so may lower them.
func (g *Gateway) detachEdited(def *catalog.Collection, e *Edit) {
	if def.Naming.VersionField == "" {
		return
	}
	version, mark := def.Schema.Attr(def.Naming.VersionField), def.Schema.Attr(schema.DetachedField)
	if e.mayCopy() { // A new row's null would read as the mark of the rows that came before the field.
		e.Patches.SetAttr(mark, schema.Value{Type: schema.Int64})
	}
	setsVersion := slices.ContainsFunc(e.Ops, func(op schema.FieldOp) bool { return op.Attr == version })
	if setsVersion && e.Version.Compare == schema.AnyVersion && g.detach(def, &e.Patches) {
		e.Ops = append(slices.Clip(e.Ops), def.Schema.Op(mark, schema.Set))
	}
}
