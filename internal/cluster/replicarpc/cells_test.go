package replicarpc

import (
	"math"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestCellsOfAnySizeSurviveTheirEncoding(t *testing.T) {
	var room []schema.Tag
	for _, cells := range [][]schema.Tag{
		{{Region: 9000, Cell: 300}, {Region: 1, Cell: 2}, {}}, {{Region: math.MaxUint32, Cell: math.MaxUint32}, {Cell: 1}}, {{Region: 7}}, {{}}, nil,
	} {
		var w codec.Writer
		encodeCells(&w, cells)
		r := codec.NewReader(w.Buf)
		room = decodeCells(r, room)
		if err := r.Finish(); err != nil || !slices.Equal(room, cells) {
			t.Errorf("%v became %v: %v", cells, room, err)
		}
		short := codec.NewReader(w.Buf[:len(w.Buf)-1])
		decodeCells(short, nil)
		if short.Finish() == nil {
			t.Errorf("a part of %v was accepted", cells)
		}
	}
}
