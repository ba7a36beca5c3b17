package catalog

import (
	"errors"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

func TestUsersAndRolesNeedTheirClusterVersion(t *testing.T) {
	for _, edit := range []func(*Catalog) error{
		func(c *Catalog) error { return c.CreateUser("ann", "hash") },
		func(c *Catalog) error { return c.Grant(PublicRole, Grant{Privilege: "Search"}) },
	} {
		_, err := NewLedger(blob.NewMemory()).Update(t.Context(), func(c *Catalog) error {
			c.ClusterVersion = compat.Retained - 1
			return edit(c)
		})
		if err == nil || !strings.Contains(err.Error(), "needs cluster version 38") {
			t.Errorf("at version 37: %v", err)
		}
	}
}

func TestNothingInheritsByTakingAName(t *testing.T) {
	c := &Catalog{Version: 5}
	err := errors.Join(c.CreateDatabase(Database{Name: "shop"}), c.CreateUser("ann", "hash"), c.CreateRole("staff"), c.GrantRole("ann", "staff"))
	scope, errScope := c.ScopeOf("shop", Everything)
	err = errors.Join(err, errScope, c.Grant("staff", Grant{Privilege: "Search", Scope: scope}))
	if err != nil || c.DropRole("staff", false) == nil {
		t.Fatalf("a role with a grant was dropped, or: %v", err)
	}
	c.Version++
	err = errors.Join(c.DropDatabase("shop", 0), c.CreateDatabase(Database{Name: "shop"}))
	if _, _, exists := c.NamesOf(scope); exists {
		t.Error("a new database has the old one's grants")
	}
	err = errors.Join(err, c.DropRole("staff", false), c.CreateRole("staff"))
	if err != nil || len(c.Access.Users[0].Roles) > 0 {
		t.Errorf("a new role has the old one's users, or: %v", err)
	}
}
