package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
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
		rows.SetAttr(attr, schema.TimestampValue(g.Clock(def).Time()))
	}
}

// resendWindow is how long a write may be sent again under a newer definition. It is well
// within the time for which the shards that have applied their parts remember its name.
const resendWindow = 2 * time.Second

// send writes to the logs. No row may follow the purge of its partition, so rows of a named partition
// apply only under the definition that they were checked against. If that has changed, they are checked again.
func (g *Gateway) send(ctx context.Context, c *serving.Collection, w shardclient.Write) (hlc.Timestamp, []schema.Key, error) {
	def := g.newestDefinition(c)
	if def.Partitions == nil && calledName(ctx) == "" {
		return c.Logs.Write(ctx, w)
	}
	if w.Retry.Name == [16]byte{} {
		rand.Read(w.Retry.Name[:])
	}
	began, partly := time.Now(), false
	for {
		at, skipped, err := g.sendByName(ctx, c, def, w)
		partly = partly || errors.Is(err, failure.Unknown)
		if errors.Is(err, shardclient.ErrRedefined) && g.Refresh(ctx) == nil && time.Since(began) < resendWindow {
			def = g.newestDefinition(c)
			continue
		}
		if errors.Is(err, ErrNameMoved) {
			return 0, nil, errNameMoved(partly)
		}
		if err != nil && partly && !errors.Is(err, failure.Unknown) {
			err = shardclient.PartlyApplied(err)
		}
		return at, skipped, err
	}
}

// newestDefinition is never older than the one that a caller has looked up by name, as c's own can be for a moment.
func (g *Gateway) newestDefinition(c *serving.Collection) *catalog.Collection {
	def := c.Def()
	if newest := g.State.Catalog().Get(def.ID); newest != nil {
		return newest
	}
	return def
}

func sendUnder(ctx context.Context, c *serving.Collection, def *catalog.Collection, w shardclient.Write) (hlc.Timestamp, []schema.Key, error) {
	for i := range w.Parts {
		droppable, err := def.CheckPartitions(&w.Parts[i].Rows)
		if err != nil {
			return 0, nil, err
		}
		if droppable {
			w.Retry.BeforeEpoch = def.Epoch + 1
		}
	}
	// A process that pauses itself runs on for a moment, so a test also delays the write at the second point.
	if err := errors.Join(failpoint.Hit("partition/checked"), failpoint.Hit("partition/send")); err != nil {
		return 0, nil, err
	}
	return c.Logs.Write(ctx, w)
}
