package protocol

import (
	"bytes"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// FuzzReadSealed also checks that a reused message keeps nothing of the last one.
func FuzzReadSealed(f *testing.F) {
	earlier := codec.Marshal(&ReadSealed{
		Regions: []RegionCells{{ID: 1, Cells: []uint32{4, 200}}, {ID: 2, Cells: []uint32{9}}},
		Request: read.Nearest(vector.L2, []float32{1, 2}, 10),
	})
	f.Add(earlier)
	f.Add(codec.Marshal(&ReadSealed{Regions: []RegionCells{{ID: 3}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var fresh, reused ReadSealed
		if err := codec.Unmarshal(earlier, &reused); err != nil {
			t.Fatal(err)
		}
		if codec.Unmarshal(data, &fresh) != nil {
			return
		}
		if codec.Unmarshal(data, &reused) != nil || !bytes.Equal(codec.Marshal(&fresh), codec.Marshal(&reused)) {
			t.Errorf("decoded as %v, and on reuse as %v", fresh, reused)
		}
	})
}
