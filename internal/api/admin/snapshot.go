package admin

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// holdLife is how long a reader that has died keeps a collection's old files.
	holdLife = 5 * time.Minute
	// sealPatience outlasts a new coordinator's election, and a full backlog.
	sealPatience = time.Minute
	// regionsAtOnce share one pass over the deltas, and are in memory together.
	regionsAtOnce = 4
	// chunkBytes is about the most rows that one chunk carries.
	chunkBytes = 32 << 20
)

// Snapshot says which rows a stream holds: all that were live at Time.
type Snapshot struct {
	Cluster    string
	Collection *catalog.Collection
	Time       hlc.Timestamp
}

// Snapshot fills in s, with a Time after every write acknowledged so far, and then
// passes its rows to visit, along with the share of them that it has now had.
func (c Client) Snapshot(ctx context.Context, name string, s *Snapshot, visit func(rows *schema.Rows, done float64) error) error {
	return c.call(ctx, "snapshot", name, s, func(next chunk) error {
		var rows schema.Rows
		if err := codec.Unmarshal(next.Data, &rows); err != nil {
			return err
		}
		return visit(&rows, next.Done)
	})
}

func (s *Server) snapshot(ctx context.Context, name string, out reply) error {
	began := time.Now()
	def, sealed, err := s.sealAll(ctx, name)
	if err != nil {
		return err
	}
	h := &hold{server: s, collection: def.ID, holder: rand.Uint64()}
	defer h.release(ctx)
	if err := h.renew(ctx); err != nil {
		return err
	}
	v, err := s.viewThrough(ctx, def, sealed)
	if err != nil {
		return err
	}
	if err := h.narrow(ctx, v); err != nil {
		return err
	}
	// Only a definition that is read now has reserved all the auto IDs in v.
	if err := s.State.Refresh(ctx); err != nil {
		return err
	}
	if def = s.State.Catalog().Get(def.ID); def == nil {
		return failure.NotFound.Errorf("collection %q has been dropped", name)
	}
	if err := out.answer(Snapshot{s.ClusterID, def, v.Frontier}); err != nil {
		return err
	}
	// Expiry is judged as of the call's start, since v may lack a renewal that came later.
	asOf := []time.Time{s.Gateway.ExpiryTime(def).Add(-time.Since(began)), v.Frontier.Time().Add(catalog.MaxIdleLag)}
	visible := def.Visible(slices.MinFunc(asOf, time.Time.Compare))
	if def.Partitions != nil { // A partition whose drop has finished since v's frontier is no longer hidden.
		visible = visible.And(def.InPartitions(def.Partitions))
	}
	err = s.sendRows(ctx, v, visible, h, out)
	s.ReportDamage(ctx, def.ID, segment.DamagedFiles(err))
	return err
}

// viewThrough returns the newest view, which must have reached a time that is known to be sealed.
// A store that is unmounted, or wrongly says that a view is missing, yields an older view or the empty one.
func (s *Server) viewThrough(ctx context.Context, def *catalog.Collection, sealed hlc.Timestamp) (*view.View, error) {
	v, err := view.Latest(ctx, s.Store, def.ID)
	if err == nil && v.Frontier < sealed {
		return nil, failure.Unavailable.Errorf("the writes to %q are sealed through %v, but the newest view that the object store shows ends at %v; "+
			"check the store, and try again", def.Name, sealed, v.Frontier)
	}
	return v, err
}

func (s *Server) sendRows(ctx context.Context, v *view.View, visible *filter.Expr, h *hold, out reply) error {
	var rows schema.Rows
	size, done := 0, 0.0 // the stored rows, live or dead, that the rows so far stand for
	send := func() error {
		err := out.data(codec.Marshal(&rows), min(done/float64(max(v.StoredRows(), 1)), 1))
		if rows, size = (schema.Rows{}), 0; err != nil {
			return err
		}
		return h.renew(ctx)
	}
	for regions := range slices.Chunk(v.Regions, regionsAtOnce) {
		holdings, err := segment.Replay(ctx, s.Store, regions, v)
		for at, holding := range holdings {
			weight := float64(regions[at].Rows+regions[at].Added) / float64(max(holding.Len(), 1))
			if holding.Len() == 0 {
				done += weight
			}
			for i := 0; i < holding.Len() && err == nil; i++ {
				done += weight
				row := holding.Row(i)
				if !visible.Match(row.Key, row.Attrs) {
					continue
				}
				rows.Append(row)
				if size += len(row.Key.Str) + 4*len(row.Vector) + len(row.Attrs); size >= chunkBytes {
					err = send()
				}
			}
		}
		if err != nil {
			return err
		}
	}
	if rows.Len() == 0 {
		return nil
	}
	done = float64(v.StoredRows())
	return send()
}

// sealAll waits until every write acknowledged so far is in a published view. It returns
// a time that such a view's frontier must have reached.
func (s *Server) sealAll(ctx context.Context, name string) (*catalog.Collection, hlc.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, sealPatience)
	defer cancel()
	def, err := s.Gateway.Collection(ctx, name)
	if err != nil {
		return nil, 0, err
	}
	if err := s.Gateway.RefuseIfImporting(ctx, def); err != nil {
		return nil, 0, err
	}
	now, err := s.Gateway.Now(ctx, def.ID)
	for err == nil {
		var state protocol.UpkeepState
		if state, err = s.Gateway.Upkeep(ctx, protocol.Upkeep{Collection: def.ID, Seal: now}); state.Sealed {
			return def, now, nil
		}
		if wait.Sleep(ctx, pause) != nil {
			err = failure.Unavailable.Errorf("the writes to %q were not sealed within %v", name, sealPatience)
		}
	}
	return nil, 0, err
}

// hold keeps a collection's files from being deleted. If it lapses, a file may be
// found missing, which fails the reader and never misleads it.
type hold struct {
	server     *Server
	collection catalog.ID
	holder     uint64
	list       []byte // empty until the view is known
	files      []string
	renewed    time.Time
	until      time.Time // in the last file's name
}

// narrow keeps only v's files from now on. A backup may take a day, in which the others would fill the store.
func (h *hold) narrow(ctx context.Context, v *view.View) error {
	h.list, h.renewed = v.ListOfFiles(), time.Time{}
	return h.renew(ctx)
}

func (h *hold) renew(ctx context.Context) error {
	if time.Since(h.renewed) < holdLife/5 {
		return nil
	}
	h.until = slices.MaxFunc([]time.Time{time.Now().Add(holdLife), h.until.Add(time.Second)}, time.Time.Compare) // so no name repeats
	file := view.WithTerm(view.HoldFile(h.collection, h.until, h.holder), holdLife)
	err := h.server.Store.Put(ctx, file, h.list)
	if blob.IsFull(err) && h.list != nil { // An empty hold needs no room. It takes a new holder, lest the last list end it.
		h.list, h.holder = nil, rand.Uint64()
		return h.renew(ctx)
	}
	if err != nil {
		return err
	}
	// The one before is left to expire: a listing under way might miss both.
	h.files, h.renewed = append(h.files, file), time.Now()
	return nil
}

func (h *hold) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
	defer cancel()
	for _, file := range slices.Backward(h.files) {
		_ = h.server.Store.Delete(ctx, file) // it expires in any case
	}
}
