package gateway

import (
	"context"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file looks up one collection's keys in another, whose keys may have another type.

// typeOfKey takes the zero key, which is both 0 and "", to be of a collection's type.
func typeOfKey(key schema.Key, def *catalog.Collection) schema.Type {
	switch {
	case key.Str != "":
		return schema.String
	case key.Int != 0:
		return schema.Int64
	}
	return def.Schema.Key.Type
}

// keysFor converts keys of any type to those of a collection, and leaves out those that it cannot have.
func keysFor(def *catalog.Collection, keys []schema.Key) (converted []schema.Key) {
	for _, key := range keys {
		from := schema.Int64
		if key.Str != "" {
			from = schema.String
		}
		if form, exists := key.Convert(from, def.Schema.Key.Type); exists {
			converted = append(converted, form)
		}
		if key == (schema.Key{}) {
			converted = append(converted, key)
		}
	}
	return converted
}

// storedKeys returns those of some keys whose rows pass a filter, at Strong snapshots.
func (g *Gateway) storedKeys(ctx context.Context, def *catalog.Collection, which *filter.Expr, keys []schema.Key) (stored []schema.Key, _ error) {
	for some := range slices.Chunk(sortedKeys(keys), comparedKeys) {
		answer, err := g.Read(ctx, def.ID, Query{Requests: []read.Request{read.Scan(which.Among(&def.Schema, some), len(some))}})
		if err != nil {
			return nil, err
		}
		for _, hit := range answer.Results[0].Hits {
			stored = append(stored, ownKey(hit.Key))
		}
	}
	return stored, nil
}

// shownKeys returns those of some keys whose rows clients can see.
func (g *Gateway) shownKeys(ctx context.Context, id catalog.ID, keys []schema.Key) ([]schema.Key, error) {
	def := g.State.Catalog().Get(id)
	if def == nil {
		return nil, ErrDropped
	}
	return g.storedKeys(ctx, def, def.Visible(g.ExpiryTime(def)), keysFor(def, keys))
}

// ownKey returns a copy that does not pin the batch which a key came from.
func ownKey(key schema.Key) schema.Key {
	key.Str = strings.Clone(key.Str)
	return key
}
