package segment

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Parcels is a whole delta in memory, from which many nodes can be sent their shares.
type Parcels struct {
	keys     []byte
	sections map[view.RegionID][]byte // as the file has them
}

// ReadParcels reads all of a delta, in one request for its parts.
func ReadParcels(ctx context.Context, store blob.Store, name string) (*Parcels, error) {
	f, err := open(ctx, store, name, deltaFile)
	if err != nil {
		return nil, err
	}
	var keys []schema.Key
	parcels := &Parcels{sections: make(map[view.RegionID][]byte, len(f.parts))}
	err = f.readSpans(ctx, [][]part{f.parts}, 1, func(p part, r *codec.Reader) error {
		if p.label != changedLabel {
			parcels.sections[view.RegionID(p.label)] = r.Take(r.Len())
			return nil
		}
		for _, c := range decodeChanged(r) {
			keys = append(keys, c.Key)
		}
		return f.finish(r)
	})
	if err != nil {
		return nil, err
	}
	parcels.keys = packKeys(keys)
	return parcels, nil
}

// packKeys sorts keys, and writes each integer as a step from the last. Every node
// gets every key, and numbers that are given out in order then take a byte each.
func packKeys(keys []schema.Key) []byte {
	var w codec.Writer
	slices.SortFunc(keys, schema.Key.Compare)
	text := slices.ContainsFunc(keys, func(k schema.Key) bool { return k.Str != "" })
	if w.Bool(text); text {
		schema.EncodeKeys(&w, keys)
		return w.Buf
	}
	w.Count(len(keys))
	last := int64(0)
	for _, k := range keys {
		w.Uint(uint64(k.Int - last))
		last = k.Int
	}
	return w.Buf
}

func unpackKeys(r *codec.Reader, at hlc.Timestamp) []Changed {
	text := r.Bool()
	changed, key := make([]Changed, r.Count(1)), schema.Key{}
	for i := range changed {
		if text {
			key.Decode(r)
		} else {
			key.Int += int64(r.Uint())
		}
		changed[i] = Changed{key, at}
	}
	return changed
}

// Pack returns the changed keys and some regions' sections, for Unpack.
func (p *Parcels) Pack(regions []view.RegionID) []byte {
	size := len(p.keys)
	for _, id := range regions {
		size += len(p.sections[id]) + entrySize
	}
	w := codec.Writer{Buf: append(make([]byte, 0, size), p.keys...)}
	for _, id := range regions {
		if section, ok := p.sections[id]; ok {
			w.Uint32(uint32(id))
			w.Bytes(section)
		}
	}
	return w.Buf
}

// Unpack returns the share in a parcel of a delta. It has every key changing at the
// delta's end, which is as good as the truth to a region that has had none of the delta.
func Unpack(parcel []byte, delta view.Delta) (*Share, error) {
	r := codec.NewReader(parcel)
	s := &Share{Changed: [][]Changed{unpackKeys(r, delta.Through)}}
	for r.Err() == nil && r.Len() > 0 {
		id, section := view.RegionID(r.Uint32()), codec.NewReader(r.Bytes())
		s.Sections = append(s.Sections, Section{id, *decodeBlock(section)})
		section.TrailingExtensions(nil)
		if err := section.Finish(); err != nil {
			return nil, err
		}
	}
	return s, r.Finish()
}
