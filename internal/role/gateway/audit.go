package gateway

import (
	"cmp"
	"context"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// auditOf returns what the audit log will say of m's deletes. It is empty until the logs can hold that.
func (g *Gateway) auditOf(ctx context.Context, m *Mutation) audit.Cause {
	switch {
	case len(m.Deletes) == 0 || !g.Allows(compat.Audited):
		return ""
	case m.Ban != nil:
		return audit.NewCause(audit.Ban, m.Ban.Note.Caller, cmp.Or(audit.ReasonOf(ctx), m.Ban.Note.Reason))
	case m.Restore:
		ctx = audit.WithAction(ctx, audit.Restore)
	}
	return audit.CauseOf(ctx, auth.CallerOf(ctx))
}

// auditOfCopiedBan is auditOf for a delete which enforces a ban from another collection or cluster.
// Its reason says so, since the caller did not make the ban.
func (g *Gateway) auditOfCopiedBan(ctx context.Context) audit.Cause {
	if !g.Allows(compat.Audited) {
		return ""
	}
	return audit.NewCause(audit.Ban, cmp.Or(auth.CallerOf(ctx), audit.TheCluster), "applies a ban from another collection or cluster")
}

// holding marks a context's deletes as holds. Its own reason is left out, since one call holds the rows of others' takedowns too.
func holding(ctx context.Context) context.Context {
	return audit.WithCause(ctx, audit.NewCause(audit.Held, audit.TheCluster, ""))
}

// dropsByCause groups a collection's dropped partitions by who dropped them, and why.
func dropsByCause(def *catalog.Collection) map[audit.Cause][]int64 {
	drops := map[audit.Cause][]int64{}
	for _, id := range def.DroppedPartitions {
		cause := cmp.Or(audit.Cause(def.DropCauses[id]), audit.NewCause(audit.DropPartition, audit.TheCluster, ""))
		drops[cause] = append(drops[cause], id)
	}
	return drops
}
