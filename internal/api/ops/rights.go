package ops

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// rights is what one user may do, by one version of the catalog. It is immutable.
type rights struct {
	catalog     *catalog.Catalog
	cluster     Privilege
	databases   map[string]Privilege
	collections map[catalog.ID]Privilege

	anywhere Privilege       // all of those together
	within   map[string]bool // the databases in which the user has any
}

func newRights(c *catalog.Catalog, roles []string) *rights {
	r := &rights{catalog: c, cluster: AnyUser, databases: map[string]Privilege{}, collections: map[catalog.ID]Privilege{}, within: map[string]bool{}}
	if slices.Contains(roles, catalog.AdminRole) {
		r.cluster |= ofCluster
	}
	for _, role := range c.AllRoles() {
		if role.Name == catalog.PublicRole || slices.Contains(roles, role.Name) {
			for _, g := range role.Grants {
				r.add(g)
			}
		}
	}
	r.anywhere |= r.cluster
	return r
}

func (r *rights) add(g catalog.Grant) {
	database, _, exists := r.catalog.NamesOf(g.Scope)
	if !exists {
		return
	}
	p := granted(g)
	switch {
	case g.Scope.Collection != 0:
		r.collections[g.Scope.Collection] |= p
	case g.Scope.Database != 0:
		r.databases[database] |= p
	default:
		r.cluster |= p
	}
	r.anywhere |= p
	r.within[database] = true
}

// on returns the privileges on a collection of a database or, if that is nil, on all of them.
func (r *rights) on(database string, def *catalog.Collection) Privilege {
	p := r.cluster | r.databases[database]
	if def != nil {
		p |= r.collections[def.ID]
	}
	return p
}
