package read

import "github.com/parcelbright/tidewater/internal/codec"

// Surveyed is a Survey's answer for one region.
type Surveyed struct {
	ID uint32
	// Counts has, for each cell, about how many rows may pass, up to 255. It is zero
	// only if none does.
	Counts []byte
}

func encodeSurveyed(w *codec.Writer, regions []Surveyed) {
	w.Count(len(regions))
	for _, region := range regions {
		w.Uint(uint64(region.ID))
		w.Bytes(region.Counts)
	}
}

func decodeSurveyed(r *codec.Reader) (regions []Surveyed) {
	if n := r.Count(2); n > 0 {
		regions = make([]Surveyed, n)
	}
	for i := range regions {
		regions[i] = Surveyed{uint32(r.Uint()), r.Bytes()}
	}
	return regions
}
