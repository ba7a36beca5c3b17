package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
)

// underTargetName describes the backed-up collection as if it had the target's name.
func (p *Plan) underTargetName() admin.Snapshot {
	renamed := *p.Collection
	renamed.Name = p.target
	return admin.Snapshot{Cluster: p.Cluster, Collection: &renamed}
}

// isRelated reports whether the restore reads a collection's deletes. A copy that replaces its
// original is related to every collection that has had that name, as the original's own backups are.
func (p *Plan) isRelated(r admin.Relative) bool {
	return p.RelatedTo(r) || p.replacesOriginal && r.Name == p.target
}

// relatives returns the cluster's related collections, by rising ID, and sets p.cluster.
func (p *Plan) relatives(ctx context.Context) ([]admin.Relative, error) {
	cluster, relatives, err := p.records.Relatives(ctx, p.Snapshot)
	if err != nil {
		return nil, err
	}
	p.cluster = cluster
	if !p.replacesOriginal {
		return relatives, nil
	}
	_, namesakes, err := p.records.Relatives(ctx, p.underTargetName())
	relatives = append(relatives, slices.DeleteFunc(namesakes, p.RelatedTo)...)
	slices.SortFunc(relatives, func(a, b admin.Relative) int { return cmp.Compare(a.ID, b.ID) })
	return relatives, err
}

// findRelated returns what the cluster and the place have of the related collections.
func (p *Plan) findRelated(ctx context.Context) ([]admin.Relative, listing, error) {
	relatives, err := p.relatives(ctx)
	if err != nil {
		return nil, listing{}, err
	}
	place, err := listRelated(ctx, p.store, p.isRelated)
	return relatives, place, cmp.Or(err, place.unfetched)
}

// originalName returns the name of the collection that the backup's rows were first written to, if any catalog or manifest has it.
func (p *Plan) originalName(relatives []admin.Relative, backups []*Manifest) string {
	root := p.subject().Root
	for _, m := range backups {
		for _, r := range m.Related {
			if r.GlobalID() == root {
				return r.Name
			}
		}
	}
	for _, r := range relatives {
		if r.GlobalID() == root {
			return r.Name
		}
	}
	return ""
}
