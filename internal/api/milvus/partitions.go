package milvus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// defaultBuckets is how many partitions a partition key makes, as in Milvus.
const defaultBuckets = 16

// defineKeys notes a new collection's partition key and clustering key.
func defineKeys(def *catalog.Collection, declared *schemapb.CollectionSchema, partitions int64) error {
	for _, f := range declared.Fields {
		if f.IsClusteringKey {
			if def.ClusteringKey != "" {
				return invalid("a collection can have one clustering key at most")
			}
			def.ClusteringKey = f.Name
		}
		switch {
		case !f.IsPartitionKey:
		case def.Keyed():
			return invalid("a collection can have one partition key at most")
		case f.IsPrimaryKey || f.Nullable || f.DataType != schemapb.DataType_Int64 && f.DataType != schemapb.DataType_VarChar:
			return invalid("partition key %q must be an Int64 or a VarChar that is neither nullable nor the primary key", f.Name)
		case partitions < 0 || partitions > catalog.MaxPartitions:
			return invalid("num_partitions is %d, outside 1 to %d", partitions, catalog.MaxPartitions)
		default:
			def.PartitionKey = catalog.PartitionKey{Field: f.Name, Buckets: int(cmp.Or(partitions, defaultBuckets))}
		}
	}
	if partitions > 1 && !def.Keyed() {
		return invalid("num_partitions needs a field that is the partition key")
	}
	return nil
}

// checkPartitionName allows what a field's name may have, and also hyphens and a digit at the start.
func checkPartitionName(name string) error {
	if name == "" || name[0] == '-' || schema.CheckName("partition", "_"+strings.ReplaceAll(name[1:], "-", "_")) != nil ||
		schema.CheckName("partition", "_"+name[:1]) != nil {
		return invalid("partition name %.80q must be 1 to %d letters, digits, underscores and hyphens, and not start with a hyphen", name, schema.MaxName)
	}
	return nil
}

// partitions returns the partitions that a call names. SDKs send an empty name for none.
func (c *collection) partitions(names []string) (named []catalog.Partition, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	if len(names) > catalog.MaxPartitions {
		return nil, invalid("the call names over %d partitions", catalog.MaxPartitions)
	}
	all := c.AllPartitions()
	for _, name := range names {
		if i := slices.IndexFunc(all, func(p catalog.Partition) bool { return p.Name == name }); i >= 0 {
			named = append(named, all[i])
		} else if name != "" {
			return nil, coded{invalid("partition not found[partition=%.80s] in collection %q", name, c.Name), partitionNotFound}
		}
	}
	return named, nil
}

func isReleased(p catalog.Partition) bool      { return p.Released }
func partitionName(p catalog.Partition) string { return p.Name }

func (s *server) createPartition(ctx context.Context, r *milvuspb.CreatePartitionRequest) (*commonpb.Status, error) {
	if err := checkPartitionName(r.PartitionName); err != nil {
		return nil, err
	}
	return success, s.guardAddition(ctx, fmt.Sprintf("create partition %q %q", r.CollectionName, r.PartitionName), func(attempt addition) error {
		return s.alter(ctx, r.CollectionName, func(c *collection) error {
			_, existed := c.Partition(r.PartitionName)
			if err := c.CreatePartition(r.PartitionName, failpoint.Wall()); err != nil || existed {
				return err
			}
			return attempt.check(c.DropsOfPartition(r.PartitionName))
		})
	})
}

// dropPartition returns once every row has been deleted. It succeeds if there is no such partition, as in Milvus.
func (s *server) dropPartition(ctx context.Context, r *milvuspb.DropPartitionRequest) (*commonpb.Status, error) {
	if err := checkPartitionName(r.PartitionName); err != nil {
		return nil, err
	}
	request := fmt.Sprintf("drop partition %q %q", r.CollectionName, r.PartitionName)
	return success, s.guardRemoval(ctx, request, func(attempt removal) error {
		var id catalog.ID
		var noted partitionDrop
		var note func()
		drop := func(c *collection) error {
			id = c.ID
			p, _ := c.Partition(r.PartitionName)
			found, err := c.DropPartition(r.PartitionName)
			if !found {
				return err
			}
			c.RecordPartitionDrop(r.PartitionName)
			if s.gateway.Allows(compat.Audited) {
				c.NoteDropCause(p.ID, string(audit.CauseOf(ctx, auth.CallerOf(ctx)).As(audit.DropPartition)))
			}
			if err := attempt.recordOf(c, catalog.PartitionDrop, p.CreatedIn); err != nil {
				return err
			}
			if due := (partitionDrop{c.ID, c.Naming.Successor, p.ID}); due != noted {
				noted, note = due, func() { s.noteDroppedPartition(ctx, c.Collection, p) }
				return errDropNotNoted
			}
			return nil
		}
		err := s.alter(ctx, r.CollectionName, drop)
		for errors.Is(err, errDropNotNoted) {
			note()
			err = s.alter(ctx, r.CollectionName, drop)
		}
		if err != nil && !errors.Is(err, errAlreadyApplied) { // An earlier attempt may not have finished its purge.
			return err
		}
		if err := s.gateway.Purge(ctx, id); err != nil {
			return failure.Unknown.Errorf("the drop has begun and will finish by itself, but some rows are not yet deleted: %v", err)
		}
		return nil
	})
}

// errDropNotNoted abandons an edit that would drop a partition. The note must come first, since a drop that the catalog has
// finishes without this gateway. It may wait for the store, and an edit that did so would lose every race with other edits.
var errDropNotNoted = errors.New("the drop of the partition has not been noted")

// partitionDrop is what the note of a drop depends on.
type partitionDrop struct {
	collection, successor catalog.ID
	partition             int64
}

// noteDroppedPartition extends a drop to the rows that a restore held, which its purge cannot find.
func (s *server) noteDroppedPartition(ctx context.Context, def *catalog.Collection, p catalog.Partition) {
	s.gateway.NoteDeleteByFilter(ctx, def, def.InPartitions([]catalog.Partition{p}))
	s.gateway.NoteForwardedFilter(ctx, def, func(next *catalog.Collection) *filter.Expr {
		namesake, found := next.Partition(p.Name)
		if !found || next.Keyed() {
			return nil
		}
		return next.InPartitions([]catalog.Partition{namesake})
	})
}

func (s *server) hasPartition(ctx context.Context, r *milvuspb.HasPartitionRequest) (*milvuspb.BoolResponse, error) {
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return nil, err
	}
	_, found := c.Partition(r.PartitionName)
	return &milvuspb.BoolResponse{Status: success, Value: found}, checkPartitionName(r.PartitionName)
}

func (s *server) showPartitions(ctx context.Context, r *milvuspb.ShowPartitionsRequest) (*milvuspb.ShowPartitionsResponse, error) {
	c, err := s.described(ctx, r.CollectionName)
	if err != nil {
		return nil, err
	}
	shown, err := c.partitions(r.PartitionNames)
	if shown == nil {
		shown = c.AllPartitions()
	}
	reply := &milvuspb.ShowPartitionsResponse{Status: success}
	for _, p := range shown {
		id, created, percent := p.ID, hlc.At(time.UnixMicro(p.ID)), int64(100)
		if p.ID < catalog.MaxPartitions { // It is as old as its collection.
			id, created = int64(c.ID)+p.ID, c.created
		}
		if c.Released || p.Released {
			percent = 0
		}
		reply.PartitionNames, reply.PartitionIDs = append(reply.PartitionNames, p.Name), append(reply.PartitionIDs, id)
		reply.CreatedTimestamps = append(reply.CreatedTimestamps, uint64(created))
		reply.CreatedUtcTimestamps = append(reply.CreatedUtcTimestamps, uint64(created.Time().UnixMilli()))
		reply.InMemoryPercentages = append(reply.InMemoryPercentages, percent)
	}
	return reply, err
}

func (s *server) partitionStatistics(ctx context.Context, r *milvuspb.GetPartitionStatisticsRequest) (*milvuspb.GetPartitionStatisticsResponse, error) {
	if err := checkPartitionName(r.PartitionName); err != nil {
		return nil, err
	}
	rows, err := s.liveRows(ctx, r.CollectionName, r.PartitionName)
	stats := []*commonpb.KeyValuePair{{Key: "row_count", Value: strconv.FormatInt(rows, 10)}}
	return &milvuspb.GetPartitionStatisticsResponse{Status: success, Stats: stats}, err
}

func (s *server) loadPartitions(ctx context.Context, r *milvuspb.LoadPartitionsRequest) (*commonpb.Status, error) {
	if err := checkPlacement(r.ReplicaNumber, r.ResourceGroups); err != nil {
		return nil, err
	}
	return success, s.guardAddition(ctx, fmt.Sprintf("load %q %q", r.CollectionName, r.PartitionNames), func(attempt addition) error {
		return s.setReleased(ctx, r.CollectionName, r.PartitionNames, false, attempt.checkLast)
	})
}

func (s *server) releasePartitions(ctx context.Context, r *milvuspb.ReleasePartitionsRequest) (*commonpb.Status, error) {
	return success, s.guardRemoval(ctx, fmt.Sprintf("release %q %q", r.CollectionName, r.PartitionNames), func(attempt removal) error {
		return s.setReleased(ctx, r.CollectionName, r.PartitionNames, true, attempt.record)
	})
}

func (s *server) setReleased(ctx context.Context, name string, partitions []string, released bool, check func(*collection, catalog.Removal) error) error {
	return s.alter(ctx, name, func(c *collection) error {
		named, err := c.partitions(partitions)
		switch {
		case c.Keyed():
			return catalog.ErrKeyed
		case len(named) == 0:
			return cmp.Or(err, invalid("name a partition"))
		case c.setReleased(partitions, released):
			return check(c, catalog.Release)
		}
		return nil
	})
}

// stateOf returns whether all of some partitions are loaded or, if there are none, whether the collection is.
func (c *collection) stateOf(partitions []string) (commonpb.LoadState, error) {
	named, err := c.partitions(partitions)
	if slices.ContainsFunc(named, isReleased) {
		return commonpb.LoadState_LoadStateNotLoad, nil
	}
	return c.loadState(), err
}

func (c *collection) setReleased(names []string, released bool) (changed bool) {
	c.touchLoaded(names)
	return c.SetReleased(names, released)
}

// touchLoaded is touch for whether some partitions are loaded.
func (c *collection) touchLoaded(names []string) {
	c.touch(convert(names, catalog.LoadedPart)...)
}
