package milvus

import (
	"cmp"
	"context"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// These are the types of object in the first version of Milvus's grants.
const collectionObject, globalObject, userObject = "Collection", "Global", "User"

func (s *server) operatePrivilegeV2(ctx context.Context, r *milvuspb.OperatePrivilegeV2Request) (*commonpb.Status, error) {
	role, privilege := r.Role.GetName(), r.Grantor.GetPrivilege().GetName()
	database, collection := cmp.Or(r.DbName, databaseOf(ctx)), r.CollectionName
	err := cmp.Or(checkAccessName("role", role), ops.CheckPrivilege(privilege), checkScopeName("database", database), checkScopeName("collection", collection))
	if err != nil {
		return nil, err
	}
	subject := accessSubject{
		name: fmt.Sprintf("grant:%s:%s:%s:%s", role, privilege, database, collection),
		synonym: func(c *catalog.Catalog) string { // A collection may be granted by one name and revoked by another.
			scope, err := c.ScopeOf(database, collection)
			if err != nil {
				return "grant:gone" // No grant can be made on what does not exist.
			}
			return fmt.Sprintf("grant:%s:%s:%d/%d", role, privilege, scope.Database, scope.Collection)
		},
		parties: []string{roleSubject(role).name, catalog.JoinName(database, collection), catalog.DatabaseDropName(database)},
	}
	if r.Type == milvuspb.OperatePrivilegeType_Revoke {
		made := func(c *catalog.Catalog) uint64 { return c.GrantedIn(role, privilege, database, collection) }
		return s.removeAccess(ctx, subject, made, func(c *catalog.Catalog) error { return c.Revoke(role, privilege, database, collection) })
	}
	if r.Type != milvuspb.OperatePrivilegeType_Grant {
		return nil, invalid("there is no operation %d on a privilege", r.Type)
	}
	principal := ops.From(ctx).Principal
	grant := catalog.Grant{Privilege: privilege, Grantor: cmp.Or(principal.User(), principal.Name)}
	if collection != catalog.Everything {
		grant.Named = catalog.JoinName(database, collection)
	}
	return s.addAccess(ctx, subject, func(c *catalog.Catalog) (err error) {
		grant.Scope, err = c.ScopeOf(database, collection)
		if err != nil {
			return err
		}
		return cmp.Or(ops.CheckGrant(grant), c.Grant(role, grant))
	})
}

func checkScopeName(kind, name string) error {
	if name == catalog.Everything {
		return nil
	}
	return schema.CheckName(kind, name)
}

// operatePrivilege translates the first version of the call. That names a database even for a privilege of the whole cluster.
func (s *server) operatePrivilege(ctx context.Context, r *milvuspb.OperatePrivilegeRequest) (*commonpb.Status, error) {
	e := r.GetEntity()
	object, privilege := e.GetObject().GetName(), e.GetGrantor().GetPrivilege().GetName()
	request := &milvuspb.OperatePrivilegeV2Request{Role: e.GetRole(), Type: r.Type, DbName: e.GetDbName(), CollectionName: e.GetObjectName()}
	switch {
	case object != collectionObject && object != globalObject && object != userObject:
		return nil, invalid("the object type must be Collection, Global or User, not %.80q", object)
	case object == userObject && request.CollectionName != catalog.Everything:
		return nil, unsupported("a privilege over one user")
	case object == collectionObject && privilege == catalog.Everything:
		privilege = "CollectionAdmin"
	case ops.NeedsCluster(privilege):
		database := cmp.Or(request.DbName, databaseOf(ctx))
		if database != catalog.DefaultDatabase && database != catalog.Everything && r.Type == milvuspb.OperatePrivilegeType_Grant {
			return nil, invalid("%s holds in every database, and cannot be granted on %.80q alone; give the database *", privilege, database)
		}
		request.DbName = catalog.Everything
	}
	request.Grantor = &milvuspb.GrantorEntity{Privilege: &milvuspb.PrivilegeEntity{Name: privilege}}
	return s.operatePrivilegeV2(ctx, request)
}

// selectGrant lists a role's grants by the present names of their collections. A request may narrow it to a database, and to an object.
func (s *server) selectGrant(ctx context.Context, r *milvuspb.SelectGrantRequest) (*milvuspb.SelectGrantResponse, error) {
	current, err := s.gateway.CurrentCatalog(ctx)
	if err != nil {
		return nil, err
	}
	role, err := current.Role(r.Entity.GetRole().GetName())
	if err != nil {
		return nil, err
	}
	wanted, reply := cmp.Or(r.Entity.DbName, catalog.Everything), &milvuspb.SelectGrantResponse{Status: success}
	for _, g := range role.Grants {
		database, collection, exists := current.NamesOf(g.Scope)
		inDatabase := wanted == catalog.Everything || database == catalog.Everything || database == wanted
		if !exists || !inDatabase || r.Entity.ObjectName != "" && r.Entity.ObjectName != collection {
			continue
		}
		object := globalObject
		if ops.IsOfCollection(g.Privilege) && g.Privilege != ops.AllPrivileges {
			object = collectionObject
		}
		reply.Entities = append(reply.Entities, &milvuspb.GrantEntity{
			Role: roleEntity(role.Name), Object: &milvuspb.ObjectEntity{Name: object}, DbName: database, ObjectName: collection,
			Grantor: &milvuspb.GrantorEntity{User: &milvuspb.UserEntity{Name: g.Grantor}, Privilege: &milvuspb.PrivilegeEntity{Name: g.Privilege}},
		})
	}
	return reply, nil
}
