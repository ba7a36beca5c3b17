package milvus

import (
	"bytes"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Every attempt at a call must have the same hash in a collection, however that is altered
// between them, and in every release. The hashes go by its name, since a retry can reach a later collection that has it.

// hashKeys hashes a list of keys in a collection.
func hashKeys(c *collection, keys []schema.Key) uint64 {
	hash := xxhash.Sum64String(c.fullName)
	for _, key := range keys {
		hash = codec.Mix(hash + key.Hash())
	}
	return hash
}

// hashTarget adds the name of the partition that a write names to its hash.
func hashTarget(c *collection, hash uint64) uint64 {
	if c.target == nil || c.target[0].ID == 0 {
		return hash
	}
	return codec.Mix(hash + xxhash.Sum64String(c.target[0].Name))
}

// hashRows hashes the rows of an insert into a collection.
func hashRows(c *collection, rows *schema.Rows) uint64 {
	hash := hashTarget(c, codec.Mix(hashKeys(c, rows.Keys)+xxhash.Sum64(codec.FloatBytes(rows.Vectors))))
	extended := slices.ContainsFunc(c.Schema.Attrs, func(f schema.Field) bool { return f.Backfill != nil })
	var values []schema.Value
	var scratch []byte
	for _, attrs := range rows.Attrs {
		if extended { // Leave out a partition's ID, and the defaults of added fields.
			values = slices.AppendSeq(values[:0], schema.Value{Bytes: attrs}.Elements()) // A row is encoded as an array is.
			for i := range values {
				scratch = schema.AppendAttrs(scratch[:0], values[i:i+1])
				if f := &c.Schema.Attrs[i]; f.Hidden() || bytes.Equal(scratch, f.Backfill) {
					values[i] = schema.Value{}
				}
			}
			scratch = schema.AppendAttrs(scratch[:0], values)
			attrs = scratch
		}
		hash = codec.Mix(hash + xxhash.Sum64(attrs))
	}
	return hash
}

// hashEdit hashes a partial update of a collection.
func hashEdit(c *collection, edit *schema.Edit) uint64 {
	hash := codec.Mix(hashRows(c, &edit.Patches) + uint64(edit.OnMissing))
	for i, op := range edit.Ops {
		rule := uint64(op.Kind)
		if i == edit.Version.Op {
			rule += uint64(edit.Version.Compare) << 8
		}
		if f := &c.Schema.Attrs[op.Attr]; !f.Hidden() {
			hash += codec.Mix(xxhash.Sum64String(f.Name) + rule)
		}
	}
	return codec.Mix(hash)
}

// rehashing returns a context in which an earlier holder of c's name can be asked about a call, which has not been identified
// yet. That holder may have another schema, so hashIn must decode the request for it. If that fails, the call never applied there.
func (s *server) rehashing(ctx context.Context, c *collection, age sdkretry.Age, kind sdkretry.WriteKind, hashIn hasher) context.Context {
	return gateway.Rehashing(ctx, func(def *catalog.Collection, retry *shardclient.Retry) {
		var partition string
		if c.target != nil {
			partition = c.target[0].Name
		}
		holder, err := s.holderOf(def, c.fullName, partition)
		if err != nil {
			return
		}
		if hash, err := s.hashNeutrally(ctx, holder, hashIn); err == nil {
			there := age
			there.Identify(kind, hash)
			retry.ID, retry.Fingerprint = there.ID, there.Fingerprint
		}
	})
}

// hasPredecessors reports whether another collection has had one of c's names.
func (c *collection) hasPredecessors() bool { return len(c.Naming.Predecessors) > 0 }
