package geo

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// The types of two-dimensional WKB. Those between a polygon and a collection have several parts of one type.
const wkbPoint, wkbLine, wkbPolygon, wkbCollection = 1, 2, 3, 7

var errLayout = errors.New("the value is not one geometry in WKB with two coordinates, and no Z, M or SRID")

// checkLayout refuses WKB whose counts do not fit its length. The library allocates
// whatever a count asks for, and ignores any bytes after the geometry.
func checkLayout(wkb []byte) error {
	r, collections := wkbReader{rest: wkb}, 0
	for pending := uint64(1); pending > 0 && !r.failed; pending-- {
		switch kind := r.header(); {
		case kind == wkbPoint:
			r.take(vertexBytes)
		case kind == wkbLine:
			r.take(vertexBytes * r.number())
		case kind == wkbPolygon:
			for rings := r.number(); rings > 0 && !r.failed; rings-- {
				r.take(vertexBytes * r.number())
			}
		case kind > wkbPolygon && kind < wkbCollection:
			pending += r.number()
		case kind == wkbCollection:
			pending += r.number()
			collections++
		default:
			return errLayout
		}
	}
	switch {
	case r.failed || len(r.rest) > 0:
		return errLayout
	case collections > maxCollections: // Parse could not read it back from a backup.
		return errTooManyCollections
	}
	return nil
}

var errTooManyCollections = fmt.Errorf("the geometry has over %d collections", maxCollections)

type wkbReader struct {
	rest   []byte
	order  binary.ByteOrder // of the current geometry
	failed bool             // a read has passed the end
}

func (r *wkbReader) take(n uint64) (taken []byte) {
	if n > uint64(len(r.rest)) {
		r.failed = true
		return nil
	}
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

// header begins a geometry, and returns its type.
func (r *wkbReader) header() uint64 {
	r.order = binary.LittleEndian
	if string(r.take(1)) == "\x00" {
		r.order = binary.BigEndian
	}
	return r.number()
}

func (r *wkbReader) number() uint64 {
	encoded := r.take(4)
	if r.failed {
		return 0
	}
	return uint64(r.order.Uint32(encoded))
}
