package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// The rows that a restore holds are only in its backup, where no delete by filter can find them.
// So the collection keeps the filters of such deletes for releases of those rows.
// The coordinator erases those that may quote a row within the limit of erasure. A release then needs consent.

const (
	// filterPatience is the longest that a takedown waits for its filter to be stored.
	filterPatience = time.Second
	// lodgePatience is how much longer it then waits for stream nodes to take the filter.
	lodgePatience = time.Second
	// collectPatience is how long a release waits for those to store what they have taken.
	collectPatience = 10 * time.Second
	// maxUnstoredFilterBytes bounds the filters that wait for the object store to come back.
	maxUnstoredFilterBytes = 64 << 20
	// filterOverhead is about what the goroutine that waits with each takes.
	filterOverhead = 16 << 10
)

// SettledFolder has the files in which a collection's restore lists the deletes that it settled, and so the rows that it held.
func SettledFolder(id catalog.ID) string { return id.Folder() + "restore/" }

// DeleteByFilter is a delete, a ban or a truncate.
type DeleteByFilter struct {
	Time   hlc.Timestamp
	Filter *filter.Expr
}

// Encode implements codec.Encoder.
func (d *DeleteByFilter) Encode(w *codec.Writer) {
	w.Uint64(uint64(d.Time))
	d.Filter.Encode(w)
}

// Decode implements codec.Decoder.
func (d *DeleteByFilter) Decode(r *codec.Reader) {
	*d = DeleteByFilter{hlc.Timestamp(r.Uint64()), filter.Decode(r)}
}

// keepsFilters reports whether a collection was restored so lately that its rows may yet be released.
func (g *Gateway) keepsFilters(def *catalog.Collection) bool {
	return def.Origin != nil && time.Since(def.Origin.Opened.Time()) < g.State.Catalog().FilterLife()
}

// NoteDeleteByFilter is called before such a delete reads its rows. A takedown must not
// depend on the object store, so if that is slow or down, the filter is stored later, by this gateway or by stream nodes.
func (g *Gateway) NoteDeleteByFilter(ctx context.Context, def *catalog.Collection, which *filter.Expr) {
	if !def.Restoring() && !g.keepsFilters(def) {
		return
	}
	call := takedown.Filter{Time: g.Clock(def), Encoded: codec.Marshal(which), Lasting: which.ReadsOnly(def.Schema.Attr(schema.PartitionField))}
	stored := make(chan struct{})
	size := int64(len(call.Encoded) + filterOverhead)
	crowded := g.unstoredFilterBytes.Add(size) > maxUnstoredFilterBytes
	go func() { // It outlives the call if need be, and ends with the outage or the collection.
		defer g.unstoredFilterBytes.Add(-size)
		ctx := blob.UsingReserve(context.WithoutCancel(ctx))
		err := g.storeFilter(ctx, def.ID, call)
		for err != nil && !crowded && !g.State.Catalog().Closed(def.ID) && wait.Sleep(ctx, filterPatience) == nil {
			err = g.storeFilter(ctx, def.ID, call)
		}
		if err == nil {
			close(stored)
		}
	}()
	select {
	case <-stored:
	case <-time.After(filterPatience):
		if err := g.lodgeFilter(ctx, def.ID, call); err != nil {
			g.Log.Warn("a delete's filter may be lost, so repeat that delete after any release of held rows", "collection", def.Name, "error", err)
		}
	}
}

// lodgeFilter puts a filter on the disks of most replicas of a collection's first shard, in case this gateway stops.
func (g *Gateway) lodgeFilter(ctx context.Context, id catalog.ID, call takedown.Filter) error {
	def := g.State.Catalog().Get(id)
	if def == nil || def.Restoring() || !g.State.Catalog().Allows(compat.Attributed) {
		return errors.New("the collection is not open, or the upgrade of the cluster has not been finished")
	}
	members := def.Shards[0].Members
	errs := make(chan error, len(members))
	for _, addr := range members {
		go func() { // The slowest may outlive the call.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lodgePatience)
			defer cancel()
			_, err := protocol.LodgeFilterMethod.Call(ctx, g.Net, addr, protocol.LodgedFilter{Folder: def.FilterFolder(), Filter: call})
			errs <- err
		}()
	}
	var failed error
	for taken, left := 0, len(members); 2*taken <= len(members); left-- {
		if left == 0 {
			return failed
		}
		if err := <-errs; err != nil {
			failed = err
		} else {
			taken++
		}
	}
	return nil
}

// CollectFilters has the running stream nodes store the filters that are lodged with them, since the store may only just have come back.
// It reports whether most replicas of the collection's first shard have done so. A dropped collection has none to wait for.
func (g *Gateway) CollectFilters(ctx context.Context, id catalog.ID) bool {
	if !g.State.Catalog().Allows(compat.Attributed) {
		return true
	}
	var members []transport.Addr
	if def := g.State.Catalog().Get(id); def != nil {
		members = def.Shards[0].Members
	}
	asked := slices.Clone(members)
	for _, m := range g.Meta.Members() {
		if m.Serves(meta.StreamRole) && !slices.Contains(members, m.Addr) {
			asked = append(asked, m.Addr)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, collectPatience)
	defer cancel()
	errs := make([]error, len(asked))
	var calls sync.WaitGroup
	for i, addr := range asked {
		calls.Go(func() { _, errs[i] = protocol.StoreFiltersMethod.Call(ctx, g.Net, addr, struct{}{}) })
	}
	calls.Wait()
	failed := slices.DeleteFunc(errs[:len(members)], func(err error) bool { return err == nil })
	return len(failed) == 0 || 2*len(failed) < len(members)
}

// NoteForwardedFilter is NoteDeleteByFilter for def's successor. The keys that are forwarded leave out the rows that its restore held.
func (g *Gateway) NoteForwardedFilter(ctx context.Context, def *catalog.Collection, which func(successor *catalog.Collection) *filter.Expr) {
	next := g.State.Catalog().Get(def.Naming.Successor)
	if next == nil || !g.keepsFilters(next) {
		return
	}
	if matching := which(next); matching != nil {
		g.NoteDeleteByFilter(ctx, next, matching)
	}
}

func (g *Gateway) storeFilter(ctx context.Context, id catalog.ID, call takedown.Filter) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if settled, err := g.Store.List(ctx, SettledFolder(id)); err != nil || len(settled) == 0 {
		return err
	}
	def := g.State.Catalog().Get(id)
	if def == nil || def.Restoring() { // The name of the folder is not known until it opens.
		return errors.New("the collection is not open")
	}
	if !call.Lasting && !g.State.Catalog().Allows(compat.Attributed) { // An older coordinator would never erase it.
		return g.filtersOf(def).AddErased(ctx, call.Time)
	}
	return g.filtersOf(def).Add(ctx, call)
}

func (g *Gateway) filtersOf(def *catalog.Collection) takedown.Filters {
	return takedown.Filters{Store: g.Store, Folder: def.FilterFolder()}
}

// EachDeleteByFilter visits the filters of the deletes, bans and truncates that a collection has had since its restore.
// It returns the interval of those that have been erased, or zero.
func (g *Gateway) EachDeleteByFilter(ctx context.Context, def *catalog.Collection, visit func(DeleteByFilter)) (erased takedown.Interval, err error) {
	erased, err = g.filtersOf(def).Each(ctx, func(f takedown.Filter) error {
		r := codec.NewReader(f.Encoded)
		which := filter.Decode(r)
		if r.Finish() != nil {
			return takedown.ErrDamagedFilter
		}
		visit(DeleteByFilter{f.Time, which})
		return nil
	})
	if errors.Is(err, takedown.ErrDamagedFilter) || !g.keepsFilters(def) {
		return erased, ReleaseUnsafeError(def)
	}
	return erased, err
}

// ReleaseUnsafeError refuses a release that cannot know all that has happened in a collection.
func ReleaseUnsafeError(def *catalog.Collection) error {
	return failure.Invalid.Errorf("the record of the changes to %q since its restore has expired or is damaged, so a release could "+
		"undo one of them; restore the backup under another name, release the rows there, and copy those that you want", def.Name)
}

// eraseOldFilters deletes the filters and marks that no release can need. It notes in erased the collections that are done.
func (g *Gateway) eraseOldFilters(ctx context.Context, erased map[catalog.ID]bool) {
	ctx, cancel := context.WithTimeout(ctx, purgeInterval)
	defer cancel()
	for _, def := range g.State.Catalog().Collections {
		if def.Origin == nil || def.Restoring() || erased[def.ID] || g.keepsFilters(def) {
			continue
		}
		// One clock that is ahead must not erase them early.
		if now, err := g.Now(ctx, def.ID); err == nil && now > def.Origin.Opened.Add(g.State.Catalog().FilterLife()) {
			objects, err := g.Store.List(ctx, def.FilterFolder())
			erased[def.ID] = err == nil && blob.DeleteAll(ctx, g.Store, objects) == nil
		}
	}
}
