package vector

import (
	"encoding/binary"
	"math/bits"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// XXH64 feeds bytes 0 to 7 and then 32 to 39 to one accumulator, so the second word can undo any change to the first.
func TestVectorsMadeToShareAChecksumHaveDifferentDigests(t *testing.T) {
	var prime1, prime2 uint64 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F
	inverse := prime2
	for range 6 {
		inverse *= 2 - prime2*inverse
	}
	a, b := make([]float32, 16), make([]float32, 16)
	b[0] = 1
	accumulate := func(v []float32) uint64 {
		return bits.RotateLeft64(prime1+prime2+binary.LittleEndian.Uint64(codec.FloatBytes(v))*prime2, 31) * prime1
	}
	binary.LittleEndian.PutUint64(codec.FloatBytes(b)[32:], (accumulate(a)-accumulate(b))*inverse)
	if xxhash.Sum64(codec.FloatBytes(a)) != xxhash.Sum64(codec.FloatBytes(b)) {
		t.Fatal("the vectors do not share a checksum")
	}
	if Hash(a) == Hash(b) {
		t.Error("they share a digest")
	}
}
