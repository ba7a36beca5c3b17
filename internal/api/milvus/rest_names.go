package milvus

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

type restAlias struct {
	inCollection
	AliasName string
}

// GetAlias lets the audit log read this request as it does those of gRPC.
func (r restAlias) GetAlias() string { return r.AliasName }

func (s *server) restCreateAlias(ctx context.Context, r restAlias) (restReply, error) {
	return done(s.createAlias(ctx, &milvuspb.CreateAliasRequest{Alias: r.AliasName, CollectionName: r.CollectionName}))
}

func (s *server) restAlterAlias(ctx context.Context, r restAlias) (restReply, error) {
	return done(s.alterAlias(ctx, &milvuspb.AlterAliasRequest{Alias: r.AliasName, CollectionName: r.CollectionName}))
}

func (s *server) restDropAlias(ctx context.Context, r restAlias) (restReply, error) {
	return done(s.dropAlias(ctx, &milvuspb.DropAliasRequest{Alias: r.AliasName}))
}

func (s *server) restDescribeAlias(ctx context.Context, r restAlias) (restReply, error) {
	reply, err := s.describeAlias(ctx, &milvuspb.DescribeAliasRequest{Alias: r.AliasName})
	return restReply{Data: record{"dbName": reply.GetDbName(), "collectionName": reply.GetCollection(), "aliasName": reply.GetAlias()}}, err
}

func (s *server) restListAliases(ctx context.Context, r inCollection) (restReply, error) {
	reply, err := s.listAliases(ctx, &milvuspb.ListAliasesRequest{CollectionName: r.CollectionName})
	return restReply{Data: append([]string{}, reply.GetAliases()...)}, err
}

func (s *server) restRename(ctx context.Context, r struct {
	inCollection
	NewCollectionName, NewDbName string
}) (restReply, error) {
	return done(s.renameCollection(ctx, &milvuspb.RenameCollectionRequest{OldName: r.CollectionName, NewName: r.NewCollectionName, NewDBName: r.NewDbName}))
}

func (s *server) restTruncate(ctx context.Context, r inCollection) (restReply, error) {
	return done(s.truncateCollection(ctx, &milvuspb.TruncateCollectionRequest{CollectionName: r.CollectionName}))
}

type restDatabase struct {
	inDatabase
	Properties object
}

func (s *server) restCreateDatabase(ctx context.Context, r restDatabase) (restReply, error) {
	return done(s.createDatabase(ctx, &milvuspb.CreateDatabaseRequest{DbName: r.DbName, Properties: r.Properties.pairs()}))
}

func (s *server) restAlterDatabase(ctx context.Context, r restDatabase) (restReply, error) {
	return done(s.alterDatabase(ctx, &milvuspb.AlterDatabaseRequest{DbName: r.DbName, Properties: r.Properties.pairs()}))
}

func (s *server) restDropDatabaseProperties(ctx context.Context, r struct {
	inDatabase
	PropertyKeys []string
}) (restReply, error) {
	return done(s.alterDatabase(ctx, &milvuspb.AlterDatabaseRequest{DbName: r.DbName, DeleteKeys: r.PropertyKeys}))
}

func (s *server) restDropDatabase(ctx context.Context, r inDatabase) (restReply, error) {
	return done(s.dropDatabase(ctx, &milvuspb.DropDatabaseRequest{DbName: r.DbName}))
}

func (s *server) restDescribeDatabase(ctx context.Context, _ inDatabase) (restReply, error) {
	reply, err := s.describeDatabase(ctx, nil)
	return restReply{Data: record{"dbName": reply.GetDbName(), "dbID": reply.GetDbID(), "properties": convert(reply.GetProperties(), pairRecord)}}, err
}

func (s *server) restListDatabases(ctx context.Context, _ inDatabase) (restReply, error) {
	reply, err := s.listDatabases(ctx, nil)
	return restReply{Data: reply.GetDbNames()}, err
}
