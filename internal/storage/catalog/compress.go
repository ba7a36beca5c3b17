package catalog

import (
	"github.com/klauspost/compress/zstd"

	"github.com/parcelbright/tidewater/internal/base/compat"
)

// compressFrom is the size from which a record is compressed. The store holds up to two blocks' worth of
// copies, and definitions are mostly alike. A smaller record stays plain, so that a person can read it.
const compressFrom = 128 << 10

// envelope is the part of a record that is read first.
type envelope struct {
	Format         int            `json:"Format"`
	ClusterVersion compat.Version `json:"ClusterVersion"`
	// Zstd, if set, is the whole record, compressed. It needs compat.Attributed.
	Zstd []byte `json:"Zstd,omitempty"`
}

func compress(data []byte) ([]byte, error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	return encoder.EncodeAll(data, nil), nil
}

func decompress(data []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(data, nil)
}
