// Package catalog lists the collections: their schemas, and which stream nodes
// hold their shards.
//
// Invariant: a catalog is immutable, and version n+1 is published by
// put-if-absent in the object store by whoever has read version n.
package catalog

import (
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/vector"
)

// ID identifies a collection. It is the version of the catalog that created the
// collection, and so is never used again.
type ID uint64

// Catalog is one version of the list. Version 0 is empty.
type Catalog struct {
	Version     uint64
	Collections []*Collection // by rising ID
	// Drained are the nodes that an operator wants to hold nothing.
	Drained []transport.Addr
	// FailedDisks are the stream nodes that last reported that they cannot write their logs.
	FailedDisks []transport.Addr
}

// Collection is one collection's definition.
type Collection struct {
	ID     ID
	Name   string
	Schema schema.Schema
	// Metric is L2 until the first index on the vector field sets it.
	Metric vector.Metric
	// Indexed names the fields whose scalar indexes are made before a filter needs them.
	Indexed []string `json:",omitempty"`
	Shards  []Shard
	// Notes holds what the public API must remember and repeat to clients, such
	// as index names. Nothing else reads it.
	Notes map[string]string `json:",omitempty"`
}

// Shard says where one log lives.
type Shard struct {
	// Founders are the replicas with which the log began. They never change.
	Founders []transport.Addr
	// Members are the replicas that it should have now.
	Members []transport.Addr
}

// ShardID identifies one shard of one collection.
type ShardID struct {
	Collection ID
	Index      int
}

// Folder returns where the collection's objects are kept in the store.
func (id ID) Folder() string { return fmt.Sprintf("collections/%d/", id) }

// ShardName returns the name by which operators know shard i.
func (c *Collection) ShardName(i int) string { return fmt.Sprintf("%s/%d", c.Name, i) }

// Named returns the collection with that name, or nil.
func (c *Catalog) Named(name string) *Collection {
	for _, collection := range c.Collections {
		if collection.Name == name {
			return collection
		}
	}
	return nil
}

// Get returns the collection with that ID, or nil.
func (c *Catalog) Get(id ID) *Collection {
	for _, collection := range c.Collections {
		if collection.ID == id {
			return collection
		}
	}
	return nil
}

// Drains reports whether a node is among the Drained.
func (c *Catalog) Drains(node transport.Addr) bool { return slices.Contains(c.Drained, node) }

// DiskFailed reports whether a node is among the FailedDisks.
func (c *Catalog) DiskFailed(node transport.Addr) bool { return slices.Contains(c.FailedDisks, node) }

// Dropped reports whether the collection once existed and is now gone for good.
// A collection that is merely newer than c has not been dropped.
func (c *Catalog) Dropped(id ID) bool { return uint64(id) <= c.Version && c.Get(id) == nil }
