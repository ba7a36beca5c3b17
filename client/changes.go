package client

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"iter"
	"math"
	"strconv"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/parcelbright/tidewater/internal/api/feed"
)

// ErrCursorExpired means that some changes after a cursor are no longer kept. The consumer must begin again from an export.
var ErrCursorExpired = errors.New("the cursor has expired")

const infoCursorExpired = "cursor_expired"

// Op is a kind of entry in a change feed. A consumer should skip any that it does not know.
type Op string

// The kinds of entry.
const (
	OpUpsert     Op = "upsert"
	OpDelete     Op = "delete"
	OpBan        Op = "ban" // A row that it removes has an OpDelete too.
	OpUnban      Op = "unban"
	OpDefinition Op = "definition"
	OpResolved   Op = "resolved" // Nothing more will come at or before its Time.
)

// Change is an entry in a collection's change feed.
type Change[K Key] struct {
	Op   Op
	Time Timestamp `json:"ts"`
	// Cursor is where to carry on once this entry has been applied.
	Cursor string
	// Key may be empty in a ban or an unban of a string, since only its Digest is stored.
	Key K
	// Vector and Row are an upsert's. Row is a JSON object of every field but that vector, as the REST API spells them.
	Vector []float32 `json:"-"`
	Row    json.RawMessage
	// Cause is a delete's: "delete", "filter", "ban", "expiry" or "truncate".
	Cause  string
	BanID  BanID
	Digest string
	// Definition is the collection as the REST API describes it.
	Definition json.RawMessage
}

// FeedOptions says which part of a change feed to read.
type FeedOptions struct {
	// From is a Change.Cursor, or an export's timestamp in decimal. If it is empty, the feed begins at the oldest change kept.
	From string
	// Follow waits for new changes. Without it the feed ends once it has had every write acknowledged before it began.
	// That is the default so that a batch job ends. Set it in a consumer that keeps running. See journal/log/change-feed.md.
	Follow bool
}

// Changes yields the collection's change feed, which needs the property "tidewater.changes.retention.seconds".
// It stops after an error. Unless that is ErrCursorExpired, it can be called again with the last cursor.
func (c *Collection[K]) Changes(ctx context.Context, o FeedOptions) iter.Seq2[Change[K], error] {
	type packed struct {
		Change[K]
		Packed []byte `json:"vector"`
	}
	fetch := func(r feed.Request) (page feed.Page[packed], err error) {
		request := map[string]any{
			"cursor": r.Cursor, "limit": feed.MaxLimit, "packVectors": true, "catchUp": r.CatchUp, "until": strconv.FormatUint(uint64(r.Until), 10),
		}
		text, err := c.callForJSON(ctx, "ListChanges", reads, request)
		if err == nil { // This decoder reads the text once, where encoding/json reads it twice.
			err = jsonv2.Unmarshal(text, &page, jsonv2.MatchCaseInsensitiveNames(true), jsontext.AllowDuplicateNames(true))
		}
		return page, err
	}
	return func(yield func(Change[K], error) bool) {
		for next, err := range feed.Read(ctx, feed.Request{Cursor: o.From, CatchUp: !o.Follow}, fetch) {
			next.Vector = unpackFloats(next.Packed)
			if !yield(next.Change, err) {
				return
			}
		}
	}
}

func unpackFloats(packed []byte) []float32 {
	if len(packed) == 0 {
		return nil
	}
	floats := make([]float32, len(packed)/4)
	for i := range floats {
		floats[i] = math.Float32frombits(binary.LittleEndian.Uint32(packed[4*i:]))
	}
	return floats
}
