package milvus

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// setFormerID gives a write that names its keys the ID under which commit 624ed7e would have logged it, since the call's
// first attempt may have preceded an upgrade. A delete has only keys. It must be called before identify, which changes the ID.
//
// The hash is part of that build's format, so it shares no code with hashRows.
func (c *writeCall) setFormerID(in *collection, keys []schema.Key, rows *schema.Rows) {
	if c.Expiry != 0 {
		c.FormerID = c.ID
		return
	}
	if c.sdk != nodeSDK {
		return
	}
	hash := codec.Mix(^uint64(in.ID))
	for _, key := range keys {
		hash = codec.Mix(hash + key.Hash())
	}
	if rows != nil {
		hash = codec.Mix(hash + xxhash.Sum64(codec.FloatBytes(rows.Vectors)))
		for _, attrs := range rows.Attrs {
			hash = codec.Mix(hash + xxhash.Sum64(attrs))
		}
	}
	binary.LittleEndian.PutUint64(c.FormerID[:], c.nodeCall)
	binary.LittleEndian.PutUint64(c.FormerID[8:], max(hash, 1))
}
