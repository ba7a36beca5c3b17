package backup

import (
	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// gapsOfForgotten returns a gap if the restore may need the deletes of a collection that neither the cluster
// nor any backup lists. The cluster has forgotten only collections that were dropped by the time given.
func (p *Plan) gapsOfForgotten(forgotten hlc.Timestamp, relatives []admin.Relative) []admin.Gap {
	// No collection that was dropped by this time matters, or else a backup lists it.
	accounted := p.Time
	mayReplaceOriginal := p.replacesOriginal || p.target != p.Collection.Name && len(p.originalNames(relatives, p.backups)) == 0
	if p.returnsTo(collection{name: p.target}) { // Deletes from before the backup count too.
		accounted = p.Collection.Created()
	}
	for _, m := range p.backups {
		listsTheSame := m.Cluster == p.cluster && m.subject().Root == p.subject().Root && m.Collection.Name == p.Collection.Name
		if listsTheSame && !mayReplaceOriginal && m.Forgotten <= accounted {
			accounted = max(accounted, m.Time)
		}
	}
	missing := takedown.Interval{After: accounted, Through: min(forgotten, p.Until)}
	if missing.After >= missing.Through {
		return nil
	}
	return []admin.Gap{{
		Relative: admin.Relative{Cluster: p.cluster, Name: "a collection that was dropped"}, Interval: missing,
		Reason: "the cluster has forgotten some of the collections that were dropped then, and no backup in this place says whether any had these rows",
	}}
}
