package codec

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestUintReadsEveryLengthWhateverFollows(t *testing.T) {
	for shift := range 65 {
		for _, want := range []uint64{1 << shift, 1<<shift - 1, 0x9e3779b97f4a7c15 >> shift} {
			for _, rest := range [][]byte{nil, {0}, make([]byte, 9), bytes.Repeat([]byte{0xff}, 9)} {
				r := NewReader(append(binary.AppendUvarint(nil, want), rest...))
				if got := r.Uint(); got != want || r.Len() != len(rest) || r.Err() != nil {
					t.Fatalf("%d before %x read as %d, leaving %d bytes: %v", want, rest, got, r.Len(), r.Err())
				}
			}
		}
	}
}
