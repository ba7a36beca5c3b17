package backup

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// source is a collection whose deletes a restore reads. Its times decide only which gaps need consent, and never which rows are held.
type source struct {
	admin.Relative
	// latest is the description that has seen the most renames. The ledger under its name has all the collection's bans.
	latest admin.Relative
	// superseded is what admin.Snapshot.Supersedes says of it.
	superseded bool
	// local means that the cluster's catalog has it. Any other is in another cluster, or was lost in a rollback of the store.
	local bool
	// Its deletes later than start must be provably complete.
	start hlc.Timestamp
	// position is how far its deletes have been read.
	position hlc.Timestamp
	// droppedAt identifies the drop for which a position of hlc.Max stands. The drop may have come during the restore.
	droppedAt hlc.Timestamp
	// covered has the intervals for which backups held all its deletes.
	covered []takedown.Interval
	// lost has the intervals that force-recover gave up, and that the plan's gaps allow for.
	lost []takedown.Interval
	// abandoned means that the operator is doing without its further deletes.
	abandoned  bool
	hasDeletes bool
	// excused means that an earlier restore found no delete in it, so its record need not be complete.
	excused bool
	// outlivedBackup means that the backup lists it, or one that the backup did not know of does.
	outlivedBackup bool
}

// advance moves a local source to the end of a reading.
func (s *source) advance(reading admin.Reading) {
	s.position, s.droppedAt = reading.Through, reading.DroppedAt
	s.lost = append(s.lost, reading.Lost...)
	stalled := slices.ContainsFunc(reading.Gaps, func(gap takedown.Interval) bool { return gap.Through == hlc.Max })
	s.abandoned = s.abandoned || stalled
}

// sources lists them in the order in which they were found. After a rollback of the store, several may have one ID.
type sources struct {
	all  []*source
	byID map[catalog.GlobalID][]*source
}

func (list *sources) find(r admin.Relative) *source {
	for _, s := range list.byID[r.GlobalID()] {
		if s.Is(r) {
			return s
		}
	}
	return nil
}

func (p *Plan) addSource(r admin.Relative, local bool) *source {
	s := &source{Relative: r, latest: r, local: local, start: r.Since, position: r.Since}
	if p.sources.byID == nil {
		p.sources.byID = map[catalog.GlobalID][]*source{}
	}
	p.sources.all = append(p.sources.all, s)
	p.sources.byID[r.GlobalID()] = append(p.sources.byID[r.GlobalID()], s)
	s.abandoned = p.ignores(collectionOf(r))
	return s
}

// localSource returns the source for a collection in the cluster's catalog, which may have been made during the restore.
func (p *Plan) localSource(r admin.Relative) *source {
	for _, s := range p.sources.byID[r.GlobalID()] {
		if s.local {
			return s
		}
	}
	return p.addSource(r, true)
}

// findSources lists the related collections that the cluster and the backups know of, and sets their starts.
func (p *Plan) findSources(relatives []admin.Relative) {
	for _, r := range relatives {
		p.addSource(r, true)
	}
	var earlier []*Manifest
	for _, m := range p.backups {
		isEarlier := p.follows(m)
		if isEarlier {
			earlier = append(earlier, m)
		}
		for _, r := range m.Related {
			if !p.isRelated(r.Relative) {
				continue
			}
			s := p.sources.find(r.Relative)
			if s == nil {
				s = p.addSource(r.Relative, false)
			}
			if !s.local && len(r.FormerNames) >= len(s.latest.FormerNames) && r.Name != "" {
				s.latest = r.Relative
			}
			s.outlivedBackup = s.outlivedBackup || !isEarlier
			// The backup that saw the most of it stands in for the catalog.
			if seen := m.reach(r, admin.Relative{}); !s.local && seen >= s.position {
				s.position, s.Dropped, s.DroppedAt = seen, r.Position == hlc.Max, r.DroppedAt
			}
		}
	}
	var latest []admin.Relative
	for _, s := range p.sources.all {
		latest = append(latest, s.latest)
	}
	for _, s := range p.sources.all {
		s.start, s.superseded = p.start(s.Relative, earlier), p.Supersedes(s.latest, latest)
	}
	p.excuseNamesakes(relatives)
}

// start returns the time after which a missing delete of a collection could have held a row.
func (p *Plan) start(r admin.Relative, earlier []*Manifest) hlc.Timestamp {
	start := p.reflected(r)
	if p.returnsTo(collectionOf(r)) {
		return start
	}
	if _, listed := p.note(r); listed {
		return max(start, p.position(r))
	}
	for _, m := range earlier {
		start = max(start, m.position(r))
	}
	return start
}

// reflected returns up to when the backup's rows reflect the deletes made in a related collection.
func (m *Manifest) reflected(r admin.Relative) hlc.Timestamp {
	through := max(r.Since, m.replayed(r), m.replacedThrough(r))
	if m.hasOwnName(collectionOf(r)) {
		through = max(through, m.position(r))
	}
	return through
}

// replayed returns up to when the restore that made the backed-up collection read the deletes of a related one, or 0.
func (m *Manifest) replayed(r admin.Relative) hlc.Timestamp {
	origin := m.Collection.Origin
	if origin == nil {
		return 0
	}
	under := func(id catalog.GlobalID) hlc.Timestamp {
		return limitToDrop(origin.Replayed[id], origin.Drops[id], origin.Opened, r)
	}
	// Older programs also used the plain ID, which another collection may have taken since.
	reused := r.Since > origin.Opened || slices.ContainsFunc(m.Related, func(noted Related) bool {
		return noted.ID == r.ID && noted.Cluster == r.Cluster && !noted.Is(r)
	})
	if reused {
		return under(longID(r))
	}
	return max(under(longID(r)), under(r.GlobalID()))
}

// longID identifies a collection even if a rolled-back store gives its ID to another.
func longID(r admin.Relative) catalog.GlobalID {
	return catalog.GlobalID(fmt.Sprintf("%s/%s/%d/%d", r.GlobalID(), r.Name, uint64(r.Since), uint64(r.Created)))
}

// excuseNamesakes marks the earlier collections of the target's name that the last restore to that
// name found to have no deletes. Their records are still read, but may have expired.
func (p *Plan) excuseNamesakes(relatives []admin.Relative) {
	var last *admin.Relative
	for _, r := range slices.Backward(relatives) {
		if !r.HasHadName(p.target) {
			continue
		}
		if last != nil && r.Root == last.Root {
			p.localSource(r).excused = !slices.Contains(last.Namesakes.WithDeletes, r.ID)
		}
		if last == nil && r.Namesakes != nil && r.FirstName() == p.target {
			last = &r
		}
	}
}

// clusters returns the clusters that the backup's rows have passed through, its own included.
func (m *Manifest) clusters() []string {
	clusters := []string{m.Cluster}
	if origin := m.Collection.Origin; origin != nil {
		clusters = append(clusters, origin.Clusters...)
		for _, id := range []catalog.GlobalID{origin.Root, origin.Parent} { // Older programs recorded no more than these.
			if cluster, _, ok := strings.Cut(string(id), "/"); ok {
				clusters = append(clusters, cluster)
			}
		}
	}
	slices.Sort(clusters)
	return slices.Compact(clusters)
}

// origin returns what the target's definition says of this restore.
func (p *Plan) origin() *catalog.Origin {
	origin := &catalog.Origin{
		Root: p.Collection.Root(p.Cluster), Parent: p.Collection.ID.In(p.Cluster), BackupTime: p.Time, Phase: catalog.RestoreLoading,
		Clusters: p.clusters(), HeldRows: new(p.Held.Total()), Namesakes: &catalog.Namesakes{},
		LapsedSuccessor: p.Settings.Successor, GivenTTL: p.givenTTL(),
		Replayed: map[catalog.GlobalID]hlc.Timestamp{}, Drops: map[catalog.GlobalID]hlc.Timestamp{},
	}
	for _, s := range p.sources.all {
		through, droppedAt := p.reflected(s.Relative), s.DroppedAt
		if s.start <= through && !p.ignores(collectionOf(s.Relative)) { // Otherwise the restore has passed over some of its deletes.
			through, droppedAt = max(through, min(s.position, p.Until)), cmp.Or(s.droppedAt, droppedAt)
		}
		if through > s.Since {
			origin.Replayed[longID(s.Relative)] = through
		}
		if through == hlc.Max && droppedAt != 0 {
			origin.Drops[longID(s.Relative)] = droppedAt
		}
		readWhole := s.start <= s.Since && s.position == hlc.Max && p.Until == hlc.Max && !p.ignores(collectionOf(s.Relative))
		if s.local && s.HasHadName(p.target) && (s.hasDeletes || !readWhole && !s.excused) {
			origin.Namesakes.WithDeletes = append(origin.Namesakes.WithDeletes, s.ID)
		}
	}
	return origin
}
