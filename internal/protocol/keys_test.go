package protocol

import (
	"bytes"
	"testing"

	"github.com/parcelbright/tidewater/internal/codec"
)

// FuzzKeys checks that whatever decodes, as any of the directory's messages, survives
// being sent again.
func FuzzKeys(f *testing.F) {
	mark := Bookmark{Region: 300, Copy: 1 << 63, Row: 70_000}
	f.Add(codec.Marshal(&AskKeys{Collection: 1, Stamp: 2, Partitions: 5, From: []Bookmark{mark, {}}}))
	f.Add(codec.Marshal(&Keys{Regions: []RegionKeys{{mark, []uint64{1, 2}, true}, {}}}))
	f.Add(codec.Marshal(&Locate{Collection: 1, Stamp: 2, Hashes: []uint64{3}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, m := range []interface {
			codec.Encoder
			codec.Decoder
		}{&AskKeys{}, &Keys{}, &Locate{}, &Located{}} {
			if codec.Unmarshal(data, m) != nil {
				continue
			}
			if sent := codec.Marshal(m); codec.Unmarshal(sent, m) != nil || !bytes.Equal(sent, codec.Marshal(m)) {
				t.Errorf("%T changes when it is sent again: %v", m, m)
			}
		}
	})
}
