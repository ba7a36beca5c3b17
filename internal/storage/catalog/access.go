package catalog

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// Every node reads the whole catalog, so these keep the users and roles to about 600 KB, before compression.
const maxUsers, maxRoles, maxMemberships, maxGrants = 1000, 256, 4096, 4096

// The built-in roles cannot be created or dropped. AdminRole has every privilege, and every user has PublicRole.
const AdminRole, PublicRole = "admin", "public"

// Access has the users and the roles. It needs compat.Retained.
type Access struct {
	Users []User `json:"Users,omitempty"`
	// Roles is empty, or begins with the built-in ones. See AllRoles.
	Roles []Role `json:"Roles,omitempty"`
}

// User is somebody who logs in with a password.
type User struct {
	Name string `json:"Name"`
	// ID is the version of the catalog that created the user.
	ID uint64 `json:"ID"`
	// PasswordHash is in bcrypt's own format.
	PasswordHash string   `json:"PasswordHash"`
	Roles        []string `json:"Roles,omitempty"`
	// PasswordSetIn and RoleGrantedIn are the versions of the catalog that last did those things, or zero.
	PasswordSetIn uint64 `json:"PasswordSetIn,omitempty"`
	RoleGrantedIn uint64 `json:"RoleGrantedIn,omitempty"`
	Quota         Quota  `json:"Quota,omitzero"`
	// Weight is the user's share of a busy cluster. Zero means 1, as a token has.
	Weight int `json:"Weight,omitempty"`
}

// Role is a named set of grants.
type Role struct {
	Name   string  `json:"Name"`
	ID     uint64  `json:"ID,omitempty"` // as a user's; zero for a built-in role
	Grants []Grant `json:"Grants,omitempty"`
}

// Grant gives a privilege, or a built-in group of them, within a scope.
type Grant struct {
	Privilege string `json:"Privilege"`
	Scope     Scope  `json:"Scope,omitzero"`
	// Named is the full name by which the collection was granted, so that the same words revoke it after a switch or a rename.
	Named   string `json:"Named,omitempty"`
	Grantor string `json:"Grantor,omitempty"`
	// Version is that of the catalog that added it.
	Version uint64 `json:"Version,omitempty"`
}

// Scope is one collection, or one database, or if neither is set the whole cluster.
// It holds IDs, so nothing inherits a grant by taking a name.
type Scope struct {
	Database   uint64 `json:"Database,omitempty"`
	Collection ID     `json:"Collection,omitempty"`
}

// Everything stands for every database, or every collection.
const Everything = "*"

// ScopeOf returns the scope that some names now stand for. The collection may be named by an alias.
func (c *Catalog) ScopeOf(database, collection string) (Scope, error) {
	if database == Everything {
		if collection != Everything {
			return Scope{}, failure.Invalid.Errorf("a grant on the collection %.80q must name its database", collection)
		}
		return Scope{}, nil
	}
	d, err := c.Database(database)
	if err != nil || collection == Everything {
		return Scope{Database: d.ID}, err
	}
	def := c.Resolve(JoinName(database, collection))
	if def == nil || def.Dropping() {
		return Scope{}, failure.NotFound.Errorf("collection %.80q does not exist; create it before granting on it", collection)
	}
	return Scope{Collection: def.ID}, nil
}

// NamesOf is the reverse of ScopeOf. It reports false if the collection or the database has been dropped.
func (c *Catalog) NamesOf(s Scope) (database, collection string, exists bool) {
	if s == (Scope{}) {
		return Everything, Everything, true
	}
	if def := c.Get(s.Collection); def != nil {
		database, collection = SplitName(def.Name)
		return database, collection, true
	}
	for _, d := range c.AllDatabases() {
		if d.ID == s.Database {
			return d.Name, Everything, true
		}
	}
	return "", "", false
}

// AllRoles returns the roles, oldest first.
func (c *Catalog) AllRoles() []Role {
	if len(c.Access.Roles) == 0 {
		return []Role{{Name: AdminRole}, {Name: PublicRole}}
	}
	return c.Access.Roles
}

// User returns the user with a name. In a catalog that is being edited, it may be changed.
func (c *Catalog) User(name string) (*User, error) {
	i := slices.IndexFunc(c.Access.Users, func(u User) bool { return u.Name == name })
	if i < 0 {
		return nil, failure.Invalid.Errorf("there is no user %.80q", name)
	}
	return &c.Access.Users[i], nil
}

// Role returns the role with a name.
func (c *Catalog) Role(name string) (*Role, error) {
	roles := c.AllRoles()
	i := slices.IndexFunc(roles, func(r Role) bool { return r.Name == name })
	if i < 0 {
		return nil, failure.Invalid.Errorf("there is no role %.80q", name)
	}
	return &roles[i], nil
}

// CreateUser adds a user who has no roles.
func (c *Catalog) CreateUser(name, passwordHash string) error {
	if _, err := c.User(name); err == nil {
		return failure.Exists.Errorf("user %q", name)
	}
	if len(c.Access.Users) >= maxUsers {
		return failure.Invalid.Errorf("a cluster may have %d users", maxUsers)
	}
	c.Access.Users = append(c.Access.Users, User{Name: name, ID: c.Version, PasswordHash: passwordHash})
	return nil
}

// DropUser removes a user, if there is one.
func (c *Catalog) DropUser(name string) {
	c.Access.Users = slices.DeleteFunc(c.Access.Users, func(u User) bool { return u.Name == name })
}

// CreateRole adds a role that has no grants.
func (c *Catalog) CreateRole(name string) error {
	if _, err := c.Role(name); err == nil {
		return failure.Exists.Errorf("role %q", name)
	}
	if len(c.AllRoles()) >= maxRoles {
		return failure.Invalid.Errorf("a cluster may have %d roles", maxRoles)
	}
	c.Access.Roles = append(c.AllRoles(), Role{Name: name, ID: c.Version})
	return nil
}

// DropRole removes a role, and takes it from its users. Unless forced, it refuses one that has grants.
func (c *Catalog) DropRole(name string, force bool) error {
	if name == AdminRole || name == PublicRole {
		return failure.Invalid.Errorf("the role %q is built in, and cannot be dropped", name)
	}
	role, err := c.editRole(name)
	if err != nil {
		return err
	}
	if len(role.Grants) > 0 && !force {
		return failure.Invalid.Errorf("role %q has %d privileges; revoke them first, or use force_drop", name, len(role.Grants))
	}
	c.Access.Roles = slices.DeleteFunc(c.Access.Roles, func(r Role) bool { return r.Name == name })
	for i := range c.Access.Users {
		c.Access.Users[i].leave(name)
	}
	return nil
}

func (u *User) leave(role string) {
	u.Roles = slices.DeleteFunc(u.Roles, func(name string) bool { return name == role })
}

// GrantRole gives a user a role.
func (c *Catalog) GrantRole(user, role string) error {
	u, err := c.userOfRole(user, role)
	if err != nil || slices.Contains(u.Roles, role) {
		return err
	}
	memberships := 0
	for _, other := range c.Access.Users {
		memberships += len(other.Roles)
	}
	if memberships >= maxMemberships {
		return failure.Invalid.Errorf("a cluster's users may have %d roles in all", maxMemberships)
	}
	u.Roles, u.RoleGrantedIn = append(u.Roles, role), c.Version
	return nil
}

// RevokeRole takes a role from a user, who need not have it.
func (c *Catalog) RevokeRole(user, role string) error {
	u, err := c.userOfRole(user, role)
	if err == nil {
		u.leave(role)
	}
	return err
}

func (c *Catalog) userOfRole(user, role string) (*User, error) {
	if _, err := c.Role(role); err != nil {
		return nil, err
	}
	return c.User(user)
}

// Grant adds a grant to a role.
func (c *Catalog) Grant(role string, g Grant) error {
	r, err := c.editRole(role)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(r.Grants, func(old Grant) bool {
		return old.Privilege == g.Privilege && old.Scope == g.Scope && old.Named == g.Named
	}) {
		return nil
	}
	grants := 0
	for _, other := range c.Access.Roles {
		grants += len(other.Grants)
	}
	if grants >= maxGrants {
		return failure.Invalid.Errorf("a cluster may have %d grants; grant groups of privileges, or whole databases", maxGrants)
	}
	for i, old := range r.Grants { // A collection's own name, once granted on, no longer stands for the one that had it before.
		if old.Privilege == g.Privilege && old.Named == g.Named && c.Named(g.Named) != nil {
			r.Grants[i].Named = ""
		}
	}
	g.Version = c.Version
	r.Grants = append(r.Grants, g)
	return nil
}

// Revoke removes a role's grants of a privilege on what some names stand for, and those that were made by these names. There need be none.
func (c *Catalog) Revoke(role, privilege, database, collection string) error {
	r, err := c.editRole(role)
	if err != nil {
		return err
	}
	r.Grants = slices.DeleteFunc(r.Grants, c.revokedBy(privilege, database, collection))
	if database == Everything {
		_, err = c.ScopeOf(database, collection)
	}
	return err
}

// revokedBy returns the test of which of a role's grants Revoke removes.
func (c *Catalog) revokedBy(privilege, database, collection string) func(Grant) bool {
	scope, missing := c.ScopeOf(database, collection)
	return func(g Grant) bool {
		return g.Privilege == privilege && (missing == nil && g.Scope == scope || g.Named == JoinName(database, collection))
	}
}

// GrantedIn returns the latest Version of the grants that Revoke would remove, or 0.
func (c *Catalog) GrantedIn(role, privilege, database, collection string) (version uint64) {
	r, err := c.Role(role)
	if err != nil {
		return 0
	}
	revoked := c.revokedBy(privilege, database, collection)
	for _, g := range r.Grants {
		if revoked(g) {
			version = max(version, g.Version)
		}
	}
	return version
}

// editRole returns a role whose grants may be changed. It first removes every role's grants on what has been dropped.
func (c *Catalog) editRole(name string) (*Role, error) {
	if name == AdminRole {
		return nil, failure.Invalid.Errorf("the role %q always has every privilege", name)
	}
	c.Access.Roles = c.AllRoles()
	for i := range c.Access.Roles {
		r := &c.Access.Roles[i]
		r.Grants = slices.DeleteFunc(r.Grants, func(g Grant) bool {
			_, _, exists := c.NamesOf(g.Scope)
			return !exists
		})
	}
	return c.Role(name)
}
