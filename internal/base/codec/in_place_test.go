package codec

import (
	"slices"
	"testing"
)

type paddedFloats struct{ floats []float32 }

func (p *paddedFloats) Decode(r *Reader) {
	r.Bytes()
	p.floats = r.Floats()
}

func TestFloatsAreReadInPlaceAtAnyAlignment(t *testing.T) {
	want := []float32{1, -2.5, 3}
	for padding := range 4 {
		var w Writer
		w.Bytes(make([]byte, padding))
		w.Floats(want)
		var got paddedFloats
		err := UnmarshalInPlace(w.Buf, &got)
		if err != nil || !slices.Equal(got.floats, want) {
			t.Fatalf("after %d bytes: read %v, %v", padding, got.floats, err)
		}
		if &FloatBytes(got.floats)[0] != &w.Buf[len(w.Buf)-4*len(want)] {
			t.Errorf("after %d bytes: the floats were copied", padding)
		}
	}
}
