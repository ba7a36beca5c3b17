package gateway

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file is what a write does about its rows' hidden fields: the time of writing, the stamp, and the partition.

// date starts some rows' time to live, if their collection has ever had one.
func (g *Gateway) date(def *catalog.Collection, rows *schema.Rows) {
	if attr := def.Schema.Attr(schema.WrittenField); attr >= 0 && rows.Len() > 0 {
		rows.SetAttr(attr, schema.TimestampValue(g.StampTime(def)))
	}
}

// setHidden gives some rows an integer in a hidden field, if their collection has that field.
func setHidden(def *catalog.Collection, rows *schema.Rows, field string, n int64) {
	if attr := def.Schema.Attr(field); attr >= 0 && rows.Len() > 0 {
		rows.SetAttr(attr, schema.Value{Type: schema.Int64, Int: n})
	}
}

// fillHidden gives new rows their time of writing and a new stamp.
func (g *Gateway) fillHidden(def *catalog.Collection, rows *schema.Rows) {
	g.date(def, rows)
	setHidden(def, rows, schema.StampField, catalog.NewStamp())
}

// noteListing records the definition that a write's rows are listed under, unless it is an edit.
// That goes for restored rows too, whose versions may be another cluster's. The leaders add the time.
func noteListing(def *catalog.Collection, w *shardclient.Write) {
	if !def.HasStamps() {
		return
	}
	w.Retry.ListedAtAttr = uint8(max(def.Schema.Attr(schema.ListedAtField), 0))
	for _, rows := range listedRows(w) {
		setHidden(def, rows, schema.ListedField, int64(def.ChangedIn))
	}
}

// listedRows returns the rows of those parts of a write that have some, and are no edits.
func listedRows(w *shardclient.Write) (listed []*schema.Rows) {
	for i := range w.Parts {
		if w.Parts[i].Rows.Len() > 0 && (w.Edits == nil || w.Edits[i] != nil && w.Edits[i].Inherits) {
			listed = append(listed, &w.Parts[i].Rows)
		}
	}
	return listed
}

// fillHiddenOfEdit prepares the patches to become new rows. It has an op renew the stamps
// of the rows that exist, so that a leader which patches one again does that too.
func (g *Gateway) fillHiddenOfEdit(ctx context.Context, def *catalog.Collection, e *Edit) {
	g.fillHidden(def, &e.Patches)
	if e.OnMissing == schema.InsertMissing && def.HasSuccessorTimes() {
		setHidden(def, &e.Patches, schema.SuccessorTimeField, int64(g.successorTime(ctx, def)))
	}
	if def.HasStamps() {
		setHidden(def, &e.Patches, schema.ListedField, int64(def.ChangedIn))
		e.Ops = append(slices.Clip(e.Ops), def.Schema.Op(def.Schema.Attr(schema.StampField), schema.Set))
	}
}

// epochAfter returns the BeforeEpoch of a write under def. It is zero during a drop, when the logs refuse every write anyway.
func epochAfter(def *catalog.Collection) catalog.Epoch { return def.Epoch + 1 }

// sendUnder sends a write that applies only while def is current, so that no row follows the purge of its partition.
func sendUnder(ctx context.Context, c *serving.Collection, def *catalog.Collection, w shardclient.Write) (hlc.Timestamp, []schema.Key, error) {
	for i := range w.Parts {
		if err := def.CheckPartitions(&w.Parts[i].Rows); err != nil {
			return 0, nil, err
		}
	}
	noteListing(def, &w)
	w.Retry.BeforeEpoch = epochAfter(def)
	// A process that pauses itself runs on for a moment, so a test also delays the write at the second point.
	if err := errors.Join(failpoint.Hit("partition/checked"), failpoint.Hit("partition/send")); err != nil {
		return 0, nil, err
	}
	return c.Logs.Write(ctx, w)
}
