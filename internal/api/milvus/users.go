package milvus

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"regexp"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// accessName matches the name of a user or a role. It has no colon, which ends the name in a token.
var accessName = regexp.MustCompile(`^[A-Za-z_][\w.@-]{0,63}$`)

func checkAccessName(kind, name string) error {
	if !accessName.MatchString(name) {
		return invalid("the name of a %s has up to 64 letters, digits and any of _.@-, and begins with a letter or _; %.80q does not", kind, name)
	}
	return nil
}

// accessSubject is what a call adds or removes.
type accessSubject struct {
	// name is that of its removals in the catalog. It has a colon, so it is not the name of a collection.
	name string
	// synonym, unless nil, returns a second name, which is the same however the call spells the subject.
	synonym func(*catalog.Catalog) string
	// parties are the names of the users, roles, collections and databases that it refers to. A user or a role has none.
	parties []string
}

func userSubject(name string) accessSubject { return accessSubject{name: "user:" + name} }
func roleSubject(name string) accessSubject { return accessSubject{name: "role:" + name} }

// isUndated reports whether nothing can tell the call from a retry of any age.
func (r removal) isUndated() bool {
	return (r.retry.RepeatsOnly || r.SDK == sdkretry.Unknown) && r.idempotencyKey() == 0
}

// addAccess applies an edit that gives rights, unless the call may be older than a removal of its subject, or of one of its parties.
func (s *server) addAccess(ctx context.Context, subject accessSubject, edit func(*catalog.Catalog) error) (*commonpb.Status, error) {
	return success, s.guardAddition(ctx, "add "+subject.name, func(attempt addition) error {
		return s.gateway.ChangeDatabases(ctx, func(c *catalog.Catalog) error {
			err := cmp.Or(edit(c), attempt.check(c.DropsOf(subject.name)))
			if subject.synonym != nil {
				err = cmp.Or(err, attempt.check(c.DropsOf(subject.synonym(c))))
			}
			for _, party := range subject.parties {
				if !removal(attempt).isUndated() { // Nothing dates such a call, so any drop would stop it for good.
					err = cmp.Or(err, attempt.check(c.DropsOf(party)))
				}
			}
			return err
		})
	})
}

// removeAccess applies an edit that takes rights away. So that a late call spares what came after it, made returns
// a version of the catalog that is no earlier than the making of what the edit would remove, or 0 if there is no such thing.
func (s *server) removeAccess(ctx context.Context, subject accessSubject, made func(*catalog.Catalog) uint64, edit func(*catalog.Catalog) error) (*commonpb.Status, error) {
	return success, s.guardRemoval(ctx, "remove "+subject.name, func(attempt removal) error {
		return s.layer.Users.Revoke(ctx, func(c *catalog.Catalog) error {
			isRight := subject.parties != nil
			switch err := attempt.check(made(c), c.DropsOf(subject.name)); {
			case isRight && attempt.isUndated(): // Nothing dates it, and a late revocation errs on the safe side.
			case !errors.Is(err, errAlreadyApplied):
				if err != nil && made(c) != 0 {
					return err
				}
			case made(c) != 0 && (isRight || sdkretry.Has(ctx, sdkretry.KeepsRequestID)):
				return errResent("its retry ID has been used, and what it removes has been set since; if it is still wanted, give it a new ID")
			default:
				return nil // That attempt may not have waited for the gateways.
			}
			c.RecordDrop(subject.name, attempt.idempotencyKey())
			if subject.synonym != nil {
				c.RecordDrop(subject.synonym(c), 0)
			}
			return edit(c)
		})
	})
}

// decodePassword undoes the base64 in which gRPC clients send a password.
func decodePassword(encoded string) (string, error) {
	password, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return "", invalid("the password is not base64")
	}
	return string(password), nil
}

func (s *server) createCredential(ctx context.Context, r *milvuspb.CreateCredentialRequest) (*commonpb.Status, error) {
	password, err := decodePassword(r.Password)
	if err != nil {
		return nil, err
	}
	return s.createUser(ctx, r.Username, password)
}

func (s *server) createUser(ctx context.Context, name, password string) (*commonpb.Status, error) {
	if err := checkAccessName("user", name); err != nil {
		return nil, err
	}
	hash, err := s.layer.Users.HashPassword(ctx, password)
	if err != nil {
		return nil, err
	}
	return s.addAccess(ctx, userSubject(name), func(c *catalog.Catalog) error { return c.CreateUser(name, hash) })
}

func (s *server) updateCredential(ctx context.Context, r *milvuspb.UpdateCredentialRequest) (*commonpb.Status, error) {
	old, errOld := decodePassword(r.OldPassword)
	password, err := decodePassword(r.NewPassword)
	if err := cmp.Or(errOld, err); err != nil {
		return nil, err
	}
	return s.changePassword(ctx, r.Username, old, password)
}

// changePassword needs the old password, unless the caller could as well make a user with the same roles.
func (s *server) changePassword(ctx context.Context, name, old, password string) (*commonpb.Status, error) {
	var err error
	if call := ops.From(ctx); old == "" {
		err = s.layer.PermitFor(call, ops.ManageOwnership, "", nil)
	} else if call.Principal.User() != name {
		err = s.layer.PermitFor(call, ops.UpdateUser, "", nil)
	}
	if err != nil {
		return nil, err
	}
	before, err := s.storedUser(ctx, name)
	if err == nil && old != "" {
		err = s.layer.Users.CheckPassword(ctx, before.PasswordHash, old)
	}
	if err != nil {
		return nil, err
	}
	hash, err := s.layer.Users.HashPassword(ctx, password)
	if err != nil {
		return nil, err
	}
	made := func(*catalog.Catalog) uint64 { return max(before.ID, before.PasswordSetIn) }
	if s.layer.Users.CheckPassword(ctx, before.PasswordHash, password) == nil { // A repeat would undo nothing.
		made = func(*catalog.Catalog) uint64 { return 0 }
	}
	return s.removeAccess(ctx, accessSubject{name: "password:" + name, parties: []string{userSubject(name).name}}, made, func(c *catalog.Catalog) error {
		u, err := c.User(name)
		if err != nil || u.PasswordHash != before.PasswordHash {
			return failure.Invalid.Errorf("user %q was dropped, or its password changed, during this call", name)
		}
		u.PasswordHash, u.PasswordSetIn = hash, c.Version
		return nil
	})
}

func (s *server) storedUser(ctx context.Context, name string) (*catalog.User, error) {
	current, err := s.gateway.CurrentCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return current.User(name)
}

// dropUser succeeds if there is no such user, as in Milvus.
func (s *server) dropUser(ctx context.Context, r *milvuspb.DeleteCredentialRequest) (*commonpb.Status, error) {
	if err := checkAccessName("user", r.Username); err != nil {
		return nil, err
	}
	made := func(c *catalog.Catalog) uint64 {
		if u, err := c.User(r.Username); err == nil {
			return u.ID
		}
		return 0
	}
	return s.removeAccess(ctx, userSubject(r.Username), made, func(c *catalog.Catalog) error {
		c.DropUser(r.Username)
		return nil
	})
}

func (s *server) listUsers(ctx context.Context, _ *milvuspb.ListCredUsersRequest) (*milvuspb.ListCredUsersResponse, error) {
	current, err := s.gateway.CurrentCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return &milvuspb.ListCredUsersResponse{Status: success, Usernames: convert(current.Access.Users, func(u catalog.User) string { return u.Name })}, nil
}

// selectUser lists one user, or else all. As in Milvus, one that does not exist is left out.
func (s *server) selectUser(ctx context.Context, r *milvuspb.SelectUserRequest) (*milvuspb.SelectUserResponse, error) {
	name := r.User.GetName()
	if call := ops.From(ctx); name == "" || name != call.Principal.User() {
		if err := s.layer.PermitFor(call, ops.SelectUser, "", nil); err != nil {
			return nil, err
		}
	}
	current, err := s.gateway.CurrentCatalog(ctx)
	if err != nil {
		return nil, err
	}
	reply := &milvuspb.SelectUserResponse{Status: success}
	for _, u := range current.Access.Users {
		if name != "" && name != u.Name {
			continue
		}
		result := &milvuspb.UserResult{User: &milvuspb.UserEntity{Name: u.Name}}
		if r.IncludeRoleInfo {
			result.Roles = convert(u.Roles, roleEntity)
		}
		reply.Results = append(reply.Results, result)
	}
	return reply, nil
}

func roleEntity(name string) *milvuspb.RoleEntity { return &milvuspb.RoleEntity{Name: name} }

func (s *server) createRole(ctx context.Context, r *milvuspb.CreateRoleRequest) (*commonpb.Status, error) {
	name := r.Entity.GetName()
	if err := checkAccessName("role", name); err != nil {
		return nil, err
	}
	return s.addAccess(ctx, roleSubject(name), func(c *catalog.Catalog) error { return c.CreateRole(name) })
}

func (s *server) dropRole(ctx context.Context, r *milvuspb.DropRoleRequest) (*commonpb.Status, error) {
	if err := checkAccessName("role", r.RoleName); err != nil {
		return nil, err
	}
	made := func(c *catalog.Catalog) uint64 {
		if role, err := c.Role(r.RoleName); err == nil {
			return role.ID
		}
		return 0
	}
	// A role that does not exist counts as dropped, so that a drop whose outcome is unknown can be repeated.
	return s.removeAccess(ctx, roleSubject(r.RoleName), made, func(c *catalog.Catalog) error {
		if _, err := c.Role(r.RoleName); err != nil {
			return nil
		}
		return c.DropRole(r.RoleName, r.ForceDrop)
	})
}

// selectRole is selectUser for roles.
func (s *server) selectRole(ctx context.Context, r *milvuspb.SelectRoleRequest) (*milvuspb.SelectRoleResponse, error) {
	current, err := s.gateway.CurrentCatalog(ctx)
	if err != nil {
		return nil, err
	}
	reply := &milvuspb.SelectRoleResponse{Status: success}
	for _, role := range current.AllRoles() {
		if name := r.Role.GetName(); name != "" && name != role.Name {
			continue
		}
		result := &milvuspb.RoleResult{Role: roleEntity(role.Name)}
		for _, u := range current.Access.Users {
			if r.IncludeUserInfo && slices.Contains(u.Roles, role.Name) {
				result.Users = append(result.Users, &milvuspb.UserEntity{Name: u.Name})
			}
		}
		reply.Results = append(reply.Results, result)
	}
	return reply, nil
}

func (s *server) operateUserRole(ctx context.Context, r *milvuspb.OperateUserRoleRequest) (*commonpb.Status, error) {
	if err := cmp.Or(checkAccessName("user", r.Username), checkAccessName("role", r.RoleName)); err != nil {
		return nil, err
	}
	subject := accessSubject{name: "member:" + r.Username + ":" + r.RoleName, parties: []string{userSubject(r.Username).name, roleSubject(r.RoleName).name}}
	made := func(c *catalog.Catalog) uint64 {
		if u, err := c.User(r.Username); err == nil && slices.Contains(u.Roles, r.RoleName) {
			return u.RoleGrantedIn
		}
		return 0
	}
	switch r.Type {
	case milvuspb.OperateUserRoleType_AddUserToRole:
		return s.addAccess(ctx, subject, func(c *catalog.Catalog) error { return c.GrantRole(r.Username, r.RoleName) })
	case milvuspb.OperateUserRoleType_RemoveUserFromRole:
		return s.removeAccess(ctx, subject, made, func(c *catalog.Catalog) error { return c.RevokeRole(r.Username, r.RoleName) })
	}
	return nil, invalid("there is no operation %d on a user's roles", r.Type)
}
