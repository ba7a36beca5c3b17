package sealed

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// A scan reads the originals in runs of at most runFloats. It starts a new run
// rather than read gapFloats that it does not want, which cost about one more call.
const (
	runFloats = 1 << 15
	gapFloats = 1 << 11
)

// siftedShare is the share of a region above which sifting saves a scan nothing.
const siftedShare = 4

// lookUp offers the rows with those keys.
func (r *Reader) lookUp(keys []schema.Key) error {
	if !r.Patient && len(keys) > quickKeys {
		return ErrSlow
	}
	for i, key := range keys {
		if err := r.checkEvery(i); err != nil {
			return err
		}
		if s, row := r.locate(key); s != nil && r.passes(s, row) {
			if r.rows = append(r.rows[:0], row); !r.q.Ranked() {
				r.offer(s, row, read.Hit{})
			} else if err := r.score(s, r.rows); err != nil {
				return err
			}
		}
	}
	return nil
}

// scanSifted offers every row that passes, and reads only those that the scalar
// indexes cannot rule out.
func (r *Reader) scanSifted() error {
	if !r.Patient {
		return ErrSlow
	}
	if r.q.Filter != nil {
		r.openIndexes()
	}
	for _, s := range r.sources[:r.asked] {
		if r.q.Filter != nil {
			r.narrow(s)
		}
		if err := r.scan(s); err != nil {
			return err
		}
	}
	return nil
}

// scan offers every row of a region, at its exact distance if the read ranks them.
func (r *Reader) scan(s *source) error {
	if !r.Patient {
		return ErrSlow
	}
	run := r.rows[:0]
	for row := range s.visible.all() {
		if !r.passes(s, row) {
			continue
		}
		if !r.q.Ranked() {
			r.offer(s, row, read.Hit{})
			continue
		}
		if endsRun(s, run, row) {
			if err := r.score(s, run); err != nil {
				return err
			}
			run = run[:0]
		}
		run = append(run, row)
	}
	if r.rows = run; len(run) > 0 {
		if err := r.score(s, run); err != nil {
			return err
		}
	}
	return r.meter.Check()
}

// endsRun reports whether a later row is too far from a run of rows to be read with them.
func endsRun(s *source, run []uint32, row uint32) bool {
	stride := s.region.originals.stride()
	return len(run) > 0 && (int(row-run[0])*stride >= runFloats || int(row-run[len(run)-1]-1)*stride > gapFloats)
}

// score offers some rows, which are near each other and rising, at their exact distances.
func (r *Reader) score(s *source, run []uint32) error {
	for len(run) > 0 && !s.region.originals.hasVector(run[len(run)-1]) {
		if err := r.scoreLater(s, run[len(run)-1]); err != nil {
			return err
		}
		run = run[:len(run)-1]
	}
	if len(run) == 0 {
		return nil
	}
	if err := r.fetch(s, run[0], run[len(run)-1]); err != nil {
		return err
	}
	for _, row := range run {
		vec, _, err := s.region.originals.verify(run[0], row, r.floats)
		if err != nil {
			return s.region.damage(err)
		}
		r.offer(s, row, read.Hit{Distance: distanceTo(r.q.Metric, r.q.Vector, vec)})
	}
	return nil
}

// vector returns a row's original vector, which is valid until the next fetch. A caller that
// wants several should first name them all to expectVector.
func (r *Reader) vector(s *source, row uint32) ([]float32, error) {
	if !s.region.originals.hasVector(row) {
		return r.storedVector(s, row)
	}
	vec, _, err := r.record(s, row)
	return vec, err
}

// record returns what the local disk has of a row, which is valid until the next fetch.
func (r *Reader) record(s *source, row uint32) ([]float32, segment.Origin, error) {
	if err := r.fetch(s, row, row); err != nil {
		return nil, 0, err
	}
	body, origin, err := s.region.originals.verify(row, row, r.floats)
	if err != nil {
		return nil, 0, s.region.damage(err)
	}
	return body, origin, nil
}

func (r *Reader) fetch(s *source, first, last uint32) error {
	r.fetches++
	if !r.Patient && r.fetches > quickFetches+min(r.readAhead.expected, quickExpectedRows) {
		return ErrSlow
	}
	// A search within a burst of near-duplicates may fetch any number of rows in one piece of work.
	if err := r.checkEvery(r.fetches); err != nil {
		return err
	}
	r.step()
	n := s.region.originals.length(first, last+1)
	r.floats = slices.Grow(r.floats[:0], n)[:n]
	if err := r.readAhead.read(s.region.originals, first, r.floats); err != nil {
		return s.region.damage(err)
	}
	return nil
}
