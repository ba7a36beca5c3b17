package vector

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// Fingerprint is a cheap hash of a vector's bits, and is never zero. It finds the copies of a vector among
// rows that are about equally far from a query. Unlike a Digest, it does not prove that two vectors are equal.
type Fingerprint uint32

// FingerprintOf returns a vector's fingerprint.
func FingerprintOf(v []float32) Fingerprint {
	return max(1, Fingerprint(xxhash.Sum64(codec.FloatBytes(v))))
}

// Digest identifies a vector. Vectors with equal digests are taken to be equal, and writers choose their
// vectors, so it is the first 128 bits of a SHA-256. Its words let it lie among float32s.
type Digest [4]uint32

// Hash returns the digest of a vector's bits.
func Hash(v []float32) (d Digest) {
	sum := sha256.Sum256(codec.FloatBytes(v))
	for i := range d {
		d[i] = binary.LittleEndian.Uint32(sum[4*i:])
	}
	return d
}

// Encode implements codec.Encoder.
func (d Digest) Encode(w *codec.Writer) {
	for _, word := range d {
		w.Uint32(word)
	}
}

// Decode implements codec.Decoder.
func (d *Digest) Decode(r *codec.Reader) {
	for i := range d {
		d[i] = r.Uint32()
	}
}
