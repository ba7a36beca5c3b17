package milvus

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

// secret is text that never reaches the audit log.
type secret string

func (secret) MarshalJSON() ([]byte, error) { return []byte(`""`), nil }

type restUser struct {
	inDatabase
	UserName string
}

type restRole struct {
	inDatabase
	RoleName string
}

func (s *server) restCreateUser(ctx context.Context, r struct {
	restUser
	Password secret
}) (restReply, error) {
	return done(s.createUser(ctx, r.UserName, string(r.Password)))
}

func (s *server) restUpdatePassword(ctx context.Context, r struct {
	restUser
	Password, NewPassword secret
}) (restReply, error) {
	return done(s.changePassword(ctx, r.UserName, string(r.Password), string(r.NewPassword)))
}

func (s *server) restDropUser(ctx context.Context, r restUser) (restReply, error) {
	return done(s.dropUser(ctx, &milvuspb.DeleteCredentialRequest{Username: r.UserName}))
}

func (s *server) restListUsers(ctx context.Context, _ inDatabase) (restReply, error) {
	reply, err := s.listUsers(ctx, nil)
	return restReply{Data: reply.GetUsernames()}, err
}

func (s *server) restDescribeUser(ctx context.Context, r restUser) (restReply, error) {
	if err := checkAccessName("user", r.UserName); err != nil {
		return restReply{}, err
	}
	reply, err := s.selectUser(ctx, &milvuspb.SelectUserRequest{User: &milvuspb.UserEntity{Name: r.UserName}, IncludeRoleInfo: true})
	roles := []string{}
	for _, result := range reply.GetResults() {
		roles = convert(result.Roles, (*milvuspb.RoleEntity).GetName)
	}
	return restReply{Data: roles}, err
}

type restMembership struct {
	restUser
	RoleName string
}

func (s *server) restUserRole(how milvuspb.OperateUserRoleType) func(context.Context, restMembership) (restReply, error) {
	return func(ctx context.Context, r restMembership) (restReply, error) {
		return done(s.operateUserRole(ctx, &milvuspb.OperateUserRoleRequest{Username: r.UserName, RoleName: r.RoleName, Type: how}))
	}
}

func (s *server) restCreateRole(ctx context.Context, r restRole) (restReply, error) {
	return done(s.createRole(ctx, &milvuspb.CreateRoleRequest{Entity: roleEntity(r.RoleName)}))
}

func (s *server) restDropRole(ctx context.Context, r restRole) (restReply, error) {
	return done(s.dropRole(ctx, &milvuspb.DropRoleRequest{RoleName: r.RoleName}))
}

func (s *server) restListRoles(ctx context.Context, _ inDatabase) (restReply, error) {
	reply, err := s.selectRole(ctx, &milvuspb.SelectRoleRequest{})
	return restReply{Data: convert(reply.GetResults(), func(r *milvuspb.RoleResult) string { return r.Role.Name })}, err
}

func (s *server) restDescribeRole(ctx context.Context, r restRole) (restReply, error) {
	reply, err := s.selectGrant(ctx, &milvuspb.SelectGrantRequest{Entity: &milvuspb.GrantEntity{Role: roleEntity(r.RoleName), DbName: r.DbName}})
	return restReply{Data: convert(reply.GetEntities(), func(e *milvuspb.GrantEntity) record {
		return record{
			"dbName": e.DbName, "objectType": e.Object.Name, "objectName": e.ObjectName, "privilege": e.Grantor.Privilege.Name, "grantor": e.Grantor.User.Name,
		}
	})}, err
}

type restPrivilege struct {
	restRole
	Privilege string
}

func (r restPrivilege) grantor() *milvuspb.GrantorEntity {
	return &milvuspb.GrantorEntity{Privilege: &milvuspb.PrivilegeEntity{Name: r.Privilege}}
}

type restGrant struct {
	restPrivilege
	ObjectType, ObjectName string
}

func (s *server) restOperatePrivilege(how milvuspb.OperatePrivilegeType) func(context.Context, restGrant) (restReply, error) {
	return func(ctx context.Context, r restGrant) (restReply, error) {
		return done(s.operatePrivilege(ctx, &milvuspb.OperatePrivilegeRequest{Type: how, Entity: &milvuspb.GrantEntity{
			Role: roleEntity(r.RoleName), Object: &milvuspb.ObjectEntity{Name: r.ObjectType}, ObjectName: r.ObjectName, DbName: r.DbName, Grantor: r.grantor(),
		}}))
	}
}

type restGrantV2 struct {
	restPrivilege
	CollectionName string
}

func (s *server) restOperatePrivilegeV2(how milvuspb.OperatePrivilegeType) func(context.Context, restGrantV2) (restReply, error) {
	return func(ctx context.Context, r restGrantV2) (restReply, error) {
		return done(s.operatePrivilegeV2(ctx, &milvuspb.OperatePrivilegeV2Request{
			Type: how, Role: roleEntity(r.RoleName), Grantor: r.grantor(), DbName: r.DbName, CollectionName: r.CollectionName,
		}))
	}
}
