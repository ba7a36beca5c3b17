package stream

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// auditListTimeout keeps a listing from holding up a seal.
const auditListTimeout = 2 * time.Second

// auditDeletes adds the deletes among some changes to the audit log. No view may have those changes, and no dropped collection
// may leave the catalog, until it has succeeded. Repeated says that an earlier attempt may have stored some.
func (r *runner) auditDeletes(ctx context.Context, changes []*growing.Change, repeated bool) error {
	var deletions []audit.Deletion
	active := r.server.State.Catalog().Allows(compat.Audited)
	for _, c := range changes {
		keys := c.Deletes
		if len(keys) == 0 {
			keys = c.AuditOnly
		}
		// A gateway may learn of the raised version before this node does.
		active = active || c.Audit != ""
		if len(keys) > 0 && active {
			deletions = append(deletions, audit.Deletion{Time: c.Time, Keys: keys, Cause: c.Audit})
		}
	}
	def := r.server.State.Catalog().Get(r.id.Collection)
	if len(deletions) == 0 || def == nil {
		return nil
	}
	log, collection := audit.Log{Store: r.server.Store}, audit.CollectionOf(def)
	for _, name := range slices.Concat([]string{def.Name}, def.Naming.Aliases) {
		if _, stored := r.auditedNames.Load(name); stored {
			continue
		}
		if err := log.AddName(ctx, name, collection); err != nil {
			return fmt.Errorf("adding to the audit log: %w", err)
		}
		r.auditedNames.Store(name, true)
	}
	if repeated {
		listing, cancel := context.WithTimeout(ctx, auditListTimeout)
		defer cancel()
		deletions = log.Unrecorded(listing, collection, r.id.Index, deletions)
	}
	if err := log.AddDeletions(ctx, collection, r.id.Index, deletions); err != nil {
		return fmt.Errorf("adding to the audit log: %w", err)
	}
	return nil
}
