package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

const (
	// auditSealTimeout is how long a look-up waits for the newest deletes to be sealed, before it answers without them.
	auditSealTimeout = 20 * time.Second
	// writtenTimeout bounds the reading of a collection's written keys, which may be gigabytes.
	writtenTimeout = 20 * time.Second
)

// keyLookup answers one AuditRequest. See journal/log/what-the-audit-log-proves.md.
type keyLookup struct {
	*nameHistory
	server *Server
	found  []KeyAudit
}

func (s *Server) lookUpKeys(ctx context.Context, r AuditRequest) ([]KeyAudit, error) {
	if len(r.Keys) == 0 || len(r.Keys) > MaxAuditKeys {
		return nil, failure.Invalid.Errorf("one look-up takes 1 to %d keys", MaxAuditKeys)
	}
	history, err := s.historyOf(ctx, r.Collection)
	if err != nil {
		return nil, err
	}
	l := keyLookup{nameHistory: history, server: s}
	if err := l.begin(r.Keys); err != nil {
		return nil, err
	}
	l.sealNewestDeletes(ctx)
	slices.SortStableFunc(l.holders, func(a, b audit.Holder) int { return cmp.Compare(b.Through, a.Through) }) // A copy precedes its original.
	for _, holder := range l.holders {
		if err := l.addDeletes(ctx, holder); err != nil {
			return nil, err
		}
	}
	l.addDrops()
	if err := cmp.Or(l.addErasures(ctx), l.addBans(ctx)); err != nil {
		return nil, err
	}
	if len(l.holders)+len(l.actions) == 0 && !slices.ContainsFunc(l.found, KeyAudit.hasRecord) {
		return nil, failure.NotFound.Errorf("there is no collection %q, and no record of one", l.name)
	}
	l.findRows(ctx, r.Unrelated)
	for i := range l.found {
		l.finish(&l.found[i])
	}
	return l.found, nil
}

func (a KeyAudit) hasRecord() bool { return len(a.Takedowns)+len(a.Misses)+len(a.Bans) > 0 }

// begin adds an empty answer for each key.
func (l *keyLookup) begin(keys []string) error {
	blank := KeyAudit{Collection: l.name, Since: l.catalog.AuditedSince(time.Now()), RestoredLogs: map[string]time.Time{}}
	for _, h := range l.holders {
		if through := h.Through.Time().UTC(); h.Cluster != "" && through.After(blank.RestoredLogs[h.Cluster]) {
			blank.RestoredLogs[h.Cluster] = through
		}
	}
	onlyIntegers := len(l.holders) > 0 && !slices.ContainsFunc(l.holders, func(h audit.Holder) bool { return h.TextKeys })
	for _, key := range keys {
		if onlyIntegers {
			n, err := strconv.ParseInt(strings.TrimSpace(key), 10, 64)
			if err != nil {
				return failure.Invalid.Errorf("the keys of %q are 64-bit integers, unlike %.80q", l.name, key)
			}
			key = strconv.FormatInt(n, 10)
		}
		blank.Key, blank.Takedowns, blank.Bans = key, []Takedown{}, []ban.Description{}
		l.found = append(l.found, blank)
	}
	return nil
}

// keysAs returns the answers by their keys, as text or as integers. As with bans, 7 stands for "7".
func (l *keyLookup) keysAs(text bool) map[schema.Key][]*KeyAudit {
	answers := map[schema.Key][]*KeyAudit{}
	for i := range l.found {
		a := &l.found[i]
		key := schema.Key{Str: a.Key}
		if !text {
			n, err := strconv.ParseInt(a.Key, 10, 64)
			if err != nil || strconv.FormatInt(n, 10) != a.Key {
				continue
			}
			key = schema.Key{Int: n}
		}
		answers[key] = append(answers[key], a)
	}
	return answers
}

// sealNewestDeletes brings the log up to date for each of the holders that still exists, under whatever name.
func (l *keyLookup) sealNewestDeletes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, auditSealTimeout)
	defer cancel()
	for _, holder := range l.holders {
		def := l.catalog.Get(catalog.ID(holder.ID))
		if def == nil || holder.Cluster != "" {
			continue
		}
		if _, _, err := l.server.sealAll(ctx, def.Name); err != nil {
			l.warnings = append(l.warnings, fmt.Sprintf("the newest deletes are still in the logs, and are not shown: %v", err))
		}
	}
}

func (l *keyLookup) addDeletes(ctx context.Context, holder audit.Holder) error {
	answers := l.keysAs(holder.TextKeys)
	deletes, damaged, err := l.log.Takedowns(ctx, holder.Collection, slices.Collect(maps.Keys(answers)))
	if err != nil {
		return err
	}
	l.noteDamage(damaged)
	listings := l.listingsOf(ctx, holder.Collection, deletes)
	for key, records := range deletes {
		for _, t := range records {
			hadRow := t.Action.FindsRows() || listings[key].written
			for _, a := range answers[key] {
				switch {
				case t.Timestamp > holder.Through && !slices.ContainsFunc(a.Takedowns, replays(t)):
				case !hadRow && t.Timestamp <= listings[key].knownThrough:
					a.Misses = append(a.Misses, t)
				default:
					a.Takedowns = append(a.Takedowns, Takedown{Takedown: t, RowUnknown: !hadRow})
				}
			}
		}
	}
	return nil
}

// replays returns a test for a restore's delete that may have repeated t. That keeps the reason for a takedown which was made during the restore.
func replays(t audit.Takedown) func(Takedown) bool {
	return func(later Takedown) bool { return later.Action == audit.Restore && later.Timestamp >= t.Timestamp }
}

// listing says whether a key is known to have been written. If not, it was not written until knownThrough.
type listing struct {
	written      bool
	knownThrough hlc.Timestamp
}

// listingsOf asks the record of written keys about those that a call may have deleted in vain. What it cannot read stays unknown.
func (l *keyLookup) listingsOf(ctx context.Context, c audit.Collection, deletes map[schema.Key][]audit.Takedown) map[schema.Key]listing {
	def := l.outline(c)
	if def == nil {
		return nil
	}
	byShard := map[int][]schema.Key{}
	for key, records := range deletes {
		if slices.ContainsFunc(records, func(t audit.Takedown) bool { return !t.Action.FindsRows() }) {
			byShard[key.Shard(c.Shards)] = append(byShard[key.Shard(c.Shards)], key)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, writtenTimeout)
	defer cancel()
	listings := map[schema.Key]listing{}
	for index, keys := range byShard {
		shard := lastwrite.Shard{Store: l.server.Store, ID: catalog.ShardID{Collection: def.ID, Index: index}}
		written, through, err := shard.EverWritten(ctx, keys)
		if err != nil {
			continue
		}
		if def.BulkImportBase() != 0 { // No log has had those rows.
			through = 0
		}
		for _, key := range keys {
			listings[key] = listing{written[key], through}
		}
	}
	return listings
}

// addDrops adds the calls under the name that may have dropped a collection which is now gone. It is not known whether that had a key.
func (l *keyLookup) addDrops() {
	drops := slices.DeleteFunc(slices.Clone(l.actions), func(e audit.Event) bool {
		isGone := e.Cluster == "" && l.catalog.Closed(catalog.ID(e.CollectionID)) || e.Cluster != "" && e.Outcome == audit.Succeeded
		return e.Action != "DropCollection" || e.Collection != l.name || e.CollectionID == 0 || !isGone
	})
	for _, e := range drops {
		confirms := func(other audit.Event) bool {
			return other.Outcome == audit.Succeeded && isActionOn(other, audit.Collection{ID: e.CollectionID, Cluster: e.Cluster})
		}
		if e.Outcome != audit.Succeeded && (e.Outcome != audit.Unknown || slices.ContainsFunc(drops, confirms)) {
			continue
		}
		hidden := cmp.Or(e.Ended, e.Time)
		drop := audit.Takedown{
			Action: audit.DropCollection, Caller: e.Caller, Reason: e.Reason, Collection: e.CollectionID, Cluster: e.Cluster, Timestamp: hlc.At(hidden), Hidden: hidden,
		}
		for i := range l.found {
			l.found[i].Takedowns = append(l.found[i].Takedowns, Takedown{Takedown: drop, RowUnknown: true})
		}
	}
}

func (l *keyLookup) addErasures(ctx context.Context) error {
	known := map[audit.Collection]audit.Erasures{}
	for _, a := range l.found {
		for i := range a.Takedowns {
			t := &a.Takedowns[i]
			in := audit.Collection{ID: t.Collection, Cluster: t.Cluster}
			if _, read := known[in]; !read {
				erasures, err := l.erasuresOf(ctx, in)
				if err != nil {
					return err
				}
				known[in] = erasures
			}
			if t.Action == audit.DropCollection {
				t.Cleared = known[in].Of(hlc.Max)
			} else {
				t.Cleared = known[in].Of(t.Timestamp)
			}
		}
	}
	return nil
}

// erasuresOf also records that a dropped collection has no files, in case it never had any, or its coordinator stopped before saying so.
func (l *keyLookup) erasuresOf(ctx context.Context, c audit.Collection) (audit.Erasures, error) {
	id := catalog.ID(c.ID)
	erasures, damaged, err := l.log.Erasures(ctx, c)
	l.noteDamage(damaged)
	if err != nil || c.Cluster != "" || !l.catalog.Dropped(id) || !erasures.Of(hlc.Max).IsZero() {
		return erasures, err
	}
	left, err := l.log.Store.List(ctx, id.Folder())
	if err != nil || len(left) > 0 {
		return erasures, err
	}
	if err := l.log.AddErasure(ctx, c.ID, hlc.Max, time.Now()); err != nil {
		return erasures, err
	}
	erasures, _, err = l.log.Erasures(ctx, c)
	return erasures, err
}

func (l *keyLookup) addBans(ctx context.Context) error {
	snapshot, err := l.server.bansWithin(ctx, l.name, stalledAfter)
	if err != nil {
		l.warnings = append(l.warnings, fmt.Sprintf("the newest bans and lifts are not shown: %v", err))
	}
	for _, text := range []bool{true, false} {
		answers := l.keysAs(text)
		keys := slices.Collect(maps.Keys(answers))
		found, err := snapshot.Find(ctx, keys)
		if err != nil {
			return err
		}
		for i, bans := range found {
			for _, b := range bans {
				for _, a := range answers[keys[i]] {
					a.Bans = append(a.Bans, b.Describe(&keys[i]))
				}
			}
		}
	}
	return nil
}

// finish puts an answer in order, and says which of its rows are erased.
func (l *keyLookup) finish(a *KeyAudit) {
	a.Warnings = l.warnings
	slices.SortFunc(a.Bans, func(a, b ban.Description) int { return a.Time.Compare(b.Time) })
	slices.SortStableFunc(a.Misses, func(a, b audit.Takedown) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	slices.SortFunc(a.Takedowns, func(a, b Takedown) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Collection, b.Collection), strings.Compare(a.Cluster, b.Cluster))
	})
	// A cluster's own records may have come back to it in a backup, after it had forgotten their collection.
	a.Takedowns = slices.CompactFunc(a.Takedowns, func(a, b Takedown) bool {
		return a.Timestamp == b.Timestamp && a.Collection == b.Collection && a.Cluster != b.Cluster
	})
	for i := range a.Takedowns {
		t := &a.Takedowns[i]
		if def := l.outline(audit.Collection{ID: t.Collection, Cluster: t.Cluster}); def != nil {
			t.In = def.Name
		}
		if len(a.StillIn) == 0 {
			t.Erased = t.Cleared
		}
	}
}
