// Package lastwrite is the durable record of when each of a shard's keys was last deleted and last written, and when
// each call last applied. A leader consults it about what its bounded tables have forgotten, so that a retry
// of any age up to the cluster's horizon is recognised and a write that undoes nothing is not suspected.
//
// It holds 64-bit digests of keys, never the keys. Each seal adds a sorted run to the object store, and the
// leader merges those. Replicas keep copies on their disks, and a sparse index of them in memory.
//
// Invariant: every interval of a shard's log is in a run of deletes and calls, even if it has none, before a view that has it is published,
// or its dropped collection leaves the catalog. A reader therefore sees a lost or damaged run as a gap, and says so.
// It takes the gap's deletes from the record that restores use, for as far back as that reaches.
package lastwrite

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	// callBit tells the digest of a call from that of a key.
	callBit = 1 << 63
	// harmlessBit is set in the digest of an inherited call whose rows left with their collection, and not by a delete.
	harmlessBit = 1
	// editBit is flipped in the digest of a written key if its change is noted as an edit.
	editBit = 1
	// clearedBit is flipped in the digest of a second entry for a delete that was no takedown.
	clearedBit = 1

	// root has a folder for each collection name.
	root = "last-writes/"
	// writtenFolder follows the name of a shard's log.
	writtenFolder = "/written/"
	// shardFolderFormat gives a collection's ID, a shard's index, and the number of shards.
	shardFolderFormat = "%d/%d-of-%d/"
	// refreshEvery is the pause between reads of a record that is growing. The replica's tables reach back much further.
	refreshEvery = 20 * time.Second
	// keepAfterLeading is how long a former leader keeps its copy of the written keys, in case the lead returns.
	keepAfterLeading = 2 * time.Minute
	// writtenReadRate is the bytes a second at which a new leader reads the written keys, once it has had writtenReadBurst.
	// They may be gigabytes, and it reads them when its links are busiest.
	writtenReadRate, writtenReadBurst = 32 << 20, 64 << 20
	// retryPause follows a failure.
	retryPause = 500 * time.Millisecond
	// A drop tries its last run tailTries times in a row, tailPause apart.
	tailTries, tailPause = 3, 20 * time.Millisecond
	// refreshTimeout bounds a refresh and its merge. The runs that it has read by then are kept for the next.
	refreshTimeout = 30 * time.Minute
)

func keyDigest(key schema.Key) uint64 { return shorten(takedown.DigestOf(key)) }

func shorten(digest takedown.Digest) uint64 { return binary.LittleEndian.Uint64(digest[:]) &^ callBit }

// callDigest hides a fingerprint, from which the key of a call with only one could be worked out.
func callDigest(fingerprint uint64) uint64 {
	return keyDigest(schema.Key{Int: int64(fingerprint)})&^harmlessBit | callBit
}

func deletesAndCalls(changes []*growing.Change) (entries []entry) {
	for _, c := range changes {
		for _, key := range c.Deletes {
			entries = appendDelete(entries, keyDigest(key), c.Time, c.Cause)
		}
		if c.Versions != nil {
			entries = appendVersions(entries, c)
		}
		if c.Carried != "" {
			entries = appendCarried(entries, c)
		}
		if c.Call != 0 {
			entries = append(entries, entry{callDigest(c.Call), c.Time})
		}
		for i := range c.Names.Len() {
			entries = append(entries, entry{callDigest(c.Names.At(i)), c.Time})
		}
	}
	return entries
}

func appendDelete(entries []entry, digest uint64, at hlc.Timestamp, cause schema.DeleteCause) []entry {
	if cause.Clears() {
		entries = append(entries, entry{digest ^ clearedBit, at})
	}
	return append(entries, entry{digest, at})
}

func writtenKeys(changes []*growing.Change) (entries []entry) {
	for _, c := range changes {
		var flip uint64
		if c.Edit {
			flip = editBit
		}
		for _, key := range c.Rows.Keys {
			entries = append(entries, entry{keyDigest(key) ^ flip, c.Time})
		}
	}
	return entries
}

// Shard says whose record is meant, and where it is.
type Shard struct {
	Store blob.Store
	ID    catalog.ShardID
	// Name, Shards and Restored describe the collection.
	Name     string
	Shards   int
	Restored bool
	// Namesake, unless zero, had the name last, but kept its record under another.
	Namesake catalog.RecordOf
	// Migration is optional. Without it, nothing is inherited from a collection that has no record.
	Migration *Migration
	Expiry    *Expiry
	// Promotions are those of the log. A standby copies this record ahead of the rows, so it may have calls whose writes were lost.
	Promotions []catalog.Promotion
}

// appliedAt returns the time that the record has for a call, or zero if that call's writes were lost.
func (s Shard) appliedAt(recorded hlc.Timestamp) hlc.Timestamp {
	if slices.ContainsFunc(s.Promotions, func(p catalog.Promotion) bool { return p.Lost(recorded) }) {
		return 0
	}
	return recorded
}

func (s Shard) nameFolder() string {
	digest := sha256.Sum256([]byte(s.Name))
	return fmt.Sprintf("%s%x/", root, digest[:16])
}

// lasting returns the folder of deletes and calls, which outlives the collection.
func (s Shard) lasting() *folder {
	return &folder{store: s.Store, path: s.nameFolder() + fmt.Sprintf(shardFolderFormat, s.ID.Collection, s.ID.Index, s.Shards), owner: &s.ID}
}

// written returns the folder of written keys, which is kept with the collection's logs. See IsWritten.
func (s Shard) written() *folder {
	return &folder{store: s.Store, path: "logs/" + s.ID.LogName() + writtenFolder}
}

// AddSealed stores the changes in (after, through]. It may be repeated, and intervals may overlap.
func (s Shard) AddSealed(ctx context.Context, after, through hlc.Timestamp, changes []*growing.Change) error {
	if through <= after {
		return nil
	}
	var puts panics.Group
	add := func(ctx context.Context, f *folder, entries func([]*growing.Change) []entry) error {
		return cpu.Run(cpu.Handoff, func() error { return f.put(ctx, newRun(after, through, entries(changes))) })
	}
	// A full store is emptied by sealing deletes, so neither run may stand in the way of that.
	puts.Go(func() error { return add(blob.UsingReserve(ctx), s.lasting(), deletesAndCalls) })
	puts.Go(func() error {
		if err := add(ctx, s.written(), writtenKeys); !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		return nil // A gap in the written keys can only make the guard more careful.
	})
	return puts.Wait()
}

// RemoveEarlierAttempts keeps only the longest of the stored runs that begin at after. Each attempt at a
// seal reaches further than the last, so while seals keep failing their runs would otherwise fill the store.
func (s Shard) RemoveEarlierAttempts(ctx context.Context, after hlc.Timestamp) error {
	for _, f := range []*folder{s.lasting(), s.written()} {
		objects, err := s.Store.List(ctx, f.path)
		if err != nil {
			return err
		}
		longest := header{after: after}
		for _, h := range wholeRuns(objects) {
			if h.after == after && !h.recovered() {
				longest.through = max(longest.through, h.through)
			}
		}
		if err := f.removeReplaced(ctx, objects, longest); err != nil {
			return err
		}
	}
	return nil
}

// AddTail stores the changes later than after, in a shard whose log has committed a drop. A drop may be the only way to free
// a full store. So it leaves out the calls, and the name's next collection sees a gap, if the store refuses the
// whole run both before and after it has taken the deletes alone. A store that was merely down takes it then.
func (s Shard) AddTail(ctx context.Context, after hlc.Timestamp, changes []*growing.Change) error {
	ctx, entries := blob.UsingReserve(ctx), deletesAndCalls(changes)
	whole := newRun(after, hlc.Max, slices.Clone(entries))
	putWhole := func() error {
		err := s.lasting().put(ctx, whole)
		for tries := 1; err != nil && tries < tailTries && wait.Sleep(ctx, tailPause) == nil; tries++ {
			err = s.lasting().put(ctx, whole)
		}
		return err
	}
	if err := putWhole(); err == nil || len(changes) == 0 {
		return err
	}
	deletes := newRun(after, hlc.Max, slices.DeleteFunc(entries, func(e entry) bool { return e.digest&callBit != 0 }))
	deletes.lost = changes[len(changes)-1].Time
	if err := s.lasting().put(ctx, deletes); err != nil {
		return err
	}
	_ = putWhole() // Readers prefer it if it is there.
	return nil
}

// Record is one replica's access to its shard's record. It is safe for concurrent use.
type Record struct {
	shard            Shard
	lasting, written *tree
}

// New returns a Record that has read nothing yet. It keeps its large runs in dir, in files with no name.
func New(shard Shard, dir string) *Record {
	r := &Record{
		shard:   shard,
		lasting: &tree{folder: *shard.lasting(), entries: deletesAndCalls, demand: wait.NewSignal()},
		written: &tree{folder: *shard.written(), entries: writtenKeys, demand: wait.NewSignal()},
	}
	r.lasting.folder.dir, r.written.folder.dir = dir, dir
	r.written.folder.reads = rate.NewLimiter(writtenReadRate, writtenReadBurst)
	return r
}

// Progress returns the replica's growing segment, or nil if it has none yet, and whether it leads.
type Progress func() (unsealed *growing.Segment, leading bool)

// Run reads what seals add to the record, and merges it while the replica leads, until ctx ends.
func (r *Record) Run(ctx context.Context, progress Progress, log *slog.Logger) error {
	trees, ctx := panics.WithContext(ctx)
	trees.Go(func() error { return r.maintain(ctx, r.lasting, progress, log) })
	trees.Go(func() error { return r.maintain(ctx, r.written, progress, log) })
	return trees.Wait()
}

func (r *Record) maintain(ctx context.Context, t *tree, progress Progress, log *slog.Logger) error {
	defer t.close()
	period := refreshEvery
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	failing, uncompacted := false, false
	led := time.Now()
	for demanded := t == r.lasting; ctx.Err() == nil; {
		unsealed, leading := progress()
		var sealed hlc.Timestamp
		if unsealed != nil {
			sealed, _ = unsealed.Bounds()
			// Seals that keep failing leave runs behind, and those must not fill the store.
			uncompacted = uncompacted || len(unsealed.Since(sealed)) > 0
		}
		stored, _ := t.storedSoFar()
		// Few lookups need the written keys, so a follower does not read them before it leads.
		due := sealed > stored.through && (leading || t == r.lasting) || leading && uncompacted
		keep := r.retentionOf(t)
		due = due || stored.hasExpired(keep.expired) || leading && len(stored.dueForThinning(keep)) > 0
		if wanted := min(refreshEvery, keep.span); wanted != period { // Only a horizon of about a minute is so short.
			period = wanted
			ticker.Reset(period)
		}
		if leading {
			led = time.Now()
		}
		if !demanded && !leading && t == r.written && (due || time.Since(led) >= keepAfterLeading) {
			t.close() // A former leader's copy has begun to expire, or is no longer worth its space.
		} else if demanded || due {
			err := r.update(ctx, t, sealed, leading && !demanded)
			if err != nil && !failing && ctx.Err() == nil {
				log.Warn("cannot read or merge the record of last writes; more writes may be stopped as possible retries until that works", "error", err)
			}
			failing, uncompacted = err != nil, err != nil || demanded || !leading
			t.mu.Lock()
			demanded = failing && (!t.read || !t.wanted.IsZero())
			t.failing = demanded
			t.mu.Unlock()
		}
		if demanded {
			_ = wait.Sleep(ctx, retryPause) // The loop's condition notices.
			continue
		}
		select {
		case <-t.demand:
			demanded = true
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil
}

// update refreshes a tree, and compacts it if asked to.
func (r *Record) update(ctx context.Context, t *tree, sealed hlc.Timestamp, compact bool) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	var inherited *run
	if _, read := t.storedSoFar(); !read && t == r.lasting {
		var err error
		inherited, err = r.shard.inherit(ctx, t.folder.dir)
		if errors.Is(err, blob.ErrNotFound) { // Another replica has done it, and has removed the earlier record.
			inherited, err = r.shard.inherit(ctx, t.folder.dir)
		}
		if err != nil {
			return err
		}
		if err := r.shard.inheritUnnamed(ctx, t.folder.dir); err != nil {
			if inherited != nil {
				inherited.close()
			}
			return err
		}
	}
	if inherited != nil {
		t.folder.keepOnly([]*run{inherited})
	}
	objects, err := t.refresh(ctx, sealed)
	keep := r.retentionOf(t)
	var unshrunk, unstored error // They must not stop a merge, which may make room.
	if err == nil {
		var shrunk bool
		shrunk, unshrunk = r.shrink(ctx, t, keep, compact)
		if shrunk {
			objects, err = t.refresh(ctx, sealed)
		}
	}
	if err == nil && t == r.lasting {
		c, _ := t.storedSoFar()
		unstored = t.folder.putMissing(ctx, c.runs, objects)
	}
	if err == nil && inherited != nil {
		err = r.shard.removeInherited(ctx) // If this fails, the name's next collection removes them.
	}
	if err == nil && compact {
		err = cpu.Run(cpu.Compaction, func() error { return t.compact(ctx, objects, keep.span) })
	}
	return errors.Join(err, unshrunk, unstored)
}

// shrink stores runs that replace those which a tree need not keep, and reports whether there were any. Only a leader thins.
func (r *Record) shrink(ctx context.Context, t *tree, keep retention, leading bool) (bool, error) {
	expired, err := t.expire(ctx, keep.expired)
	if expired || err != nil || !leading || keep.thinned == 0 {
		return expired, err
	}
	var thinned bool
	err = cpu.Run(cpu.Compaction, func() (err error) {
		thinned, err = r.thin(ctx, keep)
		return err
	})
	return thinned, err
}

// Query asks about the keys and the call of one write.
type Query struct {
	Inserted, Deleted []schema.Key
	Fingerprint       uint64 // or zero
	// Segment is the replica's growing segment, and Began is the time of its log's first entry.
	Segment *growing.Segment
	Began   hlc.Timestamp
	// Need is how far the record of deletes and calls must reach, and NeedWritten that of written keys.
	Need, NeedWritten hlc.Timestamp
	// Written has the written keys looked up even if the call and the deletes give no reason to.
	Written bool
	// Listed asks for Answer.Listed. It needs Written.
	Listed bool
	// PastDeletes asks for Answer.PastDeletes.
	PastDeletes bool
	// EachKey asks for Answer.Keys and Answer.PastDeletesLost.
	EachKey bool
	// Names asks for Answer.Named.
	Names schema.RowNames
	// VersionField, unless zero, asks for Answer.LastDeletes.
	VersionField schema.VersionField
	// Patience is how long the object store may be waited for.
	Patience time.Duration
}

// Coverage says which writes an Answer allows for. If Read is set, they are those in (Lost, Through].
type Coverage struct {
	Read          bool
	Lost, Through hlc.Timestamp
}

// Answer has the latest times that the record holds, or zero where it has none. A time from an earlier
// collection of the same name is before Query.Began.
type Answer struct {
	// Deleted is that of a delete of any key that the write inserts.
	Deleted hlc.Timestamp
	// Down lists those keys, unless they are known to have been written again since.
	Down []Tombstone
	// Applied is that of the call. AppliedHarmlessly is that of the call in an earlier
	// collection, if no delete followed it there and its rows were not restored.
	Applied, AppliedHarmlessly hlc.Timestamp
	// Written is that of an insert of any of the write's keys.
	Written hlc.Timestamp
	// Listed has that of a write, other than an edit, of each key in Query.Deleted, if the query asks for them.
	Listed []hlc.Timestamp
	// PastDeletes has that of a delete of each key in Query.Deleted, if the query asks for them.
	PastDeletes []hlc.Timestamp
	// Keys has the past of each key in Query.Inserted, if the query asks for that.
	Keys []KeyPast
	// Named says of each of Query.Names whether a row has had it. They are recorded as calls are.
	Named []bool
	// LastDeletes has each key in Query.Inserted, and with PastDeletes each in Query.Deleted, if the query asks for them.
	LastDeletes map[schema.Key]LastDelete
	// PastDeletesLost is the time up to which those may lack something. It is no later than OfDeletesAndCalls.Lost.
	PastDeletesLost hlc.Timestamp

	OfDeletesAndCalls, OfWritten Coverage
	// Inherits says that the name has had an earlier collection, whose record may lack something up to InheritedLost.
	Inherits      bool
	InheritedLost hlc.Timestamp
	// Failed says that the record could not be read as far as was needed. The rest of the answer holds as far as its coverage says.
	Failed bool
}

// Tombstone says when the key with a schema.Key.Hash was deleted.
type Tombstone struct {
	Hash uint64
	Time hlc.Timestamp
}

// LookUp answers a query. It may wait for the disk, and for the object store if that has runs which are needed.
func (r *Record) LookUp(ctx context.Context, q Query) (a Answer) {
	keys := probesOf(q.Inserted, 0)
	probes := slices.Clone(keys)
	if q.PastDeletes {
		probes = append(probes, probesOf(q.Deleted, len(keys))...)
		slices.SortFunc(probes, byDigest)
	}
	probed := len(probes)
	if q.Fingerprint != 0 { // These sort last.
		digest := callDigest(q.Fingerprint)
		probes = append(probes, probe{entry: entry{digest: digest}}, probe{entry: entry{digest: digest | harmlessBit}})
	}
	c, ok := r.lasting.lookUp(ctx, &q, q.Need, probes)
	if !ok {
		return Answer{Failed: true}
	}
	// The two trees' runs expire at different times, and a delete must not outlast the write that cancelled it.
	expired := r.expiredThrough()
	for i := range probes {
		if probes[i].time <= expired {
			probes[i].time = 0
		}
	}
	a.OfDeletesAndCalls, a.InheritedLost, a.Failed = Coverage{true, c.lost, c.through}, c.inheritedLost, c.through < q.Need
	a.Inherits = len(c.runs) > 0 && c.runs[0].inherited()
	if q.Fingerprint != 0 {
		a.Applied, a.AppliedHarmlessly = r.shard.appliedAt(probes[probed].time), r.shard.appliedAt(probes[probed+1].time)
	}
	deletedAt := make([]hlc.Timestamp, probed)
	for _, p := range probes[:probed] {
		deletedAt[p.key] = p.time
	}
	if q.VersionField != 0 {
		a.LastDeletes, ok = r.lastDeletes(ctx, q, slices.Concat(q.Inserted, q.Deleted)[:probed], deletedAt)
		if !ok {
			return Answer{Failed: true}
		}
	}
	if q.PastDeletes {
		deletedAt, a.PastDeletes = deletedAt[:len(keys)], deletedAt[len(keys):]
		a.PastDeletesLost = c.deletesLost()
	}
	for _, t := range deletedAt {
		a.Deleted = max(a.Deleted, t)
	}
	if q.EachKey {
		a.PastDeletesLost = c.deletesLost()
		a.Keys, ok = r.deletesOf(ctx, &q, keys, deletedAt)
		if !ok {
			return Answer{Failed: true}
		}
	}
	if q.Names != "" {
		a.Named, ok = r.findNames(ctx, &q, c.through)
		if !ok {
			return Answer{Failed: true}
		}
	}
	if q.Written || max(a.Deleted, a.Applied, a.AppliedHarmlessly) != 0 {
		probes = append(keys, probesOf(q.Deleted, len(keys))...)
		named := len(probes)
		for _, p := range probes { // The probes for edits are numbered from named.
			probes = append(probes, probe{entry{digest: p.digest ^ editBit}, named + p.key})
		}
		slices.SortFunc(probes, byDigest)
		c, ok = r.written.lookUp(ctx, &q, q.NeedWritten, probes)
		a.Failed = a.Failed || !ok || c.through < q.NeedWritten
		if ok {
			a.OfWritten = Coverage{true, c.writtenLost(&q, &a), c.through}
		}
		if q.Listed {
			a.Listed = make([]hlc.Timestamp, len(q.Deleted))
		}
		for _, p := range probes {
			a.Written = max(a.Written, p.time)
			if key := p.key % named; key < len(a.Keys) {
				a.Keys[key].Written = max(a.Keys[key].Written, p.time)
			}
			if key := p.key % named; key < len(deletedAt) && p.time > deletedAt[key] {
				deletedAt[key] = 0
			}
			if q.Listed && len(keys) <= p.key && p.key < named {
				a.Listed[p.key-len(keys)] = p.time
			}
		}
	}
	for i, t := range deletedAt {
		if t != 0 {
			a.Down = append(a.Down, Tombstone{q.Inserted[i].Hash(), t})
		}
	}
	return a
}

func byDigest(a, b probe) int { return cmp.Compare(a.digest, b.digest) }

// probesOf returns sorted probes for some keys, which it numbers from first.
func probesOf(keys []schema.Key, first int) []probe {
	probes := make([]probe, len(keys))
	for i, key := range keys {
		probes[i] = probe{entry{digest: keyDigest(key)}, first + i}
	}
	slices.SortFunc(probes, byDigest)
	return probes
}

// lookUp fills in the times of sorted probes, and reports whether it could read the runs that it returns.
// Those fall short of need if the store fails, and may still be all that a verdict depends on.
func (t *tree) lookUp(ctx context.Context, q *Query, need hlc.Timestamp, probes []probe) (coverage, bool) {
	for ctx.Err() == nil {
		c, ok := t.cover(ctx, q.Segment, need, q.Patience)
		var err error
		for i := 0; ok && err == nil && i < len(c.runs); i++ {
			err = c.runs[i].find(probes, c.runs[i].latestTime(q.Began))
		}
		if errors.Is(err, os.ErrClosed) {
			continue // A refresh has just replaced that run.
		}
		if err != nil {
			t.demand.Raise() // A refresh reads the spoiled copy again.
		}
		return c, ok && err == nil
	}
	return coverage{}, false
}
