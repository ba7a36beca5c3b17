package milvus

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func databaseOf(ctx context.Context) string { return ops.From(ctx).DatabaseName() }

// fullName returns the name by which the gateway knows a collection or an alias of the call's database.
func fullName(ctx context.Context, name string) string { return ops.From(ctx).FullName(name) }

// localName is the reverse of fullName.
func localName(full string) string {
	_, name := catalog.SplitName(full)
	return name
}

// collectionsInDatabase leaves out those that the caller may not know of.
func (s *server) collectionsInDatabase(ctx context.Context) ([]*catalog.Collection, error) {
	current, err := s.gateway.CurrentCatalog(ctx)
	if err != nil {
		return nil, err
	}
	_, err = current.Database(databaseOf(ctx))
	call := ops.From(ctx)
	return slices.DeleteFunc(current.In(databaseOf(ctx)), func(def *catalog.Collection) bool { return !s.layer.Allows(call, def) }), err
}

// The properties of a database.
const (
	maxCollectionsProperty = "database.max.collections"
	replicasProperty       = "database.replica.number" // As in a load, it is met if it is no more than the two copies that there are.
	denyWritesProperty     = "database.force.deny.writing"
	denyReadsProperty      = "database.force.deny.reading"
)

// setDatabaseProperties sets some properties and drops others.
func setDatabaseProperties(d *catalog.Database, set []*commonpb.KeyValuePair, drop []string) error {
	d.Properties = maps.Collect(maps.All(d.Properties)) // a copy, never nil
	for _, key := range drop {
		delete(d.Properties, key)
		if key == maxCollectionsProperty {
			d.MaxCollections = nil
		}
	}
	for _, p := range set {
		value := param{p.Key, p.Value}
		var err error
		switch {
		case len(p.Value) > 20:
			err = invalid("the value of the database property %.80q is too long", p.Key)
		case p.Key == maxCollectionsProperty:
			var limit int64
			limit, err = value.integer(0, math.MaxInt32)
			d.MaxCollections = new(int(limit))
		case p.Key == replicasProperty:
			_, err = value.integer(0, 2)
		case (p.Key == denyWritesProperty || p.Key == denyReadsProperty) && isOff(p.Value):
		default:
			err = unsupported("the database property %.80q", p.Key)
		}
		if err != nil {
			return err
		}
		d.Properties[p.Key] = p.Value
	}
	return nil
}

func (s *server) createDatabase(ctx context.Context, r *milvuspb.CreateDatabaseRequest) (*commonpb.Status, error) {
	database := catalog.Database{Name: r.DbName, Created: hlc.At(failpoint.Wall())}
	if err := cmp.Or(schema.CheckName("database", r.DbName), setDatabaseProperties(&database, r.Properties, nil)); err != nil {
		return nil, err
	}
	return success, s.guardAddition(ctx, "create database", func(attempt addition) error {
		return s.gateway.ChangeDatabases(ctx, func(c *catalog.Catalog) error {
			return cmp.Or(c.CreateDatabase(database), attempt.check(c.DatabaseDrops(r.DbName)))
		})
	})
}

// dropDatabase succeeds if there is no such database, as in Milvus.
func (s *server) dropDatabase(ctx context.Context, r *milvuspb.DropDatabaseRequest) (*commonpb.Status, error) {
	if err := schema.CheckName("database", r.DbName); err != nil {
		return nil, err
	}
	return success, s.guardRemoval(ctx, "drop database", func(attempt removal) error {
		return s.gateway.ChangeDatabases(ctx, func(c *catalog.Catalog) error {
			if database, err := c.Database(r.DbName); err == nil && r.DbName != catalog.DefaultDatabase {
				if err := attempt.check(database.ID-1, c.DatabaseDrops(r.DbName)); err != nil {
					return err
				}
			}
			return c.DropDatabase(r.DbName, attempt.idempotencyKey())
		})
	})
}

func (s *server) alterDatabase(ctx context.Context, r *milvuspb.AlterDatabaseRequest) (*commonpb.Status, error) {
	if err := cmp.Or(schema.CheckName("database", r.DbName), checkAlteration(r.Properties, r.DeleteKeys)); err != nil {
		return nil, err
	}
	return success, s.guardRemoval(ctx, "alter database "+alterationText(r.Properties, r.DeleteKeys), func(attempt removal) error {
		return s.gateway.ChangeDatabases(ctx, func(c *catalog.Catalog) error {
			return c.AlterDatabase(r.DbName, func(d *catalog.Database) error {
				before := *d
				if err := setDatabaseProperties(d, r.Properties, r.DeleteKeys); err != nil || !c.Allows(compat.Fenced) {
					return err
				}
				return attempt.recordInDatabase(before, d, alteredKeys(r.Properties, r.DeleteKeys), c.Version)
			})
		})
	})
}

// recordInDatabase checks the change of each property against the last call that set it, and takes that call's place.
func (r removal) recordInDatabase(before catalog.Database, d *catalog.Database, keys []string, version uint64) error {
	d.LastSet = maps.Collect(maps.All(d.LastSet))
	for _, key := range []string{maxCollectionsProperty, replicasProperty, denyWritesProperty, denyReadsProperty} {
		if slices.Contains(keys, key) {
			d.LastSet[key] = catalog.Drop{Name: key, Version: version, Call: r.idempotencyKey()}
		}
		if d.Properties[key] == before.Properties[key] {
			continue
		}
		var earlier []catalog.Drop
		if last, ok := before.LastSet[key]; ok {
			earlier = append(earlier, last)
		}
		if err := r.check(max(d.ID-1, before.LastSet[key].Version), earlier); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) describeDatabase(ctx context.Context, _ *milvuspb.DescribeDatabaseRequest) (*milvuspb.DescribeDatabaseResponse, error) {
	current, err := s.gateway.CurrentCatalog(ctx)
	if err != nil {
		return nil, err
	}
	d, err := current.Database(databaseOf(ctx))
	reply := &milvuspb.DescribeDatabaseResponse{Status: success, DbName: d.Name, DbID: int64(d.ID), CreatedTimestamp: uint64(d.Created)}
	for _, key := range slices.Sorted(maps.Keys(d.Properties)) {
		reply.Properties = append(reply.Properties, &commonpb.KeyValuePair{Key: key, Value: d.Properties[key]})
	}
	return reply, err
}

func (s *server) listDatabases(ctx context.Context, _ *milvuspb.ListDatabasesRequest) (*milvuspb.ListDatabasesResponse, error) {
	current, err := s.gateway.CurrentCatalog(ctx)
	if err != nil {
		return nil, err
	}
	reply := &milvuspb.ListDatabasesResponse{Status: success}
	for _, d := range current.AllDatabases() {
		if !s.layer.AllowsDatabase(ops.From(ctx), d.Name) {
			continue
		}
		reply.DbNames, reply.DbIds = append(reply.DbNames, d.Name), append(reply.DbIds, int64(d.ID))
		reply.CreatedTimestamp = append(reply.CreatedTimestamp, uint64(d.Created))
	}
	return reply, nil
}
