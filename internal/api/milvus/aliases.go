package milvus

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Names is the part of a Gateway that changes aliases, names and databases.
type Names interface {
	CreateAlias(ctx context.Context, alias, collection string, call gateway.CatalogCall) error
	AlterAlias(ctx context.Context, alias, collection string, call gateway.CatalogCall) error
	DropAlias(ctx context.Context, alias string, call gateway.CatalogCall) error
	Rename(ctx context.Context, from, to string, call gateway.CatalogCall) error
	SetSuccessor(ctx context.Context, name, successor string, call gateway.CatalogCall) error
	ForwardAgain(ctx context.Context, def *catalog.Collection, which func(successor *catalog.Collection) *filter.Expr) error
	ChangeDatabases(ctx context.Context, edit func(*catalog.Catalog) error) error
}

func (r removal) call() gateway.CatalogCall {
	return gateway.CatalogCall{ID: r.idempotencyKey(), Check: r.check}
}

// permitted has the layer judge the two collections of a call, once the gateway has found them.
func permitted(ctx context.Context, call gateway.CatalogCall, permit func(c *ops.Call, from, to *catalog.Collection) error) gateway.CatalogCall {
	call.Permit = func(from, to *catalog.Collection) error { return permit(ops.From(ctx), from, to) }
	return call
}

// aliasAndCollection returns the full names in a request that has both.
func aliasAndCollection(ctx context.Context, alias, collection string) (_, _ string, err error) {
	return fullName(ctx, alias), fullName(ctx, collection), cmp.Or(schema.CheckName("collection alias", alias), schema.CheckName("collection", collection))
}

func (s *server) createAlias(ctx context.Context, r *milvuspb.CreateAliasRequest) (*commonpb.Status, error) {
	alias, collection, err := aliasAndCollection(ctx, r.Alias, r.CollectionName)
	if err != nil {
		return nil, err
	}
	return success, s.guardAddition(ctx, fmt.Sprintf("create alias %s %s", alias, collection), func(attempt addition) error {
		check := func(_ uint64, earlier []catalog.Drop) error { return attempt.check(earlier) }
		return s.gateway.CreateAlias(ctx, alias, collection, permitted(ctx, gateway.CatalogCall{Check: check}, s.layer.PermitHeir))
	})
}

func (s *server) alterAlias(ctx context.Context, r *milvuspb.AlterAliasRequest) (*commonpb.Status, error) {
	alias, collection, err := aliasAndCollection(ctx, r.Alias, r.CollectionName)
	if err != nil {
		return nil, err
	}
	return success, s.guardRemoval(ctx, fmt.Sprintf("alter alias %s %s", alias, collection), func(attempt removal) error {
		return s.gateway.AlterAlias(ctx, alias, collection, permitted(ctx, attempt.call(), s.layer.PermitHeir))
	})
}

func (s *server) dropAlias(ctx context.Context, r *milvuspb.DropAliasRequest) (*commonpb.Status, error) {
	if err := schema.CheckName("collection alias", r.Alias); err != nil {
		return nil, err
	}
	return success, s.guardRemoval(ctx, "drop alias "+r.Alias, func(attempt removal) error {
		return s.gateway.DropAlias(ctx, fullName(ctx, r.Alias), attempt.call())
	})
}

func (s *server) describeAlias(ctx context.Context, r *milvuspb.DescribeAliasRequest) (*milvuspb.DescribeAliasResponse, error) {
	c, err := s.described(ctx, r.Alias)
	if errors.Is(err, failure.NotFound) || err == nil && c.declared.Name == r.Alias {
		return nil, gateway.NoAliasError(r.Alias)
	}
	if err != nil {
		return nil, err
	}
	return &milvuspb.DescribeAliasResponse{Status: success, DbName: databaseOf(ctx), Alias: r.Alias, Collection: c.declared.Name}, nil
}

// listAliases lists those of one collection, or else of the whole database.
func (s *server) listAliases(ctx context.Context, r *milvuspb.ListAliasesRequest) (*milvuspb.ListAliasesResponse, error) {
	reply := &milvuspb.ListAliasesResponse{Status: success, DbName: databaseOf(ctx), CollectionName: r.CollectionName}
	if r.CollectionName != "" {
		c, err := s.described(ctx, r.CollectionName)
		if err == nil {
			reply.Aliases = aliasesOf(c.Collection)
		}
		return reply, err
	}
	all, err := s.collectionsInDatabase(ctx)
	for _, def := range all {
		reply.Aliases = append(reply.Aliases, aliasesOf(def)...)
	}
	return reply, err
}

func aliasesOf(def *catalog.Collection) []string { return convert(def.Naming.Aliases, localName) }

func (s *server) renameCollection(ctx context.Context, r *milvuspb.RenameCollectionRequest) (*commonpb.Status, error) {
	database := cmp.Or(r.NewDBName, databaseOf(ctx))
	if err := cmp.Or(schema.CheckName("collection", r.OldName), schema.CheckName("collection", r.NewName), schema.CheckName("database", database)); err != nil {
		return nil, err
	}
	from, to := fullName(ctx, r.OldName), catalog.JoinName(database, r.NewName)
	return success, s.guardRemoval(ctx, fmt.Sprintf("rename %s %s", from, to), func(attempt removal) error {
		return s.gateway.Rename(ctx, from, to, permitted(ctx, attempt.call(), s.layer.PermitHeir))
	})
}

// successorProperty names a collection that also gets this one's deletes and bans. See docs/guide/aliases.md.
const successorProperty = "tidewater.forward_takedowns_to"

// alterSuccessor sets or drops successorProperty.
func (s *server) alterSuccessor(ctx context.Context, r *milvuspb.AlterCollectionRequest) error {
	if len(r.Properties)+len(r.DeleteKeys) > 1 {
		return invalid("the property %s must be set or dropped in a call of its own", successorProperty)
	}
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return err
	}
	successor, set := propertyIn(r.Properties, successorProperty)
	if set {
		if err := schema.CheckName("collection", successor); err != nil {
			return err
		}
		if err := s.layer.PermitFor(ops.From(ctx), ops.Delete, successor, s.gateway.CachedCatalog().Resolve(fullName(ctx, successor))); err != nil {
			return err
		}
		successor = fullName(ctx, successor)
	}
	return s.guardRemoval(ctx, fmt.Sprintf("forward %s %s", r.CollectionName, successor), func(attempt removal) error {
		return s.gateway.SetSuccessor(ctx, c.Collection.Name, successor, permitted(ctx, attempt.call(), s.layer.PermitSuccessor))
	})
}

// forwardAgain ends a delete by filter. If the filter has no meaning in the successor, a forward that was lost is left to the switch.
func (s *server) forwardAgain(ctx context.Context, c *collection, r *milvuspb.DeleteRequest) error {
	if c.Naming.Successor == 0 {
		return nil
	}
	return s.gateway.ForwardAgain(ctx, c.Collection, func(def *catalog.Collection) *filter.Expr { return s.filterIn(ctx, def, r) })
}

// filterIn returns a delete's filter as a successor reads it, or nil if it has no meaning there.
func (s *server) filterIn(ctx context.Context, def *catalog.Collection, r *milvuspb.DeleteRequest) *filter.Expr {
	next, err := s.collections.get(def, newCollection)
	if err == nil && r.PartitionName != "" {
		next, err = next.writing(r.PartitionName)
	}
	if err != nil {
		return nil
	}
	which, err := s.filter(ctx, next, r.Expr, r.ExprTemplateValues)
	if err != nil {
		return nil
	}
	return next.inTarget(which)
}

// describedProperties adds successorProperty, which is stored as an ID, to the declared ones, if the caller may know of the successor.
func (s *server) describedProperties(ctx context.Context, c *collection) []*commonpb.KeyValuePair {
	if c.Naming.Successor == 0 {
		return c.declared.Properties
	}
	successor := s.gateway.Catalog(ctx).Get(c.Naming.Successor)
	if successor == nil || !s.layer.Has(ops.From(ctx), ops.Describe|ops.ShowCollections, successor) {
		return c.declared.Properties
	}
	return append([]*commonpb.KeyValuePair{{Key: successorProperty, Value: localName(successor.Name)}}, c.declared.Properties...)
}

// writeTarget is what a write's request says about where it goes.
type writeTarget struct {
	name, namespace, partition string
	rows                       *sentRows
}

// writeTo runs a write against the collection that has a name. If the name passes to another collection
// meanwhile, or the definition changes, it decodes and runs the write again, as an attempt of the same age.
func (s *server) writeTo(ctx context.Context, to writeTarget, write func(context.Context, *collection, writeCall) (*milvuspb.MutationResult, error)) (*milvuspb.MutationResult, error) {
	const maxMoves = 4
	c, call, err := s.writable(ctx, to.name, to.namespace, to.partition)
	defer call.leave()
	mark, partly := ops.From(ctx).Mark(), false
	for moves := 0; err == nil; {
		var result *milvuspb.MutationResult
		ctx = gateway.Decoded(ctx, c.fullName, c.Collection)
		result, err = write(ctx, c, call)
		if err == nil {
			return result, nil
		}
		if isUnfit(err) {
			err = cmp.Or(s.checkCurrent(ctx, c), err)
		}
		moved := errors.Is(err, gateway.ErrNameMoved) && moves < maxMoves
		if moved {
			moves++
		}
		if moved || errors.Is(err, gateway.ErrDecodeAgain) && ctx.Err() == nil {
			if errors.Is(err, failure.Unknown) {
				ctx, partly = gateway.Resumed(ctx), true
			}
			ops.From(ctx).Rewind(mark)
			c, err = s.target(ctx, to.name, to.partition)
		}
	}
	if code := failure.CodeOf(err); partly && code != failure.Unknown && code != failure.Internal {
		err = failure.Unknown.Errorf("some of the write may have applied before %q was altered or passed to another collection, and then: %v", to.name, err)
	}
	call.onRecord = call.onRecord || s.appliedWhileItFitted(ctx, to, call.Age, err)
	return nil, err
}

// checkCurrent returns ops.ErrRedefined if c has been replaced. It is for a refusal, which never reaches the logs.
func (s *server) checkCurrent(ctx context.Context, c *collection) error {
	current, err := s.described(ctx, c.Name)
	if err == nil && (current.ID != c.ID || current.Epoch != c.Epoch) {
		return ops.ErrRedefined
	}
	return err
}
