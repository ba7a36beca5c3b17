package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// nameHistory is what the audit log and the catalog know of the collections under one name.
type nameHistory struct {
	name    string
	log     audit.Log
	catalog *catalog.Catalog
	// outlines has every collection that the cluster remembers. See catalog.History.
	outlines map[catalog.ID]*catalog.Collection
	holders  []audit.Holder
	// actions are those on the name, and on its holders under their own names.
	actions  []audit.Event
	warnings []string
}

func (s *Server) historyOf(ctx context.Context, name string) (*nameHistory, error) {
	if err := cmp.Or(catalog.CheckName(name), s.checkAuditLog(ctx)); err != nil {
		return nil, err
	}
	h := &nameHistory{name: name, log: audit.Log{Store: s.Store}, catalog: s.State.Catalog(), outlines: map[catalog.ID]*catalog.Collection{}}
	reading, failedRead := blob.WatchReads(ctx)
	outlines, err := s.history.Readable(reading, s.Store, h.catalog.Version)
	if err != nil {
		return nil, err
	}
	if err := failedRead(); err != nil {
		h.warnings = append(h.warnings, fmt.Sprintf("an earlier catalog cannot be read, so actions under other names may be missing: %v", err))
	}
	for _, def := range outlines {
		h.outlines[def.ID] = def
	}
	h.holders, err = h.log.Holders(ctx, name, h.catalog.Resolve(name))
	if err != nil {
		return nil, err
	}
	names := []string{name}
	for _, holder := range h.holders {
		if def := h.outline(holder.Collection); def != nil {
			names = append(append(names, def.Name), def.Naming.FormerNames...)
		}
	}
	actions, damaged, err := h.log.ActionsOn(ctx, names...)
	h.actions = slices.DeleteFunc(actions, func(e audit.Event) bool {
		return e.Collection != name && !slices.ContainsFunc(h.holders, func(holder audit.Holder) bool { return isActionOn(e, holder.Collection) })
	})
	h.noteDamage(damaged)
	return h, err
}

func isActionOn(e audit.Event, c audit.Collection) bool {
	return e.CollectionID == c.ID && e.Cluster == c.Cluster
}

// outline returns nil for a collection that this cluster has forgotten, or never had.
func (h *nameHistory) outline(c audit.Collection) *catalog.Collection {
	def := h.outlines[catalog.ID(c.ID)]
	if c.Cluster != "" || def == nil || def.Name == "" {
		return nil
	}
	return def
}

func (h *nameHistory) noteDamage(objects []string) {
	h.warnings = append(h.warnings, audit.DamageWarnings(objects)...)
}
