package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// logsTimeout bounds a wait for a collection's logs to answer.
const logsTimeout = 15 * time.Second

// Relative is a collection, live or dropped, whose deletes concern another because the
// two may hold the same rows.
type Relative struct {
	Cluster string
	ID      catalog.ID
	Name    string // or empty, if the only catalog that had it is lost
	// Created is that of its definition, and serves only to identify it. Older manifests lack it.
	Created hlc.Timestamp `json:",omitempty"`
	// Restored says that it came from a backup, and Since is when that restore finished.
	Restored bool          `json:",omitempty"`
	Since    hlc.Timestamp `json:",omitempty"`
	Dropped  bool          `json:",omitempty"`
	// DroppedAt is that of its definition. Older manifests lack it.
	DroppedAt hlc.Timestamp `json:",omitempty"`
	// Root is the collection that its rows were first written to. Older manifests lack it.
	Root catalog.GlobalID `json:",omitempty"`
	// Namesakes is that of its catalog.Origin.
	Namesakes *catalog.Namesakes `json:",omitempty"`
	// Aliases, FormerNames, AllAliases and Predecessors are those of its catalog.Naming. Older programs leave out the first.
	Aliases      []string           `json:",omitempty"`
	AllAliases   []string           `json:",omitempty"`
	FormerNames  []string           `json:",omitempty"`
	Predecessors []catalog.GlobalID `json:",omitempty"`
	// Settings are its last. They are nil if it was never altered, or if an older program recorded it.
	Settings *Settings `json:",omitempty"`
}

// Named returns r with a collection's names.
func (r Relative) Named(def *catalog.Collection) Relative {
	r.Name, r.FormerNames, r.AllAliases, r.Predecessors = def.Name, def.Naming.FormerNames, def.Naming.AllAliases, def.Naming.Predecessors
	r.Aliases = def.Naming.Aliases
	return r
}

// GlobalID identifies the collection among those of all clusters.
func (r Relative) GlobalID() catalog.GlobalID { return r.ID.In(r.Cluster) }

// Is reports whether two descriptions are of one collection. An ID does not show that, since a store that
// has been rolled back gives out the same IDs again. Nothing else is known of one whose catalog is lost.
func (r Relative) Is(other Relative) bool {
	if r.Created != 0 && other.Created != 0 && r.Created != other.Created {
		return false
	}
	sameName := r.HasHadName(other.Name) || other.HasHadName(r.Name)
	return r.GlobalID() == other.GlobalID() && (r.Name == "" || other.Name == "" || sameName && r.Since == other.Since)
}

// HasHadName reports whether a name is or has been the collection's, or an alias of it.
func (r Relative) HasHadName(name string) bool {
	return r.Name == name || slices.Contains(r.FormerNames, name) || slices.Contains(r.AllAliases, name)
}

// FirstName returns the name under which the collection was created or restored.
func (r Relative) FirstName() string {
	if len(r.FormerNames) > 0 {
		return r.FormerNames[0]
	}
	return r.Name
}

// RelatedTo reports whether another collection may hold the same rows as s: because
// backups and restores link the two, or because it has had the same name or alias, or may have.
func (s Snapshot) RelatedTo(other Relative) bool {
	root := s.Collection.Root(s.Cluster)
	// Predecessors lacks the holders of a name that has moved many times since.
	tookAlias := slices.ContainsFunc(s.Collection.Naming.AllAliases, other.HasHadName) && !slices.Contains(s.Collection.Naming.Predecessors, other.Root)
	return other.Root == root || slices.Contains(other.Predecessors, root) || tookAlias || other.HasHadName(s.Collection.Name) || other.Name == ""
}

// Supersedes reports whether s's rows have taken a name from another collection, which has different rows and has taken none
// from them. They got its bans with the name, and its later ones do not concern them. The relatives are those of s.
func (s Snapshot) Supersedes(other Relative, relatives []Relative) bool {
	root := s.Collection.Root(s.Cluster)
	tookName := func(r Relative) bool { return r.Root == root && slices.Contains(r.Predecessors, other.Root) }
	return other.Root != root && !slices.Contains(other.Predecessors, root) && slices.ContainsFunc(relatives, tookName)
}

// Replaced reports whether s's collection shares nothing with another but its name, and has a higher ID in the same cluster.
// Older programs took such a collection for unrelated, so their backups and restores say nothing of it.
func (s Snapshot) Replaced(other Relative) bool {
	return other.Cluster == s.Cluster && other.ID < s.Collection.ID && other.Root != s.Collection.Root(s.Cluster)
}

type relativesReply struct {
	Cluster   string
	Relatives []Relative
}

// Relatives returns the cluster's ID, and its collections that are related to the one in a
// snapshot, by rising ID. A snapshot that names no cluster is taken to be of this one.
func (c Client) Relatives(ctx context.Context, of Snapshot) (cluster string, relatives []Relative, err error) {
	var r relativesReply
	err = c.call(ctx, "relatives", of, &r, nil)
	return r.Cluster, r.Relatives, err
}

func (s *Server) relatives(ctx context.Context, of Snapshot, out reply) error {
	of.Cluster = cmp.Or(of.Cluster, s.ClusterID)
	relatives, err := s.findRelatives(ctx, of)
	if err != nil {
		return err
	}
	return out.answer(relativesReply{s.ClusterID, relatives})
}

func (s *Server) findRelatives(ctx context.Context, of Snapshot) ([]Relative, error) {
	if of.Collection == nil {
		return nil, failure.Invalid.Errorf("the request names no collection")
	}
	current, all, err := s.allCollections(ctx)
	return s.relativesAmong(current, all, of), err
}

func (s *Server) relativesAmong(current *catalog.Catalog, all []*catalog.Collection, of Snapshot) (relatives []Relative) {
	for _, def := range all {
		// A collection whose restore has not finished has never accepted a client's delete.
		if def.Restoring() {
			continue
		}
		r := Relative{Cluster: s.ClusterID, ID: def.ID, Created: def.Created(), Root: def.Root(s.ClusterID)}.Named(def)
		r.Dropped, r.DroppedAt = current.Dropped(def.ID), def.DroppedAt()
		if def.ChangedIn != 0 {
			r.Settings = new(SettingsOf(def))
		}
		if def.Origin != nil {
			r.Restored, r.Since, r.Namesakes = true, def.Origin.Opened, def.Origin.Namesakes
		}
		if of.RelatedTo(r) {
			relatives = append(relatives, r)
		}
	}
	return relatives
}

// allCollections returns the newest catalog, and every collection that the cluster remembers.
func (s *Server) allCollections(ctx context.Context) (*catalog.Catalog, []*catalog.Collection, error) {
	if err := s.State.Refresh(ctx); err != nil {
		return nil, nil, failure.Unavailable.Errorf("cannot read the catalog: %v", err)
	}
	current := s.State.Catalog()
	all, err := s.history.Through(ctx, s.Store, current.Version)
	return current, all, err
}

// Forgotten returns the latest time at which a collection was dropped that an earlier call of Relatives may have left out, or 0.
func (c Client) Forgotten(ctx context.Context) (at hlc.Timestamp, err error) {
	err = c.call(ctx, "forgotten", struct{}{}, &at, nil)
	return at, err
}

func (s *Server) forgotten(ctx context.Context, _ struct{}, out reply) error {
	if _, _, err := s.allCollections(ctx); err != nil {
		return err
	}
	return out.answer(s.history.Forgotten())
}

// Reading says how complete a stream of one collection's deletes was.
type Reading struct {
	// Through is how far the collection was read: hlc.Max if it has been dropped.
	Through hlc.Timestamp
	// DroppedAt identifies that drop, which a rollback of the store may yet undo. See catalog.Collection.DroppedAt.
	DroppedAt hlc.Timestamp `json:",omitempty"`
	// Gaps are the intervals whose deletes may be missing. One that ends at hlc.Max means that
	// the collection's logs could not be read. Otherwise, every delete that was acknowledged
	// before the call is at or before Through.
	Gaps []takedown.Interval
	// Lost are the intervals whose deletes force-recover may have given up. Unlike a gap, one can never be closed.
	Lost []takedown.Interval
	// Horizon is how long the cluster keeps its record.
	Horizon time.Duration
}

type takedownsRequest struct {
	ID    catalog.ID
	After hlc.Timestamp
}

// Takedowns passes to visit the deletes later than after in a collection, which may have been
// dropped. With an after of hlc.Max it only finds out how far the collection has got.
func (c Client) Takedowns(ctx context.Context, id catalog.ID, after hlc.Timestamp, visit func([]takedown.Entry) error) (r Reading, err error) {
	err = c.call(ctx, "takedowns", takedownsRequest{id, after}, &r, decodeEntries(visit))
	return r, err
}

func decodeEntries(visit func([]takedown.Entry) error) func(chunk) error {
	return func(next chunk) error {
		entries, err := takedown.Unmarshal(next.Data)
		if err != nil {
			return err
		}
		return visit(entries)
	}
}

func (s *Server) takedowns(ctx context.Context, r takedownsRequest, out reply) error {
	reading, err := s.readTakedowns(ctx, r, func(entries []takedown.Entry) error { return out.data(takedown.Marshal(entries), 0) })
	if err != nil {
		return err
	}
	var failovers []takedown.Interval // The record has none that followed the collection's drop.
	for _, p := range s.State.Catalog().LostBy(r.ID) {
		failovers = append(failovers, takedown.Interval{After: p.Frontier, Through: p.At})
	}
	reading.Lost, err = takedown.NewRecord(s.Store, uint64(r.ID)).Lost(ctx, r.After, failovers...)
	if err != nil {
		return failure.Unavailable.Errorf("cannot read the record of takedowns: %v", err)
	}
	reading.Horizon = s.State.Catalog().Horizon()
	return out.answer(reading)
}

func (s *Server) readTakedowns(ctx context.Context, r takedownsRequest, send sendEntries) (Reading, error) {
	// The unsealed deletes come first. Whatever is sealed meanwhile is then in the store.
	asking, failedRead := blob.WatchReads(ctx)
	recent, unreachable := s.recentDeletes(asking, r.ID, r.After)
	current, all, err := s.allCollections(ctx)
	if err != nil {
		return Reading{}, err
	}
	i := slices.IndexFunc(all, func(def *catalog.Collection) bool { return def.ID == r.ID })
	if i < 0 {
		return Reading{}, failure.NotFound.Errorf("there has never been a collection %d", r.ID)
	}
	dropped := current.Dropped(r.ID)
	if def := current.Get(r.ID); def != nil && def.Dropping() {
		// Its last deletes are in the record once the drop has finished. If it cannot, the logs are stalled.
		unreachable = s.FinishDrop(asking, def)
		dropped = unreachable == nil
	}
	var reading Reading
	switch {
	case dropped:
		reading.Through, reading.DroppedAt = hlc.Max, all[i].DroppedAt()
		reading.Gaps, err = s.scanRecord(ctx, all[i], takedown.Interval{After: r.After, Through: hlc.Max}, send)
	case unreachable != nil && failedRead() != nil: // Its logs may be well, so this is no gap.
		err = failure.Unavailable.Errorf("cannot read the recent deletes in %q: %w", all[i].Name, failedRead())
	case unreachable != nil:
		reading, err = s.readStalled(ctx, all[i], r.After, send)
	default:
		reading, err = s.readLive(ctx, all[i], r.After, recent, send)
	}
	return reading, err
}

func (s *Server) recentDeletes(ctx context.Context, id catalog.ID, after hlc.Timestamp) (gateway.RecentDeletes, error) {
	ctx, cancel := context.WithTimeout(ctx, logsTimeout)
	defer cancel()
	return s.Gateway.DeletesAfter(ctx, id, after)
}

type sendEntries = func([]takedown.Entry) error

func (s *Server) readLive(ctx context.Context, def *catalog.Collection, after hlc.Timestamp, recent gateway.RecentDeletes, send sendEntries) (Reading, error) {
	for _, change := range recent.Changes {
		entries := make([]takedown.Entry, len(change.Deletes))
		for i, key := range change.Deletes {
			entries[i] = takedown.Entry{Key: takedown.DigestOf(key), Time: change.Time, Cause: change.Cause}
		}
		if err := send(entries); err != nil {
			return Reading{}, err
		}
	}
	gaps, err := s.scanRecord(ctx, def, takedown.Interval{After: after, Through: recent.After}, send)
	return Reading{Through: recent.Through, Gaps: gaps}, err
}

// readStalled reads what was sealed of a collection whose logs do not answer.
func (s *Server) readStalled(ctx context.Context, def *catalog.Collection, after hlc.Timestamp, send sendEntries) (Reading, error) {
	v, err := view.Latest(ctx, s.Store, def.ID)
	if err != nil {
		return Reading{}, err
	}
	gaps, err := s.scanRecord(ctx, def, takedown.Interval{After: after, Through: v.Frontier}, send)
	return Reading{Through: v.Frontier, Gaps: append(gaps, takedown.Interval{After: v.Frontier, Through: hlc.Max})}, err
}

func (s *Server) scanRecord(ctx context.Context, def *catalog.Collection, wanted takedown.Interval, send sendEntries) ([]takedown.Interval, error) {
	if wanted.After >= wanted.Through {
		return nil, nil
	}
	if len(def.Shards) == 0 { // Its definition is lost, so nothing can show that its record is complete.
		return []takedown.Interval{wanted}, nil
	}
	return takedown.NewRecord(s.Store, uint64(def.ID)).Scan(ctx, wanted, len(def.Shards), send)
}
