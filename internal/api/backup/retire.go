package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// retirement is an operator's statement that a cluster takes no more deletes of some rows.
type retirement struct {
	// Root identifies the rows. See catalog.Origin.
	Root catalog.GlobalID `json:"Root"`
	// Backups has the folders of the cluster's related backups at the time. Any other shows that it is in use again.
	Backups []string `json:"Backups"`
}

// retirementFolder cannot clash with a collection's, since no name has a hyphen. Its files are named after their checksums.
func retirementFolder(cluster string) string { return "retired-clusters/" + cluster + "/" }

// Retire records in store that a cluster takes no more deletes of a collection or its relatives,
// so that restores elsewhere need no consent for it. A later backup from that cluster cancels this.
func Retire(ctx context.Context, store blob.Store, collection, cluster string) error {
	backups, _, err := ListUnder(ctx, store, collection)
	if err != nil {
		return err
	}
	if len(backups) == 0 {
		return fmt.Errorf("that place has no backup of %q", collection)
	}
	newest := backups[len(backups)-1]
	place, err := listRelated(ctx, store, newest.RelatedTo)
	if err != nil {
		return err
	}
	r, clusters := retirement{Root: newest.subject().Root}, map[string]bool{}
	for _, m := range place.backups {
		for _, id := range m.clusters() {
			clusters[id] = true
		}
		if m.Cluster == cluster {
			r.Backups = append(r.Backups, m.path(""))
		}
	}
	if !clusters[cluster] {
		return fmt.Errorf("the backups of %q know of no cluster %q; they know of %v", collection, cluster, slices.Sorted(maps.Keys(clusters)))
	}
	text, err := json.MarshalIndent(r, "", "  ")
	if err == nil {
		err = store.Put(ctx, retirementFolder(cluster)+checksum(text), text)
	}
	if errors.Is(err, blob.ErrExists) {
		return nil
	}
	return err
}

// isRetired reports whether a cluster has been retired, and has made no related backup since.
func (p *Plan) isRetired(ctx context.Context, cluster string) (bool, error) {
	objects, err := p.store.List(ctx, retirementFolder(cluster))
	if err != nil {
		return false, err
	}
	for _, object := range objects {
		var r retirement
		text, err := p.store.Get(ctx, object.Name)
		if err != nil && !blob.IsLost(err) {
			return false, err
		}
		if err != nil || checksum(text) != path.Base(object.Name) || json.Unmarshal(text, &r) != nil || r.Root != p.subject().Root {
			continue // Without it, the restore asks for consent.
		}
		isLater := func(m *Manifest) bool { return m.Cluster == cluster && !slices.Contains(r.Backups, m.path("")) }
		if !slices.ContainsFunc(p.backups, isLater) {
			return true, nil
		}
	}
	return false, nil
}
