package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// This file opens the collections of a promoted standby, and gives them the former primary's last takedowns.

const (
	// joinPause is how long no stream node must have joined before the logs are placed, so that the first few to start do not get them all.
	joinPause = time.Second
	// openingPause separates two attempts to open a promoted collection.
	openingPause = 200 * time.Millisecond
)

// Opener is the part of a gateway that opens promoted collections. Every gateway may run one, since each step can be repeated.
type Opener struct{ *Gateway }

// Run opens them, and then waits for ctx to end. A store is promoted only while no node runs on it.
func (o Opener) Run(ctx context.Context) error {
	for warned := time.Now(); ctx.Err() == nil; _ = wait.Sleep(ctx, openingPause) {
		current := o.State.Catalog()
		if current.Version == 0 && o.Refresh(ctx) != nil {
			continue
		}
		if !slices.ContainsFunc(o.State.Catalog().Collections, isPending) {
			break
		}
		if err := o.openPromoted(serving.OpeningPromoted(ctx)); err != nil && ctx.Err() == nil && time.Since(warned) > 10*joinPause {
			o.Log.Warn("cannot open the promoted collections yet", "error", err)
			warned = time.Now()
		}
	}
	<-ctx.Done()
	return nil
}

func isPending(def *catalog.Collection) bool { return def.Promotion().Pending }

func (o Opener) openPromoted(ctx context.Context) (err error) {
	if slices.ContainsFunc(o.State.Catalog().Collections, (*catalog.Collection).IsUnplaced) {
		if err := o.placeLogs(ctx); err != nil {
			return err
		}
	}
	for _, def := range o.State.Catalog().Collections {
		if isPending(def) {
			err = errors.Join(err, o.open(ctx, def))
		}
	}
	return err
}

func (o Opener) streamNodes() (alive []transport.Addr) {
	for _, m := range o.Meta.Members() {
		if m.Serves(meta.StreamRole) {
			alive = append(alive, m.Addr)
		}
	}
	return alive
}

func (o Opener) placeLogs(ctx context.Context) error {
	before := len(o.streamNodes())
	if before < o.logReplicas {
		return failure.Unavailable.Errorf("a log has %d replicas (see --log-replicas), and %d stream nodes are alive", o.logReplicas, before)
	}
	if err := wait.Sleep(ctx, joinPause); err != nil {
		return err
	}
	alive := o.streamNodes()
	if len(alive) != before {
		return failure.Unavailable.Errorf("stream nodes are still joining")
	}
	return o.change(ctx, func(c *catalog.Catalog) error {
		for _, def := range c.Collections {
			if !def.IsUnplaced() {
				continue
			}
			for i, placed := range c.PlaceShards(len(def.Shards), o.logReplicas, alive, nil, meta.Zones(o.Meta.Members())) {
				def.Shards[i].Founders, def.Shards[i].Members = placed.Founders, placed.Members
			}
		}
		return nil
	})
}

// open lets clients into a collection. A seal stores its bans before its view, so the standby may have a ban and still have its row.
func (o Opener) open(ctx context.Context, def *catalog.Collection) error {
	if !def.Dropping() && !def.Restoring() {
		if _, err := o.Now(ctx, def.ID); err != nil {
			return err
		}
		if err := o.deleteBannedRows(ctx, def); err != nil {
			return err
		}
	}
	return o.change(ctx, func(c *catalog.Catalog) error {
		if opened := c.Get(def.ID); opened != nil {
			for i := range opened.Shards {
				opened.Shards[i].Promotion.Pending = false
			}
		}
		return nil
	})
}

func (o Opener) deleteBannedRows(ctx context.Context, def *catalog.Collection) error {
	bans, err := ban.NewLedger(o.Store, def.RecordName()).Source().Load(ctx)
	if err != nil || bans.Empty() {
		return err
	}
	if def.Schema.Key.Type == schema.String {
		_, err = o.scanForBanned(ctx, def, ban.Union{bans})
		return err
	}
	var keys []schema.Key
	for record := range bans.All() {
		if key, ok := record.Key.IntKey(); ok && !record.Lifted {
			keys = append(keys, key)
		}
	}
	keys, err = o.storedKeys(ctx, def, nil, keys)
	if err == nil {
		_, err = o.DeleteIfBanned(ctx, def.ID, keys)
	}
	return err
}

// LostDeletes says what became of a former primary's takedowns.
type LostDeletes struct {
	Deleted int
	Spared  []schema.Key
	// InDoubt has the keys that may have been listed again here, whether or not they still have rows.
	InDoubt map[takedown.Digest]bool
}

// DeleteLost deletes the rows whose keys a former primary took down in a lost interval. It spares the keys that have been
// listed since some time, or all of them if that is zero. Only digests are on record, so it scans the collection's keys.
func (g *Gateway) DeleteLost(ctx context.Context, def *catalog.Collection, lost map[takedown.Digest]bool, since hlc.Timestamp) (done LostDeletes, err error) {
	if since == 0 {
		done.Spared, err = g.liveKeysAmong(ctx, def, lost)
		return done, err
	}
	ctx = audit.WithCause(Decoded(ctx, "", def), audit.NewCause(audit.Returned, "", "repeats a delete that the former primary had committed"))
	// A key that has been deleted here too no longer has the row that came back, whatever kind of write has listed it since.
	done.InDoubt = map[takedown.Digest]bool{}
	_, _, err = g.eachDelete(ctx, def, since, func(e takedown.Entry, _ *schema.Key) error {
		if lost[e.Key] {
			done.InDoubt[e.Key] = true
		}
		return nil
	})
	if err != nil {
		return done, err
	}
	err = g.eachKeyPage(ctx, def, func(keys []schema.Key) error {
		keys = slices.DeleteFunc(keys, func(key schema.Key) bool {
			digest := takedown.DigestOf(key)
			if done.InDoubt[digest] {
				done.Spared = append(done.Spared, key)
			}
			return !lost[digest] || done.InDoubt[digest]
		})
		relisted, err := g.deleteReturned(ctx, def, keys, relisting{deleted: since, since: since})
		done.Deleted, done.Spared = done.Deleted+len(keys)-len(relisted), append(done.Spared, relisted...)
		for _, key := range relisted {
			done.InDoubt[takedown.DigestOf(key)] = true
		}
		return err
	})
	return done, err
}

// liveKeysAmong returns the keys that have rows, and whose digests are in a set, as keys of either type.
func (g *Gateway) liveKeysAmong(ctx context.Context, def *catalog.Collection, digests map[takedown.Digest]bool) (live []schema.Key, _ error) {
	err := g.eachKeyPage(ctx, def, func(keys []schema.Key) error {
		for _, key := range keys {
			if other, exists := key.OfOtherType(def.Schema.Key.Type); digests[takedown.DigestOf(key)] || exists && digests[takedown.DigestOf(other)] {
				live = append(live, key)
			}
		}
		return nil
	})
	return live, err
}
