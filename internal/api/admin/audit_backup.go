package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file copies a collection's part of the audit log to a backup, and from one.

// ExportAudit passes to visit, as marshalled audit.Excerpts, what a look-up by any of a collection's
// names would find. It returns why some records may be missing. A cluster that has no audit log has none.
func (c Client) ExportAudit(ctx context.Context, id catalog.ID, visit func(excerpt []byte) error) (warnings []string, err error) {
	err = c.call(ctx, "export-audit", id, &warnings, func(next chunk) error { return visit(next.Data) })
	if errors.Is(err, errNoRoute) {
		return nil, nil
	}
	return warnings, err
}

func (s *Server) exportAudit(ctx context.Context, id catalog.ID, out reply) error {
	if !s.State.Catalog().Allows(compat.Audited) {
		return nil
	}
	def := s.State.Catalog().Get(id)
	if def == nil {
		return out.answer([]string{"no record was copied, since the collection has been dropped"})
	}
	var warnings []string
	exported := map[audit.Collection]bool{}
	for _, name := range append([]string{def.Name}, def.Naming.Aliases...) {
		h, err := s.historyOf(ctx, name)
		if err != nil {
			return err
		}
		for _, holder := range h.holders {
			if exported[holder.Collection] {
				continue
			}
			exported[holder.Collection] = true
			if err := s.exportHolder(ctx, h, holder, out); err != nil {
				return err
			}
		}
		warnings = append(warnings, h.warnings...)
	}
	return out.answer(warnings)
}

func (s *Server) exportHolder(ctx context.Context, h *nameHistory, holder audit.Holder, out reply) error {
	head := audit.Excerpt{Of: holder, Exported: hlc.At(time.Now())}
	head.Of.Cluster = cmp.Or(holder.Cluster, s.ClusterID)
	head.Events = slices.DeleteFunc(slices.Clone(h.actions), func(e audit.Event) bool { return !isActionOn(e, holder.Collection) })
	if def := h.outline(holder.Collection); def != nil {
		head.Created = def.Created()
	}
	damaged, err := h.log.Export(ctx, holder.Collection, head, func(e *audit.Excerpt) error {
		data, err := e.Marshal()
		if err != nil {
			return err
		}
		return out.data(data, 0)
	})
	h.noteDamage(damaged)
	return err
}

type importAuditRequest struct {
	Target  catalog.ID
	Excerpt []byte
}

// ImportAudit adds an excerpt from ExportAudit to the log, under the name of a collection that is being restored. It may be repeated.
func (c Client) ImportAudit(ctx context.Context, target catalog.ID, excerpt []byte) error {
	return c.call(ctx, "import-audit", importAuditRequest{target, excerpt}, nil, nil)
}

func (s *Server) importAudit(ctx context.Context, r importAuditRequest, _ reply) error {
	e, err := audit.UnmarshalExcerpt(r.Excerpt)
	if err != nil {
		return err
	}
	current, all, err := s.allCollections(ctx)
	if err != nil {
		return err
	}
	if err := current.Require(compat.Audited, "the audit log"); err != nil {
		return err
	}
	target := current.Get(r.Target)
	if target == nil || !target.Restoring() {
		return failure.Invalid.Errorf("records are added to the audit log only during a restore")
	}
	as := e.Of
	// After a rollback the target may have the ID of the collection that was backed up, and it always has its time of creation.
	isOwn := func(def *catalog.Collection) bool {
		return uint64(def.ID) == as.ID && def.ID != target.ID && def.Created() == e.Created && e.Created != 0
	}
	if as.Cluster == s.ClusterID && slices.ContainsFunc(all, isOwn) {
		as.Cluster = ""
		if as.Through >= e.Exported { // The restore applies its later deletes too.
			as.Through = max(as.Through, hlc.At(time.Now()))
		}
	}
	return audit.Log{Store: s.Store}.Import(ctx, e, as, target.Name)
}
