package feed

import (
	"encoding/base64"
	"math"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/archive"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// cursorPrefix numbers the format, and keeps a cursor from looking like a timestamp or a flag.
const cursorPrefix = "c1"

// Source identifies a collection whatever it is named.
type Source struct {
	collection catalog.ID
	// origin is a digest of the cluster, where a copy may have its original's ID and time of creation,
	// and of that time, since a rollback of the store lets an ID be used again.
	origin uint64
}

// SourceOf returns the source of a collection of the cluster with that ID. A promotion gives it a new one, since the standby may lack what was delivered.
func SourceOf(cluster string, def *catalog.Collection) Source {
	return Source{def.ID, xxhash.Sum64String(cluster) ^ uint64(def.Created()) ^ uint64(def.Promotion().At)<<1}
}

// Cursor is what a consumer has had of one collection's feed. It names no node, file or view.
type Cursor struct {
	Source
	archive.Position
	// Definition is a checksum of the last definition that was delivered.
	Definition uint32
}

func (c Cursor) String() string {
	w := codec.Writer{Buf: make([]byte, 0, 40)}
	w.Uint(uint64(c.collection))
	w.Uint64(c.origin)
	w.Uint64(uint64(c.Time))
	w.Count(c.Skip)
	w.Uint32(c.Definition)
	w.Uint32(codec.Checksum(w.Buf))
	return cursorPrefix + base64.RawURLEncoding.EncodeToString(w.Buf)
}

// ParseCursor reads a Request.Cursor that is not empty, for the feed of a source.
func ParseCursor(text string, source Source) (Cursor, error) {
	if after, err := strconv.ParseUint(text, 10, 63); err == nil {
		return Cursor{Source: source, Position: archive.After(hlc.Timestamp(after))}, nil
	}
	encoded, prefixed := strings.CutPrefix(text, cursorPrefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	r := codec.NewReader(data)
	c := Cursor{
		Source:     Source{catalog.ID(r.Uint()), r.Uint64()},
		Position:   archive.Position{Time: hlc.Timestamp(r.Uint64()), Skip: int(min(r.Uint(), math.MaxInt32))},
		Definition: r.Uint32(),
	}
	if !prefixed || err != nil || c.String() != text {
		return c, failure.Invalid.Errorf("%.80q is neither a cursor of the change feed nor a timestamp", text)
	}
	if c.Source != source {
		return c, failure.Invalid.Errorf("the cursor belongs to another collection than the one that has this name now; begin again from an export")
	}
	return c, nil
}
