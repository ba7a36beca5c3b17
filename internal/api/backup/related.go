package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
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
	return p.RelatedTo(r) || p.replacesOriginal && r.HasHadName(p.target)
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
	return relatives, place, err
}

// originalNames returns the names of the collection that the backup's rows were first written to, if any catalog or manifest has them.
func (p *Plan) originalNames(relatives []admin.Relative, backups []*Manifest) (names []string) {
	root := p.subject().Root
	add := func(r admin.Relative) {
		if r.GlobalID() == root && r.Name != "" {
			names = slices.Concat(names, []string{r.Name}, r.FormerNames, r.AllAliases)
		}
	}
	for _, m := range backups {
		for _, r := range m.Related {
			add(r.Relative)
		}
	}
	for _, r := range relatives {
		if len(names) == 0 || slices.ContainsFunc(names, r.HasHadName) { // After a rollback, another collection may have the ID.
			add(r)
		}
	}
	return names
}

// readTakedownsOfName adds what the target's name keeps down, of the deletes in collections that are not related.
// The backup may be of a rebuild of theirs, and nothing links that to them.
func (j Job) readTakedownsOfName(ctx context.Context, p *Plan) error {
	if p.target == p.Collection.Name || p.replacesOriginal {
		return nil // Every collection that has had the name is related.
	}
	var read []catalog.ID
	for _, s := range p.sources.all {
		if s.local {
			read = append(read, s.ID)
		}
	}
	unread, err := j.Gateway.NameTakedowns(ctx, p.target, p.Collection, read, func(file []byte) error { return readDeletions(file, p.deletes.add) })
	if unread != "" {
		name := admin.Relative{Cluster: p.cluster, Name: p.target}
		p.Gaps = append(p.Gaps, admin.Gap{Relative: name, Interval: takedown.Interval{After: p.Collection.Created(), Through: hlc.Max}, Reason: unread})
	}
	return err
}
