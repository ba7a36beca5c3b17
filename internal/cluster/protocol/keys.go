package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Partitions is a set of the parts into which their hashes divide the keys.
type Partitions uint64

// PartitionBits is how many of a hash's lowest bits are its partition.
const PartitionBits = 6

// PartitionOf returns the partition of a key's hash.
func PartitionOf(hash uint64) int { return int(hash % (1 << PartitionBits)) }

// Holds reports whether a key's hash is in one of the partitions.
func (p Partitions) Holds(hash uint64) bool { return p>>PartitionOf(hash)&1 != 0 }

// Bookmark is how far the keys of one loaded copy of a region have been read. Each
// copy numbers its rows in its own way, so no other can carry on from it.
type Bookmark struct {
	Region view.RegionID
	Copy   uint64 // zero at first
	Row    uint32
}

// AskKeys asks a query node for the keys that some regions have gained, up to one view.
type AskKeys struct {
	Collection catalog.ID
	Stamp      uint64 // of the view
	Partitions Partitions
	From       []Bookmark // the most urgent first
}

// Keys answers an AskKeys. It leaves out the regions that the node does not serve.
type Keys struct{ Regions []RegionKeys }

// RegionKeys is one region's keys, up to a new Bookmark. If its Copy is not the one
// that was asked about, they start from the first row.
type RegionKeys struct {
	Bookmark
	Hashes []uint64 // of dead rows too
	Done   bool     // the view shows no row past the Bookmark
}

// Locate asks a gateway which regions of one view may hold some keys. A gateway that
// cannot tell for that very view fails at once with failure.NotServed.
type Locate struct {
	Collection catalog.ID
	Stamp      uint64 // of the view
	Hashes     []uint64
}

// Located answers a Locate. It may repeat a region, or name one of another view.
type Located struct{ Regions []view.RegionID }

func (b *Bookmark) encode(w *codec.Writer) {
	w.Uint(uint64(b.Region))
	w.Uint64(b.Copy)
	w.Uint(uint64(b.Row))
}

// leastBookmark is the fewest bytes that a Bookmark takes.
const leastBookmark = 10

func decodeBookmark(r *codec.Reader) Bookmark {
	return Bookmark{view.RegionID(r.Uint()), r.Uint64(), uint32(r.Uint())}
}

func encodeHashes(w *codec.Writer, hashes []uint64) {
	w.Count(len(hashes))
	for _, hash := range hashes {
		w.Uint64(hash)
	}
}

func decodeHashes(r *codec.Reader) []uint64 {
	hashes := make([]uint64, r.Count(8))
	for i := range hashes {
		hashes[i] = r.Uint64()
	}
	return hashes
}

// Encode implements codec.Encoder.
func (m *AskKeys) Encode(w *codec.Writer) {
	w.Uint(uint64(m.Collection))
	w.Uint64(m.Stamp)
	w.Uint64(uint64(m.Partitions))
	w.Count(len(m.From))
	for i := range m.From {
		m.From[i].encode(w)
	}
}

// Decode implements codec.Decoder.
func (m *AskKeys) Decode(r *codec.Reader) {
	*m = AskKeys{catalog.ID(r.Uint()), r.Uint64(), Partitions(r.Uint64()), make([]Bookmark, r.Count(leastBookmark))}
	for i := range m.From {
		m.From[i] = decodeBookmark(r)
	}
}

// Encode implements codec.Encoder.
func (m *Keys) Encode(w *codec.Writer) {
	w.Count(len(m.Regions))
	for i := range m.Regions {
		region := &m.Regions[i]
		region.Bookmark.encode(w)
		encodeHashes(w, region.Hashes)
		w.Bool(region.Done)
	}
}

// Decode implements codec.Decoder.
func (m *Keys) Decode(r *codec.Reader) {
	m.Regions = make([]RegionKeys, r.Count(leastBookmark))
	for i := range m.Regions {
		m.Regions[i] = RegionKeys{decodeBookmark(r), decodeHashes(r), r.Bool()}
	}
}

// Encode implements codec.Encoder.
func (m *Locate) Encode(w *codec.Writer) {
	w.Uint(uint64(m.Collection))
	w.Uint64(m.Stamp)
	encodeHashes(w, m.Hashes)
}

// Decode implements codec.Decoder.
func (m *Locate) Decode(r *codec.Reader) {
	*m = Locate{catalog.ID(r.Uint()), r.Uint64(), decodeHashes(r)}
}

// Encode implements codec.Encoder.
func (m *Located) Encode(w *codec.Writer) {
	w.Count(len(m.Regions))
	for _, id := range m.Regions {
		w.Uint(uint64(id))
	}
}

// Decode implements codec.Decoder.
func (m *Located) Decode(r *codec.Reader) {
	m.Regions = make([]view.RegionID, r.Count(1))
	for i := range m.Regions {
		m.Regions[i] = view.RegionID(r.Uint())
	}
}
