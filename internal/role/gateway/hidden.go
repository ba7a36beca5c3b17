package gateway

import (
	"context"
	"errors"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file is what a write does about its rows' hidden fields: the time of writing, and the partition.

// stamp starts some rows' time to live, if their collection has ever had one.
func (g *Gateway) stamp(def *catalog.Collection, rows *schema.Rows) {
	if attr := def.Schema.Attr(schema.WrittenField); attr >= 0 && rows.Len() > 0 {
		rows.SetAttr(attr, schema.TimestampValue(g.StampTime(def)))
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
	w.Retry.BeforeEpoch = epochAfter(def)
	// A process that pauses itself runs on for a moment, so a test also delays the write at the second point.
	if err := errors.Join(failpoint.Hit("partition/checked"), failpoint.Hit("partition/send")); err != nil {
		return 0, nil, err
	}
	return c.Logs.Write(ctx, w)
}
