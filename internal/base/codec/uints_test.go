package codec

import (
	"slices"
	"testing"
)

func TestAppendUints(t *testing.T) {
	for _, want := range [][]uint32{{}, {5}, {200}, {0, 127, 128, 1, 16383, 255, 3}, {1, 16384, 2, 1<<32 - 1, 300}} {
		var w Writer
		w.Count(len(want))
		for _, v := range want {
			w.Uint(uint64(v))
		}
		for _, next := range [][]byte{nil, {0}, {0xff}} {
			r := NewReader(slices.Concat(w.Buf, next))
			if got := r.AppendUints(nil); !slices.Equal(got, want) || r.Err() != nil || r.Len() != len(next) {
				t.Errorf("read %v for %v, and left %d bytes of %d: %v", got, want, r.Len(), len(next), r.Err())
			}
		}
		for cut := range w.Buf {
			r := NewReader(w.Buf[:cut])
			r.AppendUints(nil)
			if r.Err() == nil {
				t.Errorf("%v was read from only %d bytes", want, cut)
			}
		}
	}
}
