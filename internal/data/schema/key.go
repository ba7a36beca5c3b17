package schema

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// Key is a row's ID. A collection uses one of the two fields and leaves the
// other zero. Keys are always compared in full, never by their hashes.
type Key struct {
	Int int64
	Str string
}

// Hash is the same on every node and in every version: it places keys on shards.
func (k Key) Hash() uint64 {
	if k.Str != "" {
		return xxhash.Sum64String(k.Str)
	}
	return codec.Mix(uint64(k.Int))
}

var (
	tableSeed = maphash.MakeSeed()
	intSeeds  = [2]uint64{rand.Uint64(), rand.Uint64()}
)

// SeededHash is for hash tables in memory. It differs from one process to the next, so
// that no client can choose keys that collide. Anybody can find such keys for Hash.
func (k Key) SeededHash() uint64 {
	if k.Str != "" {
		return maphash.String(tableSeed, k.Str)
	}
	return codec.Mix(codec.Mix(uint64(k.Int)^intSeeds[0]) + intSeeds[1])
}

// Shard returns which of n shards orders the writes to k. It uses the hash's
// high bits, leaving the low ones to the directory of keys.
func (k Key) Shard(n int) int { return int((k.Hash() >> 32) * uint64(n) >> 32) }

// Compare orders keys by value.
func (k Key) Compare(other Key) int {
	if k.Int != other.Int {
		return cmp.Compare(k.Int, other.Int)
	}
	return strings.Compare(k.Str, other.Str)
}

// String is Spell for diagnostics, where the type is unknown. It shows the empty string as 0, so no user should read it.
func (k Key) String() string { return k.Spell(Int64) }

// Spell shows k as a filter would. Only the type of its collection's keys tells 0 from "".
func (k Key) Spell(keyType Type) string {
	if k.IsText(keyType) {
		return strconv.Quote(k.Str)
	}
	return strconv.FormatInt(k.Int, 10)
}

// IsText reports whether k is a string, given the type of its collection's keys.
func (k Key) IsText(keyType Type) bool { return k.Str != "" || k.Int == 0 && keyType == String }

// NameKeys lists keys for an error message, as many as fit in a few lines.
func NameKeys(keyType Type, keys []Key) string {
	const room = 1024
	var text strings.Builder
	for i, key := range keys {
		if i > 0 {
			text.WriteString(", ")
		}
		if text.Len() > room {
			text.WriteString("and more")
			break
		}
		fmt.Fprintf(&text, "%.*s", room, key.Spell(keyType))
	}
	return text.String()
}

// Encode implements codec.Encoder.
func (k Key) Encode(w *codec.Writer) {
	w.Text(k.Str)
	if k.Str == "" {
		w.Int(k.Int)
	}
}

// Decode implements codec.Decoder.
func (k *Key) Decode(r *codec.Reader) {
	if r.SkipZero() {
		*k = Key{Int: r.Int()}
	} else {
		*k = Key{Str: string(r.Take(int(min(r.Uint(), math.MaxInt32))))}
	}
}

// EncodeKeys writes a list of keys.
func EncodeKeys(w *codec.Writer, keys []Key) {
	w.Count(len(keys))
	for _, k := range keys {
		k.Encode(w)
	}
}

// DecodeKeys reads what EncodeKeys wrote.
func DecodeKeys(r *codec.Reader) []Key { return new(WriteDecoder).decodeKeys(r) }
