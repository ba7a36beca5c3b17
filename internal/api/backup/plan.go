package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// Options are the deletes that an operator wants a restore to undo.
type Options struct {
	// No delete later than Until is replayed. It is hlc.Max unless the operator chose a time.
	Until hlc.Timestamp
	// Ignore names restored copies whose deletes are not replayed.
	Ignore []string
}

// Plan is a restore that has been checked, and has changed nothing yet.
type Plan struct {
	*Manifest
	Options
	// TakenDown counts the rows that are left out, other than Undecided and Undated, by the name of a collection that deleted them.
	TakenDown map[string]int64
	// Rewritten counts the rows that are kept although a related collection deleted their keys,
	// because they were written afterwards.
	Rewritten int64
	// Undecided has the keys of those that are left out for want of a record that would tell, in order.
	Undecided []schema.Key
	// Undated has the keys, in order, of the rows that another cluster deleted after they were written, but perhaps
	// before the backup. They are left out, though a delete from before the backup would not count.
	Undated []schema.Key
	// Gaps are the intervals for which nothing proves that all the deletes are known.
	Gaps []admin.Gap
	// UnreadOrigins has the backed-up collection's parent and root, if they are in another cluster and
	// only older backups tell of them. Their deletes are not replayed, which is bug 217.
	UnreadOrigins []admin.Relative
	// ReplayedThrough is set by a restore that has opened the collection, or may have. It says, for each
	// related collection that is still live, up to when its deletes were certainly applied.
	ReplayedThrough map[string]hlc.Timestamp

	store   blob.Store
	backups []*Manifest // the related ones in store, oldest first
	target  string
	cluster string // that the target will be in
	sources map[catalog.GlobalID]*source
	// kept has the keys that are to be restored. It grows with the backup, where a set of
	// the deletes would grow with the churn since.
	kept map[takedown.Digest]schema.Key
	// Once the rows are loaded, a key that leaves kept must be deleted from the target too.
	loaded           bool
	deletedSinceLoad []schema.Key
}

// source is a collection whose deletes a restore replays.
type source struct {
	admin.Relative
	// Deletes later than start are replayed, and must be provably complete.
	start hlc.Timestamp
	// Deletes up to atBackup came before the backup, so a row in the backup may be newer.
	atBackup hlc.Timestamp
	// elsewhere means that it is not in the backup's cluster, so that its later deletes may have come before the backup too.
	elsewhere bool
	// position is how far its deletes have been read.
	position hlc.Timestamp
	// droppedAt identifies the drop for which a position of hlc.Max stands. The drop may have come during the restore.
	droppedAt hlc.Timestamp
	// covered has the intervals for which other backups held all its deletes.
	covered []takedown.Interval
	// lost has the intervals that force-recover gave up, and that the plan's gaps allow for.
	lost []takedown.Interval
	// abandoned means that the operator is doing without its further deletes.
	abandoned bool
	// hasDeletes says that some delete later than start has been read.
	hasDeletes bool
	// excused means that an earlier restore found no delete in it, so its record need not be complete.
	excused bool
	// forgotten means that it was in this cluster, but only backups tell of it, as after a rollback of the store.
	forgotten bool
	// outlivedBackup says that a backup lists it which is not known to be older than the one being restored.
	outlivedBackup bool
	// contested has the keys in kept that it deleted before the backup, or may have, with those deletes.
	contested map[takedown.Digest][]takedown.Entry
}

// Kept returns how many of the backup's rows are not known to have been deleted.
func (p *Plan) Kept() int64 { return int64(len(p.kept)) }

// Plan reads all of a backup, and works out which of its rows have been deleted since, in any
// related collection. It learns that from the other backups in store, and from the cluster.
func (j Job) Plan(ctx context.Context, store blob.Store, backup *Manifest, options Options) (*Plan, error) {
	existing, err := j.Gateway.Describe(ctx, j.Collection)
	switch {
	case err == nil && existing.Restoring():
		return nil, fmt.Errorf("collection %q exists, and is being restored; if that restore was interrupted, drop the collection first", j.Collection)
	case err == nil:
		return nil, fmt.Errorf("collection %q exists; drop it, or restore under another name", j.Collection)
	case !errors.Is(err, failure.NotFound):
		return nil, err
	}
	p := &Plan{
		Manifest: backup, Options: options, TakenDown: map[string]int64{}, store: store, target: j.Collection,
		sources: map[catalog.GlobalID]*source{}, kept: map[takedown.Digest]schema.Key{},
	}
	if err := p.readKeys(ctx); err != nil {
		return nil, err
	}
	cluster, relatives, err := j.Gateway.Relatives(ctx, p.Snapshot)
	if err != nil {
		return nil, err
	}
	p.cluster = cluster
	if err := p.listBackups(ctx); err != nil {
		return nil, err
	}
	for _, r := range relatives {
		p.source(r) // The cluster's description is preferred to a backup's.
	}
	p.excuseNamesakes(relatives)
	if err := p.replayBackups(ctx); err != nil {
		return nil, err
	}
	gaps, err := j.replayCluster(ctx, p, 0)
	if err != nil {
		return nil, err
	}
	p.Gaps, p.UnreadOrigins = append(p.gapsElsewhere(), gaps...), p.unreadOrigins()
	return p, j.settleContested(ctx, p)
}

// listBackups sets p.backups, unless it is set.
func (p *Plan) listBackups(ctx context.Context) (err error) {
	if p.backups == nil {
		p.backups, err = listRelated(ctx, p.store, p.Snapshot)
	}
	return err
}

func (p *Plan) readKeys(ctx context.Context) error {
	err := p.read(ctx, func(rows *schema.Rows) error {
		for _, key := range rows.Keys {
			key.Str = strings.Clone(key.Str) // The batch's memory must not be kept alive.
			p.kept[takedown.DigestOf(key)] = key
		}
		return nil
	})
	if err == nil && p.Kept() != p.Rows {
		err = fmt.Errorf("backup %s should have %d rows, but has %d", p.Name(), p.Rows, p.Kept())
	}
	return err
}

func (p *Plan) read(ctx context.Context, visit func(*schema.Rows) error) error {
	for _, part := range p.Parts {
		data, err := p.get(ctx, p.store, part)
		if err != nil {
			return err
		}
		file, err := parquetio.Open(bytes.NewReader(data), int64(len(data)))
		if err == nil {
			err = file.Read(&p.Collection.Schema, 0, visit)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", p.path(part.Name), err)
		}
	}
	return nil
}

// reflected returns up to when the backup's rows reflect the deletes made in a related collection.
func (p *Plan) reflected(r admin.Relative) hlc.Timestamp {
	// If the backup lists another collection under r's ID, whatever it has under that ID is about the other.
	reused := slices.ContainsFunc(p.Related, func(noted Related) bool { return noted.GlobalID() == r.GlobalID() && !noted.Is(r) })
	if r.GlobalID() == p.Collection.ID.In(p.Cluster) && !reused {
		return p.Time
	}
	// What the backed-up collection's restore noted under the ID of one that opened later is about another collection.
	origin := p.Collection.Origin
	if origin == nil || r.Since > origin.Opened {
		return r.Since
	}
	replayed := func(id catalog.GlobalID) hlc.Timestamp {
		return limitToDrop(origin.Replayed[id], origin.Drops[id], origin.Opened, r)
	}
	if reused {
		return max(r.Since, replayed(longID(r)))
	}
	return max(r.Since, replayed(r.GlobalID()), replayed(longID(r)))
}

// longID stands for a collection whose ID another has taken, or may yet take, after a rollback of the store.
func longID(r admin.Relative) catalog.GlobalID {
	return catalog.GlobalID(fmt.Sprintf("%s/%s/%d/%d", r.GlobalID(), r.Name, uint64(r.Since), uint64(r.Created)))
}

// source returns the state of a related collection, and on first sight decides which of its deletes count.
//
// Those made after the backup always do. Earlier ones do not, since the row was live in the backed-up
// collection afterwards, and may have been written there again. The exception is a collection that
// had the target's name: its clients would see a row return, so there the delete wins unless the row
// is known to be newer. See settleContested.
func (p *Plan) source(r admin.Relative) *source {
	return p.sourceAt(r.GlobalID(), r)
}

// notedSource is source for a collection that a backup lists. The cluster's own must have been seen first.
func (p *Plan) notedSource(r admin.Relative) *source {
	s := p.sources[r.GlobalID()]
	if s == nil && r.Cluster != p.cluster || s != nil && s.Is(r) {
		return p.source(r)
	}
	s = p.sourceAt(longID(r), r)
	s.forgotten = r.Cluster == p.cluster
	return s
}

func (p *Plan) sourceAt(key catalog.GlobalID, r admin.Relative) *source {
	if s := p.sources[key]; s != nil {
		return s
	}
	atBackup, known := p.position(r)
	s := &source{Relative: r, atBackup: atBackup, start: max(atBackup, p.reflected(r)), contested: map[takedown.Digest][]takedown.Entry{}}
	unordered := r.Cluster != p.Cluster || r.ID < p.Collection.ID // A lower ID is related by name only after a rollback of the store.
	if !known && unordered && r.Root != p.Collection.Root(p.Cluster) && p.reflected(r) == r.Since {
		s.start = max(r.Since, p.Time) // It merely has the same name, and only clocks can order the two.
	} else if r.Cluster != p.Cluster {
		s.elsewhere, s.atBackup = true, p.positionBefore(p.subject().GlobalID(), p.Time, r)
		if r.Name != p.target {
			s.start = max(s.start, s.atBackup)
		}
	}
	if known && r.Name == p.target {
		s.start = p.reflected(r)
	}
	s.position, s.droppedAt = s.start, r.DroppedAt
	s.abandoned = r.Restored && slices.Contains(p.Ignore, r.Name)
	p.sources[key] = s
	return s
}

// excuseNamesakes marks the earlier collections of the target's name that the last restore to that
// name found to have no deletes. Their records are still read, but may have expired.
func (p *Plan) excuseNamesakes(relatives []admin.Relative) {
	var last *admin.Relative
	for _, r := range slices.Backward(relatives) {
		if r.Name != p.target {
			continue
		}
		if last != nil && r.Root == last.Root {
			p.source(r).excused = !slices.Contains(last.Namesakes.WithDeletes, r.ID)
		}
		if last == nil && r.Namesakes != nil {
			last = &r
		}
	}
}

// namesakesForTarget returns what the next restore to the target's name may take as known.
func (p *Plan) namesakesForTarget() *catalog.Namesakes {
	namesakes := &catalog.Namesakes{}
	for _, s := range p.sources {
		readWhole := s.start <= s.Since && s.position == hlc.Max && p.Until == hlc.Max
		if s.Cluster == p.cluster && s.Name == p.target && (s.hasDeletes || !readWhole && !s.excused) {
			namesakes.WithDeletes = append(namesakes.WithDeletes, s.ID)
		}
	}
	slices.Sort(namesakes.WithDeletes)
	return namesakes
}

func (p *Plan) replay(s *source, entries []takedown.Entry) {
	logs := newLogPair(s.Relative, p.subject().GlobalID(), p.subject().Root)
	for _, e := range entries {
		s.hasDeletes = s.hasDeletes || e.Time > s.start
		key, kept := p.kept[e.Key]
		if !kept || e.Time <= s.start || e.Time > p.Until {
			continue
		}
		// A delete that came before the backup, yet takes the backed-up collection for dropped, knew another by that ID,
		// or a drop that a rollback has undone.
		if e.Time <= s.atBackup && logs.positionIn(logs.writesIn, e).Time == hlc.Max {
			e.Positions = nil
		}
		if !p.loaded && (e.Time <= s.atBackup || s.elsewhere || logs.mayPrecede(e, p.Time)) {
			s.contested[e.Key] = append(s.contested[e.Key], e)
			continue
		}
		delete(p.kept, e.Key)
		p.TakenDown[s.Name]++
		if p.loaded {
			p.deletedSinceLoad = append(p.deletedSinceLoad, key)
		}
	}
}

// settleContested leaves out each contested row, unless it is known to have been written after all its deletes.
func (j Job) settleContested(ctx context.Context, p *Plan) error {
	undecided, err := j.takeMissed(ctx, p)
	if err != nil {
		return err
	}
	rewritten, undated := map[takedown.Digest]bool{}, map[takedown.Digest]schema.Key{}
	for _, id := range slices.Sorted(maps.Keys(p.sources)) {
		s := p.sources[id]
		if len(s.contested) == 0 {
			continue
		}
		ancestors, err := j.ancestors(ctx, p, s)
		if err != nil {
			return err
		}
		newer, doubtful, err := j.findRewrites(ctx, p, s, ancestors)
		if err != nil {
			return err
		}
		mayPrecedeBackup := s.elsewhere && s.Name != p.target && ancestors[p.subject().GlobalID()] < p.Time
		for key := range s.contested {
			if newer[key] {
				rewritten[key] = true
				continue
			}
			// Of several collections that deleted a key, the one that leaves the least doubt decides how it is reported.
			rowKey, found := takeKey(key, p.kept, undecided)
			switch {
			case doubtful[key] && found:
				undecided[key] = rowKey
			case doubtful[key]:
			case mayPrecedeBackup && found:
				undated[key] = rowKey
			case mayPrecedeBackup:
			default:
				if _, wasUndated := takeKey(key, undated); found || wasUndated {
					p.TakenDown[s.Name]++
				}
			}
		}
		s.contested = nil
	}
	for key := range rewritten {
		if _, kept := p.kept[key]; kept {
			p.Rewritten++
		}
	}
	p.Undecided = slices.SortedFunc(maps.Values(undecided), schema.Key.Compare)
	p.Undated = slices.SortedFunc(maps.Values(undated), schema.Key.Compare)
	return nil
}

// takeKey removes a key from the first of some sets that has it.
func takeKey(digest takedown.Digest, sets ...map[takedown.Digest]schema.Key) (schema.Key, bool) {
	for _, set := range sets {
		if key, ok := set[digest]; ok {
			delete(set, digest)
			return key, true
		}
	}
	return schema.Key{}, false
}

// replayBackups replays the deletes that related backups have copied.
func (p *Plan) replayBackups(ctx context.Context) error {
	if err := p.listBackups(ctx); err != nil {
		return err
	}
	type note struct {
		in *Manifest
		Related
		of *source
	}
	backups := slices.DeleteFunc(slices.Clone(p.backups), func(m *Manifest) bool {
		// The deletes that such a backup has copied came before this one, so they must not remove its rows.
		return m.Time < p.Time && m.Cluster != p.Cluster && m.Cluster != p.cluster
	})
	states := lastNoted(backups)
	var notes []note
	for _, m := range backups {
		for _, r := range m.Related {
			if !p.RelatedTo(r.Relative) {
				continue // It is related only to a namesake.
			}
			s := p.notedSource(states.update(r.Relative))
			s.outlivedBackup = s.outlivedBackup || m.mayFollow(p.Manifest) && !p.restoredAfter(m)
			notes = append(notes, note{m, r, s})
		}
	}
	for _, n := range notes {
		s := n.of
		if p.forgottenBeforeBackup(s) {
			s.atBackup = hlc.Max // All its deletes came before the backup, though that has no position for it.
			if s.Name != p.target {
				continue
			}
		}
		if !s.abandoned && n.Position > s.start && p.replayCopy(ctx, n.in, n.Related, s) {
			reach := n.in.reach(n.Related, s.Relative)
			for _, covered := range n.Covered {
				s.covered = append(s.covered, takedown.Interval{After: covered.After, Through: min(covered.Through, reach)})
			}
		}
	}
	return ctx.Err()
}

// notedStates says whether the collections that some backups list were last seen live or dropped.
// It stands in for the catalog, for those that the cluster does not know.
type notedStates map[catalog.GlobalID][]notedState

type notedState struct {
	Related
	// at is the collection's position if it was live, and otherwise the time of its drop.
	at hlc.Timestamp
}

func lastNoted(backups []*Manifest) notedStates {
	states := notedStates{}
	for _, m := range backups {
		for _, r := range m.Related {
			state := notedState{r, r.Position}
			if r.Position == hlc.Max {
				state.at = cmp.Or(r.DroppedAt, m.Time)
			}
			if last := states.find(r.Relative); last == nil {
				states[r.GlobalID()] = append(states[r.GlobalID()], state)
			} else if state.at > last.at || state.at == last.at && r.Position == hlc.Max {
				*last = state
			}
		}
	}
	return states
}

func (states notedStates) find(r admin.Relative) *notedState {
	same := states[r.GlobalID()]
	if i := slices.IndexFunc(same, func(state notedState) bool { return state.Is(r) }); i >= 0 {
		return &same[i]
	}
	return nil
}

// update returns one backup's description of a collection, with the state in which it was last seen.
func (states notedStates) update(r admin.Relative) admin.Relative {
	if last := states.find(r); last != nil {
		r.Dropped, r.DroppedAt = last.Position == hlc.Max, last.DroppedAt
	}
	return r
}

// restoredAfter reports whether the backed-up collection was restored after m was made. A backup lists every
// collection of its root, so one that it leaves out, and that the cluster has not lost, came later.
func (p *Plan) restoredAfter(m *Manifest) bool {
	own := p.sources[p.subject().GlobalID()]
	if own == nil || !own.Restored || p.Cluster != p.cluster || m.Cluster != p.cluster || m.subject().Root != own.Root {
		return false
	}
	_, backedUp := p.position(own.Relative) // Otherwise it has only taken the ID.
	_, listed := m.position(own.Relative)
	return backedUp && !listed && m.Time < p.Time
}

// forgottenBeforeBackup reports whether the cluster had already lost a restored copy when it made the backup.
// A restore in another cluster has only the backups to go by, and still reports that copy's deletes as a gap.
func (p *Plan) forgottenBeforeBackup(s *source) bool {
	return (s.forgotten || s.Cluster != p.cluster) && !s.outlivedBackup && s.Cluster == p.Cluster && s.Restored && s.Since < p.Time
}

// replayCopy replays one backup's copy of one collection's deletes, and reports whether it was intact.
func (p *Plan) replayCopy(ctx context.Context, m *Manifest, r Related, s *source) bool {
	intact := true
	for _, part := range r.Takedowns {
		var entries []takedown.Entry
		data, err := m.get(ctx, p.store, part)
		if err == nil {
			entries, err = takedown.Unmarshal(data)
		}
		if err != nil {
			intact = false
			continue
		}
		p.replay(s, entries)
	}
	return intact
}

// replayCluster replays the deletes that the cluster's related collections, other than the
// target, have made since the last call. It returns the gaps among those.
func (j Job) replayCluster(ctx context.Context, p *Plan, target catalog.ID) (gaps []admin.Gap, err error) {
	_, relatives, err := j.Gateway.Relatives(ctx, p.Snapshot)
	if err != nil {
		return nil, err
	}
	for _, r := range relatives {
		if r.ID == target {
			continue
		}
		s := p.source(r)
		if s.abandoned || s.position >= p.Until {
			continue
		}
		reading, err := j.Gateway.Takedowns(ctx, r.ID, s.position, func(entries []takedown.Entry) error {
			p.replay(s, entries)
			return nil
		})
		if err != nil {
			return nil, err
		}
		known := len(gaps)
		for _, missing := range reading.Gaps {
			for _, gap := range p.uncovered(s, missing) {
				gaps = append(gaps, admin.Gap{Relative: r, Interval: gap, Reason: explainGap(reading, missing)})
			}
		}
		for _, lost := range reading.Lost {
			for _, missing := range lost.Without(s.lost) {
				for _, gap := range p.uncovered(s, missing) {
					gaps = append(gaps, admin.Gap{Relative: r, Interval: gap, Reason: lostReason})
				}
			}
		}
		if p.loaded && len(gaps) > known {
			continue // The operator has not accepted this gap, so the interval must be read again.
		}
		s.lost = append(s.lost, reading.Lost...)
		s.position = max(s.position, reading.Through)
		if reading.Through == hlc.Max {
			s.droppedAt = reading.DroppedAt
		}
		s.abandoned = slices.ContainsFunc(reading.Gaps, func(gap takedown.Interval) bool { return gap.Through == hlc.Max })
	}
	return gaps, nil
}

// uncovered returns the parts of an interval whose deletes are needed, and are in no backup.
func (p *Plan) uncovered(s *source, missing takedown.Interval) []takedown.Interval {
	if s.excused {
		return nil
	}
	missing.After, missing.Through = max(missing.After, s.start), min(missing.Through, p.Until)
	return missing.Without(s.covered)
}

const lostReason = "force-recover --accept-data-loss gave up a shard's writes in that interval; deletes that you have repeated since do count"

func explainGap(reading admin.Reading, missing takedown.Interval) string {
	switch {
	case reading.Through != hlc.Max && missing.Through == hlc.Max:
		return "the collection is stalled, and those deletes are only in its logs; bring back its stream nodes"
	case missing.After != 0 && missing.After < hlc.At(time.Now().Add(-takedown.Retention)):
		return fmt.Sprintf("the cluster keeps its record for only %.0f days, and no backup in this place has a copy", takedown.Retention.Hours()/24)
	}
	return "files under takedowns/ in the object store are missing or damaged, and no backup in this place has a copy"
}

// gapsElsewhere returns the gaps of the collections in other clusters, and of the forgotten ones, of which only backups tell.
func (p *Plan) gapsElsewhere() (gaps []admin.Gap) {
	for _, id := range slices.Sorted(maps.Keys(p.sources)) {
		s := p.sources[id]
		if s.Cluster == p.cluster && !(s.forgotten && s.outlivedBackup) || s.abandoned {
			continue
		}
		reason := fmt.Sprintf("they, and any made in a later copy of it, are recorded in cluster %s, which is not this one", s.Cluster)
		if s.forgotten {
			reason = "the cluster no longer knows of that collection, as happens when its store is rolled back"
		}
		for _, gap := range p.uncovered(s, takedown.Interval{Through: hlc.Max}) {
			gaps = append(gaps, admin.Gap{Relative: s.Relative, Interval: gap, Reason: reason})
		}
		s.position = hlc.Max
		if unread := (takedown.Interval{After: s.start, Through: hlc.Max}).Without(s.covered); len(unread) > 0 {
			s.position = unread[len(unread)-1].After
		}
	}
	return gaps
}

// unreadOrigins returns the value of UnreadOrigins, once the backups have been replayed.
func (p *Plan) unreadOrigins() (unread []admin.Relative) {
	origin := p.Collection.Origin
	if origin == nil {
		return nil
	}
	for _, m := range p.backups {
		r := m.subject()
		id := r.GlobalID()
		if (id == origin.Parent || id == origin.Root) && r.Cluster != p.cluster && p.sources[id] == nil && !slices.ContainsFunc(unread, r.Is) {
			unread = append(unread, r)
		}
	}
	return unread
}

// followedByTarget returns the positions of the related collections that replayedByTarget leaves out.
func (p *Plan) followedByTarget() map[catalog.ID]hlc.Timestamp {
	followed := map[catalog.ID]hlc.Timestamp{}
	for _, s := range p.sources {
		if s.start > p.reflected(s.Relative) && s.Cluster == p.cluster && !s.forgotten && s.Root == p.subject().Root {
			followed[s.ID] = s.position
		}
	}
	return followed
}

// replayedByTarget returns, for each related collection, up to when the target reflects its deletes.
func (p *Plan) replayedByTarget() map[catalog.GlobalID]hlc.Timestamp {
	replayed := map[catalog.GlobalID]hlc.Timestamp{}
	if p.Collection.Origin != nil {
		maps.Copy(replayed, p.Collection.Origin.Replayed)
	}
	for id, s := range p.sources {
		if s.start <= p.reflected(s.Relative) { // Otherwise some deletes before start were skipped.
			replayed[id] = s.position
		} else if replayed[id] > p.reflected(s.Relative) { // That was about another collection with the same ID.
			delete(replayed, id)
		}
	}
	return replayed
}

// dropsAmong returns the drop for which each position of hlc.Max in replayedByTarget stands.
func (p *Plan) dropsAmong(replayed map[catalog.GlobalID]hlc.Timestamp) map[catalog.GlobalID]hlc.Timestamp {
	drops := map[catalog.GlobalID]hlc.Timestamp{}
	for id, position := range replayed {
		var at hlc.Timestamp
		if s := p.sources[id]; s != nil {
			at = s.droppedAt
		} else {
			at = p.Collection.Origin.Drops[id] // The position was inherited.
		}
		if position == hlc.Max && at != 0 {
			drops[id] = at
		}
	}
	return drops
}
