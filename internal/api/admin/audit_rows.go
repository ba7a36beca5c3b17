package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file finds the collections that still have a key's row. It reads them all, since
// nothing links a rebuild to its original until it takes the name.

const (
	// rowsTimeout bounds the read of one collection, and collectionsAtOnce those that are read together.
	rowsTimeout       = 10 * time.Second
	collectionsAtOnce = 16
)

// Link is what a collection has to do with a name. The texts are shown to people.
type Link string

// The links, from the closest.
const (
	HasName    Link = "has the name"
	HadName    Link = "had the name"
	Successor  Link = "gets its takedowns"
	SharesRows Link = "linked by a backup"
	NoLink     Link = "no known link"
)

// RowHolder is a collection that has a row with some key.
type RowHolder struct {
	Collection string `json:"collection"`
	Link       Link   `json:"link"`
	// Unread, unless empty, says why it is not known whether the collection has one.
	Unread string `json:"unread,omitempty"`
}

// findRows sets StillIn, for the keys that have a record.
func (l *keyLookup) findRows(ctx context.Context, unrelated []string) {
	byType := map[bool]map[schema.Key][]*KeyAudit{false: l.keysAs(false), true: l.keysAs(true)}
	for _, answers := range byType {
		maps.DeleteFunc(answers, func(_ schema.Key, same []*KeyAudit) bool { return !same[0].hasRecord() })
	}
	type reading struct {
		RowHolder
		answers map[schema.Key][]*KeyAudit
		keys    []schema.Key
	}
	var readings []*reading
	var reads errgroup.Group
	reads.SetLimit(collectionsAtOnce)
	for _, def := range l.server.State.Catalog().Collections {
		r := &reading{RowHolder: RowHolder{Collection: def.Name, Link: l.linkOf(def)}, answers: byType[def.Schema.Key.Type == schema.String]}
		if len(r.answers) == 0 || r.Link == NoLink && slices.ContainsFunc(unrelated, def.HasName) {
			continue
		}
		readings = append(readings, r)
		reads.Go(func() error {
			r.keys, r.Unread = l.server.keysWithRows(ctx, def, slices.Collect(maps.Keys(r.answers)))
			return nil
		})
	}
	_ = reads.Wait() // None fails.
	for _, r := range readings {
		for _, key := range r.keys {
			for _, a := range r.answers[key] {
				a.StillIn = append(a.StillIn, r.RowHolder)
			}
		}
	}
}

// keysWithRows returns those of some keys that a collection has. If it cannot tell, it returns them all, and says why.
func (s *Server) keysWithRows(ctx context.Context, def *catalog.Collection, keys []schema.Key) (_ []schema.Key, unread string) {
	switch {
	case def.Restoring():
		return keys, "it is being restored"
	case def.Importing():
		return keys, "a bulk import is filling it"
	}
	ctx, cancel := context.WithTimeout(ctx, rowsTimeout)
	defer cancel()
	unlisted, err := s.Gateway.Unlisted(ctx, def, keys)
	switch {
	case err == nil:
		return slices.DeleteFunc(keys, func(key schema.Key) bool { return unlisted[key] }), ""
	case s.State.Catalog().Dropped(def.ID):
		return nil, ""
	}
	return keys, err.Error()
}

func (l *keyLookup) linkOf(def *catalog.Collection) Link {
	anyHolder := func(isLinked func(holder *catalog.Collection) bool) bool {
		return slices.ContainsFunc(l.holders, func(h audit.Holder) bool {
			holder := l.outline(h.Collection)
			return holder != nil && isLinked(holder)
		})
	}
	cluster := l.server.ClusterID
	switch {
	case def.HasName(l.name):
		return HasName
	case Relative{}.Named(def).HasHadName(l.name):
		return HadName
	case anyHolder(func(holder *catalog.Collection) bool { return holder.Naming.Successor == def.ID }):
		return Successor
	case anyHolder(func(holder *catalog.Collection) bool { return holder.Root(cluster) == def.Root(cluster) }):
		return SharesRows
	}
	return NoLink
}
