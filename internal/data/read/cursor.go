package read

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// maxNearBytes bounds the keys in Cursor.Near, since clients carry them.
const maxNearBytes = 1 << 10

// Cursor is a place in the order of an exact search, just after some row.
//
// Two processors, or the growing and the sealed side, may round a row's distance differently. So the
// cursor also names the rows just before it, and places copies of its row's vector by their keys alone.
type Cursor struct {
	Distance    float32
	Key         schema.Key
	Fingerprint vector.Fingerprint
	Near        []schema.Key // of earlier rows that rounding could move past the cursor
}

// Advance returns the cursor after a page of hits, which followed c. The first page follows nil.
func (c *Cursor) Advance(page []Hit) *Cursor {
	if len(page) == 0 {
		return c
	}
	last := page[len(page)-1]
	next := &Cursor{Distance: last.Distance, Key: last.Key, Fingerprint: last.Fingerprint}
	floor, room := next.Floor(), maxNearBytes
	note := func(key schema.Key) {
		room -= 16 + len(key.Str)
		if room >= 0 {
			next.Near = append(next.Near, key)
		}
	}
	for i := len(page) - 2; i >= 0 && floor.Admits(page[i].Distance); i-- {
		if page[i].Fingerprint != last.Fingerprint {
			note(page[i].Key)
		}
	}
	if c != nil && floor.Admits(c.Distance) {
		note(c.Key)
		for _, key := range c.Near {
			note(key)
		}
	}
	return next
}

func (c *Cursor) tolerance() float32 { return (&Hit{Distance: c.Distance}).tolerance() }

// Floor returns a distance that no row after the cursor is nearer than.
func (c *Cursor) Floor() Bound { return Bound{Set: true, Distance: c.Distance - c.tolerance()} }

// Precedes reports whether every row at a distance comes after the cursor, which may be nil.
func (c *Cursor) Precedes(distance float32) bool {
	return c == nil || distance > c.Distance+c.tolerance()
}

// admits reports whether a hit comes after the cursor.
func (c *Cursor) admits(hit *Hit) bool {
	switch {
	case c.Precedes(hit.Distance):
		return true
	case !c.Floor().Admits(hit.Distance) || slices.Contains(c.Near, hit.Key):
		return false
	case hit.Fingerprint == c.Fingerprint || hit.Distance == c.Distance:
		return hit.Key.Compare(c.Key) > 0
	}
	return hit.Distance > c.Distance
}

// Encode implements codec.Encoder.
func (c *Cursor) Encode(w *codec.Writer) {
	w.Float32(c.Distance)
	c.Key.Encode(w)
	w.Uint32(uint32(c.Fingerprint))
	schema.EncodeKeys(w, c.Near)
}

// DecodeCursor reads what Cursor.Encode wrote.
func DecodeCursor(r *codec.Reader) *Cursor {
	c := &Cursor{Distance: r.Float32()}
	c.Key.Decode(r)
	c.Fingerprint, c.Near = vector.Fingerprint(r.Uint32()), schema.DecodeKeys(r)
	return c
}
