package client

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

// CreateAlias gives a collection a second name, by which it can be opened.
func (c *Client) CreateAlias(ctx context.Context, alias, collection string) error {
	return c.call(c.dated(ctx), "CreateAlias", once, &milvuspb.CreateAliasRequest{Alias: alias, CollectionName: collection}, &commonpb.Status{})
}

// AlterAlias switches an alias to another collection, which first gets its bans. Sessions that were opened by the alias follow it.
func (c *Client) AlterAlias(ctx context.Context, alias, collection string) error {
	return c.call(c.dated(ctx), "AlterAlias", once, &milvuspb.AlterAliasRequest{Alias: alias, CollectionName: collection}, &commonpb.Status{})
}

// DropAlias removes an alias, if it exists.
func (c *Client) DropAlias(ctx context.Context, alias string) error {
	return c.call(c.dated(ctx), "DropAlias", once, &milvuspb.DropAliasRequest{Alias: alias}, &commonpb.Status{})
}

// Aliases returns a collection's aliases or, for an empty name, those of the whole database.
func (c *Client) Aliases(ctx context.Context, collection string) ([]string, error) {
	var reply milvuspb.ListAliasesResponse
	err := c.call(ctx, "ListAliases", reads, &milvuspb.ListAliasesRequest{CollectionName: collection}, &reply)
	return reply.Aliases, err
}

// Rename changes a collection's name. Sessions that were opened by the old name do not follow it.
func (c *Client) Rename(ctx context.Context, from, to string) error {
	return c.call(c.dated(ctx), "RenameCollection", once, &milvuspb.RenameCollectionRequest{OldName: from, NewName: to}, &commonpb.Status{})
}

// ForwardTakedowns has every later delete and ban in one collection apply in another too, and gives that one the earlier bans.
// An empty successor ends the forwarding.
func (c *Client) ForwardTakedowns(ctx context.Context, collection, successor string) error {
	const property = "tidewater.forward_takedowns_to"
	request := &milvuspb.AlterCollectionRequest{CollectionName: collection, Properties: pairs(property, successor)}
	if successor == "" {
		request.Properties, request.DeleteKeys = nil, []string{property}
	}
	return c.call(c.dated(ctx), "AlterCollection", once, request, &commonpb.Status{})
}

// Truncate deletes every row, in every partition, as DeleteWhere would.
func (c *Client) Truncate(ctx context.Context, collection string) error {
	return c.call(c.dated(ctx), "TruncateCollection", once, &milvuspb.TruncateCollectionRequest{CollectionName: collection}, &milvuspb.TruncateCollectionResponse{})
}

// Database returns a client whose collections and aliases are those of another database. It shares c's connections.
func (c *Client) Database(name string) *Client {
	other := &Client{gateways: c.gateways, clock: c.clock, database: name}
	other.current.Store(c.current.Load())
	return other
}

// CreateDatabase adds a namespace for collections and aliases.
func (c *Client) CreateDatabase(ctx context.Context, name string) error {
	return c.call(c.dated(ctx), "CreateDatabase", once, &milvuspb.CreateDatabaseRequest{DbName: name}, &commonpb.Status{})
}

// DropDatabase removes a database, if it exists. It must be empty.
func (c *Client) DropDatabase(ctx context.Context, name string) error {
	return c.call(c.dated(ctx), "DropDatabase", once, &milvuspb.DropDatabaseRequest{DbName: name}, &commonpb.Status{})
}

// Databases returns the names of the databases.
func (c *Client) Databases(ctx context.Context) ([]string, error) {
	var reply milvuspb.ListDatabasesResponse
	err := c.call(ctx, "ListDatabases", reads, &milvuspb.ListDatabasesRequest{}, &reply)
	return reply.DbNames, err
}
