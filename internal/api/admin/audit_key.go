package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// auditSealTimeout is how long a look-up waits for the newest deletes to be sealed, before it answers without them.
const auditSealTimeout = 20 * time.Second

// KeyAudit is all that is on record of one key, in every collection that has had some name.
type KeyAudit struct {
	Collection string `json:"collection"`
	Key        string `json:"key"`
	// Since is the start of the retention. Bans are kept for ever.
	Since     time.Time         `json:"since"`
	Takedowns []audit.Takedown  `json:"takedowns"` // oldest first
	Bans      []ban.Description `json:"bans"`
	// Warnings says why some records may be missing.
	Warnings []string `json:"warnings,omitempty"`
}

// AuditKey looks up a key, which is given as text even if it is an integer. The collection may have been dropped.
func (c Client) AuditKey(ctx context.Context, collection, key string) (a KeyAudit, err error) {
	err = c.Ask(ctx, http.MethodGet, root+version+"/audit?"+url.Values{"collection": {collection}, "key": {key}}.Encode(), &a)
	return a, err
}

// keyLookup builds one KeyAudit.
type keyLookup struct {
	KeyAudit
	server  *Server
	log     audit.Log
	catalog *catalog.Catalog
}

func (s *Server) auditKey(ctx context.Context, query url.Values) (KeyAudit, error) {
	name := query.Get("collection")
	if s.Gateway == nil {
		return KeyAudit{}, failure.NotServed.Errorf("%s is not a gateway", s.Name)
	}
	if !query.Has("key") {
		return KeyAudit{}, failure.Invalid.Errorf("name a collection and a key")
	}
	if err := cmp.Or(catalog.CheckName(name), s.checkAuditLog(ctx)); err != nil {
		return KeyAudit{}, err
	}
	l := keyLookup{server: s, log: audit.Log{Store: s.Store}, catalog: s.State.Catalog()}
	l.KeyAudit = KeyAudit{
		Collection: name, Key: query.Get("key"), Since: time.Now().Add(-l.catalog.AuditRetention()).UTC().Truncate(time.Second),
		Takedowns: []audit.Takedown{}, Bans: []ban.Description{},
	}
	err := l.run(ctx)
	slices.SortStableFunc(l.Takedowns, func(a, b audit.Takedown) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return l.KeyAudit, err
}

func (l *keyLookup) run(ctx context.Context) error {
	collections, err := l.log.Named(ctx, l.Collection)
	if err != nil {
		return err
	}
	if live := l.catalog.Resolve(l.Collection); live != nil && !slices.Contains(collections, audit.CollectionOf(live)) {
		collections = append(collections, audit.CollectionOf(live))
	}
	if len(collections) > 0 && !slices.ContainsFunc(collections, func(c audit.Collection) bool { _, ok := l.keyAs(c.TextKeys); return ok }) {
		return failure.Invalid.Errorf("the keys of %q are 64-bit integers, unlike %.80q", l.Collection, l.Key)
	}
	actions, damaged, err := l.log.ActionsOn(ctx, l.Collection)
	if err != nil {
		return err
	}
	l.Warnings = append(l.Warnings, audit.DamageWarnings(damaged)...)
	l.sealNewestDeletes(ctx, collections)
	for _, c := range collections {
		if err := l.addDeletes(ctx, c); err != nil {
			return err
		}
	}
	l.addDrops(actions)
	if err := cmp.Or(l.addErasures(ctx), l.addBans(ctx)); err != nil {
		return err
	}
	if len(collections)+len(actions)+len(l.Bans) == 0 {
		return failure.NotFound.Errorf("there is no collection %q, and no record of one", l.Collection)
	}
	return nil
}

// sealNewestDeletes brings the log up to date for each of the collections that still exists, under whatever name.
func (l *keyLookup) sealNewestDeletes(ctx context.Context, collections []audit.Collection) {
	ctx, cancel := context.WithTimeout(ctx, auditSealTimeout)
	defer cancel()
	for _, c := range collections {
		def := l.catalog.Get(catalog.ID(c.ID))
		if def == nil {
			continue
		}
		if _, _, err := l.server.sealAll(ctx, def.Name); err != nil {
			l.Warnings = append(l.Warnings, fmt.Sprintf("the newest deletes are still in the logs, and are not shown: %v", err))
		}
	}
}

// keyAs returns the key as text or as an integer, if it is one.
func (l *keyLookup) keyAs(text bool) (schema.Key, bool) {
	if text {
		return schema.Key{Str: l.Key}, true
	}
	n, err := strconv.ParseInt(l.Key, 10, 64)
	return schema.Key{Int: n}, err == nil
}

func (l *keyLookup) addDeletes(ctx context.Context, c audit.Collection) error {
	key, ok := l.keyAs(c.TextKeys)
	if !ok {
		return nil
	}
	takedowns, damaged, err := l.log.Takedowns(ctx, c, key)
	l.Takedowns, l.Warnings = append(l.Takedowns, takedowns...), append(l.Warnings, audit.DamageWarnings(damaged)...)
	return err
}

// addDrops adds the calls that may have dropped a collection which is now gone. It is not known whether that had the key.
func (l *keyLookup) addDrops(actions []audit.Event) {
	drops := slices.DeleteFunc(slices.Clone(actions), func(e audit.Event) bool {
		return e.Action != "DropCollection" || e.CollectionID == 0 || !l.catalog.Closed(catalog.ID(e.CollectionID))
	})
	confirmed := map[uint64]bool{}
	for _, e := range drops {
		confirmed[e.CollectionID] = confirmed[e.CollectionID] || e.Outcome == audit.Succeeded
	}
	for _, e := range drops {
		if e.Outcome == audit.Succeeded || e.Outcome == audit.Unknown && !confirmed[e.CollectionID] {
			hidden := cmp.Or(e.Ended, e.Time)
			l.Takedowns = append(l.Takedowns, audit.Takedown{
				Action: audit.DropCollection, Caller: e.Caller, Reason: e.Reason, Collection: e.CollectionID, Timestamp: hlc.At(hidden), Hidden: hidden,
			})
		}
	}
}

func (l *keyLookup) addErasures(ctx context.Context) error {
	known := map[uint64]audit.Erasures{}
	for i := range l.Takedowns {
		t := &l.Takedowns[i]
		if _, read := known[t.Collection]; !read {
			erasures, err := l.erasuresOf(ctx, catalog.ID(t.Collection))
			if err != nil {
				return err
			}
			known[t.Collection] = erasures
		}
		if t.Action == audit.DropCollection {
			t.Erased = known[t.Collection].Of(hlc.Max)
		} else {
			t.Erased = known[t.Collection].Of(t.Timestamp)
		}
	}
	return nil
}

// erasuresOf also records that a dropped collection has no files, in case it never had any, or its coordinator stopped before saying so.
func (l *keyLookup) erasuresOf(ctx context.Context, id catalog.ID) (audit.Erasures, error) {
	erasures, damaged, err := l.log.Erasures(ctx, uint64(id))
	l.Warnings = append(l.Warnings, audit.DamageWarnings(damaged)...)
	if err != nil || !l.catalog.Dropped(id) || !erasures.Of(hlc.Max).IsZero() {
		return erasures, err
	}
	left, err := l.log.Store.List(ctx, id.Folder())
	if err != nil || len(left) > 0 {
		return erasures, err
	}
	if err := l.log.AddErasure(ctx, uint64(id), hlc.Max, time.Now()); err != nil {
		return erasures, err
	}
	erasures, _, err = l.log.Erasures(ctx, uint64(id))
	return erasures, err
}

func (l *keyLookup) addBans(ctx context.Context) error {
	snapshot, err := l.server.bansWithin(ctx, l.Collection, stalledAfter)
	if err != nil {
		l.Warnings = append(l.Warnings, fmt.Sprintf("the newest bans and lifts are not shown: %v", err))
	}
	keys := []schema.Key{{Str: l.Key}}
	if integer, ok := l.keyAs(false); ok {
		keys = append(keys, integer)
	}
	found, err := snapshot.Find(ctx, keys)
	for i, bans := range found {
		for _, b := range bans {
			l.Bans = append(l.Bans, b.Describe(&keys[i]))
		}
	}
	slices.SortFunc(l.Bans, func(a, b ban.Description) int { return a.Time.Compare(b.Time) })
	return err
}
