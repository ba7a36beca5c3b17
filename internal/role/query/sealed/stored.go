package sealed

import (
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// This file reads the vectors that are only in the object store. A request there takes tens of
// milliseconds, so a read first names all the rows that it will want, and they are fetched together.

var (
	// ErrNeedsStore is how a quick Reader turns down a read that would wait for the object store.
	ErrNeedsStore = fmt.Errorf("%w: it needs vectors from the object store", ErrSlow)
	// ErrBadStore means that the object store did not give a vector that a read needed.
	ErrBadStore error = failure.VectorsUnreadable
)

// batchFloats bounds the vectors that are fetched together to 8 MiB.
const batchFloats = 1 << 21

// sourceRow is a row of one of a read's regions.
type sourceRow struct {
	source *source
	row    uint32
}

// storedVectors is the state of one read's fetches from the store.
type storedVectors struct {
	expected []sourceRow                 // in the order in which they will be asked for
	unscored []sourceRow                 // that score has put off
	refined  []sourceRow                 // likewise, but to be scored by their refinements
	byHash   map[vector.Digest][]float32 // the last batch; duplicates of a vector are fetched once
	count    int
}

// StoreFetches returns how many vectors the last Read took from the object store.
func (r *Reader) StoreFetches() int { return r.stored.count }

// expectVector says that vector will soon be called for a row.
func (r *Reader) expectVector(s *source, row uint32) {
	if !s.region.originals.hasVector(row) {
		r.stored.expected = append(r.stored.expected, sourceRow{s, row})
	}
}

// storedVector returns the vector of a row that has only a refinement on disk. If it must go to the
// store, it also fetches the rows that are expected next.
func (r *Reader) storedVector(s *source, row uint32) ([]float32, error) {
	if !r.Patient {
		return nil, ErrNeedsStore
	}
	refinement, _, err := r.record(s, row)
	if err != nil {
		return nil, err
	}
	hash := rabitq.Refinement(refinement).Hash()
	if vec := r.stored.byHash[hash]; vec != nil {
		return vec, nil
	}
	next := r.stored.expected[slices.Index(r.stored.expected, sourceRow{s, row})+1:]
	n := min(len(next), batchFloats/r.shelf.schema.Dim)
	r.stored.expected = next[n:]
	fetch := func() error { return r.fetchStored(append([]sourceRow{{s, row}}, next[:n]...)) }
	if r.WaitForStore != nil {
		err = r.WaitForStore(fetch)
	} else {
		err = fetch()
	}
	return r.stored.byHash[hash], err
}

// fetchStored replaces the batch of vectors with those of some rows.
func (r *Reader) fetchStored(rows []sourceRow) error {
	if err := r.shelf.host.fetcher.Admit(rows[0].source.region.file, r.Deadline); err != nil {
		return failure.Overloaded.Errorf("%w: %w", ErrBadStore, err)
	}
	dim := r.shelf.schema.Dim
	floats, wants := make([]float32, len(rows)*dim), make([]segment.Want, 0, len(rows))
	batch, files := make(map[vector.Digest][]float32, len(rows)), map[*source]*segment.Files{}
	for _, at := range rows {
		s := at.source
		refinement, origin, err := r.record(s, at.row)
		if err != nil {
			return err
		}
		hash := rabitq.Refinement(refinement).Hash()
		if batch[hash] != nil {
			continue
		}
		if files[s] == nil {
			files[s] = r.snapshot.files(s.id, s.region.file)
		}
		batch[hash] = floats[len(wants)*dim:][:dim]
		wants = append(wants, segment.Want{Files: files[s], Key: s.columns.key(at.row), Origin: origin, Hash: hash, Vector: batch[hash]})
	}
	if err := r.shelf.host.fetcher.Fetch(r.ctx, wants); err != nil {
		if r.ctx.Err() != nil {
			return r.ctx.Err()
		}
		return failure.Unavailable.Errorf("%w: %w", ErrBadStore, err)
	}
	r.stored.byHash = batch
	r.stored.count += len(wants)
	return nil
}

// scoreLater puts off scoring a row whose vector is only in the store. An approximate search can do
// with the row's refinement. Any other read waits until a batch of vectors is worth fetching.
func (r *Reader) scoreLater(s *source, row uint32) error {
	if r.q.Approximate() && s.region.metric == r.q.Metric {
		r.stored.refined = append(r.stored.refined, sourceRow{s, row})
		return nil
	}
	if !r.Patient {
		return ErrNeedsStore
	}
	r.stored.unscored = append(r.stored.unscored, sourceRow{s, row})
	if len(r.stored.unscored) < batchFloats/r.shelf.schema.Dim {
		return nil
	}
	return r.scoreStored()
}

// scoreStored offers the rows that scoreLater has put off, at their exact distances.
func (r *Reader) scoreStored() error {
	rows := r.stored.unscored
	r.stored.expected, r.stored.unscored = rows, nil
	for _, at := range rows {
		vec, err := r.storedVector(at.source, at.row)
		if err != nil {
			return err
		}
		r.offer(at.source, at.row, read.Hit{Distance: distanceTo(r.q.Metric, r.q.Vector, vec)})
	}
	return nil
}

// scoreRefined offers the nearest of the rows that scoreLater has left to their refinements. It is a
// search of its own, so it must come after any search of cells has finished.
func (r *Reader) scoreRefined() error {
	if len(r.stored.refined) == 0 {
		return nil
	}
	r.beginSearch()
	positions := map[*source]int{}
	for i, at := range r.stored.refined {
		err := r.checkEvery(i)
		if err != nil {
			return err
		}
		s := at.source
		position, added := positions[s]
		if !added {
			if s.codes == nil {
				s.codes = s.region.pinCodes()
			}
			position = len(r.scanned)
			positions[s], r.scanned = position, append(r.scanned, s)
			r.searcher.Scan(s.codes.Index, nil, nil)
		}
		refinement, _, err := r.record(s, at.row)
		if err != nil {
			return err
		}
		r.searcher.AddRefined(position, at.row, refinement)
	}
	return r.collect()
}

// searchedRows implements rabitq.Stored for the regions that a Reader has given to its searcher.
type searchedRows Reader

func (r *searchedRows) Refinement(source int, row uint32) (rabitq.Refinement, error) {
	s := r.scanned[source]
	if s.region.originals.hasVector(row) {
		return nil, nil
	}
	refinement, _, err := (*Reader)(r).record(s, row)
	return refinement, err
}

func (r *searchedRows) ExpectRaw(source int, row uint32) {
	(*Reader)(r).expectVector(r.scanned[source], row)
}
