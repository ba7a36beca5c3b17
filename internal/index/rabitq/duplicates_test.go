package rabitq

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// unitRows returns n unit vectors scattered about centroid.
func unitRows(r *rand.Rand, n int, centroid []float32, spread float64) [][]float32 {
	rows := around(r, n, centroid, spread)
	for _, row := range rows {
		vector.Normalize(row, row)
	}
	return rows
}

// searchOneCell returns the rows found in an index that has them all in one of its many cells.
func searchOneCell(t *testing.T, metric vector.Metric, rows [][]float32) func(query []float32, k int) []Hit {
	x := New(metric, len(rows[0]), make([]float32, 100*len(rows[0])))
	t.Cleanup(x.Close)
	for i, row := range rows {
		x.Add(0, uint32(i), row)
	}
	var s Searcher
	return func(query []float32, k int) []Hit {
		s.Reset(query, metric, k)
		s.Scan(x, []uint32{0}, nil)
		hits, err := s.Finish(func(_ int, row uint32, dst []float32) error {
			copy(dst, rows[row])
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		return hits
	}
}

// A gateway asks for a few more rows than its client did, and the client's cut divides a group.
func TestNearDuplicatesAreRankedRightAtTheClientsCut(t *testing.T) {
	const dim, queries = 64, 200
	for _, metric := range metrics {
		for _, c := range []struct{ copies, limit int }{{2, 1}, {2, 7}, {11, 10}, {12, 10}} {
			r := rand.New(rand.NewPCG(1, 2))
			var rows [][]float32
			for _, product := range unitRows(r, 200, make([]float32, dim), 1) {
				rows = append(rows, unitRows(r, c.copies, product, 1e-4)...)
			}
			search, missed := searchOneCell(t, metric, rows), 0
			for range queries {
				query, truth := unitRows(r, 1, rows[r.IntN(len(rows))], 0.1)[0], make([]float32, len(rows))
				for i, row := range rows {
					truth[i] = metric.Distance(query, row)
				}
				last := slices.Sorted(slices.Values(truth))[c.limit-1]
				for _, hit := range search(query, c.limit+2+c.limit/8)[:c.limit] {
					if truth[hit.Row] > last {
						missed++
					}
				}
			}
			if missed > queries*c.limit/100 {
				t.Errorf("%v, %+v: %d of %d rows were missed", metric, c, missed, queries*c.limit)
			}
		}
	}
}

// Each row's near-duplicate is still growing, so the gateway compares its exact distance with the one given here.
func TestASealedRowIsRankedRightAgainstAGrowingNearDuplicate(t *testing.T) {
	for _, metric := range metrics {
		r := rand.New(rand.NewPCG(7, 8))
		rows := unitRows(r, 200, make([]float32, 64), 1)
		search, wrong := searchOneCell(t, metric, rows), 0
		for _, row := range rows {
			query := unitRows(r, 1, row, 0.2)[0]
			hit := search(query, 3)[0]
			twin := metric.Distance(query, unitRows(r, 1, rows[hit.Row], 1e-4)[0])
			if (hit.Distance < twin) != (metric.Distance(query, rows[hit.Row]) < twin) {
				wrong++
			}
		}
		if wrong > 2 {
			t.Errorf("%v: %d of %d pairs were put in the wrong order", metric, wrong, len(rows))
		}
	}
}

// The row that equals the query is elsewhere, so this one must not be scored above it.
func TestANearDuplicateOfTheQueryScoresBelowItUnderIP(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	rows := unitRows(r, 200, make([]float32, 64), 1)
	search := searchOneCell(t, vector.IP, rows)
	for _, row := range rows {
		query := unitRows(r, 1, row, 6e-4)[0]
		if got, own := search(query, 3)[0].Distance, vector.IP.Distance(query, query); got <= own {
			t.Fatalf("a near-duplicate is at %v, and the query itself at %v", got, own)
		}
	}
}

// Compaction cannot divide exact copies, so a search for their vector must not read them all.
func TestASearchForAVectorWithManyCopiesReadsALimitedNumber(t *testing.T) {
	vec := unitRows(rand.New(rand.NewPCG(9, 10)), 1, make([]float32, 16), 1)[0]
	x := New(vector.IP, len(vec), make([]float32, len(vec)))
	defer x.Close()
	for row := range uint32(2 * maxTies) {
		x.Add(0, row, vec)
	}
	const k = 13
	var s Searcher
	s.Reset(vec, vector.IP, k)
	s.Scan(x, []uint32{0}, nil)
	reads := 0
	hits, err := s.Finish(func(_ int, _ uint32, dst []float32) error {
		reads++
		copy(dst, vec)
		return nil
	})
	if err != nil || len(hits) != k || reads > k+maxTies {
		t.Errorf("%d hits after %d reads: %v", len(hits), reads, err)
	}
}

func TestARowInAVeryLargeBurstIsFoundByItsOwnVector(t *testing.T) {
	if testing.Short() {
		t.Skip("each search reads 80,000 rows")
	}
	for metric, spread := range map[vector.Metric]float64{vector.L2: 1e-6, vector.Cosine: 1e-4, vector.IP: 4e-4} {
		r := rand.New(rand.NewPCG(5, 6))
		rows := unitRows(r, 5*maxTies, unitRows(r, 1, make([]float32, 16), 1)[0], spread)
		search := searchOneCell(t, metric, rows)
		for row := 0; row < len(rows); row += len(rows) / 10 {
			if got, own := search(rows[row], 13)[0].Distance, metric.Distance(rows[row], rows[row]); got > own {
				t.Errorf("%v: the best match for row %d is at %v, and the row itself at %v", metric, row, got, own)
			}
		}
	}
}

// onlyRefinements is the local disk of a collection whose vectors are in the store.
type onlyRefinements []Refinement

func (o onlyRefinements) Refinement(_ int, row uint32) (Refinement, error) { return o[row], nil }

func (onlyRefinements) ExpectRaw(int, uint32) {}

func TestASearchWithinABurstFetchesALimitedNumberFromTheStore(t *testing.T) {
	r := rand.New(rand.NewPCG(11, 12))
	rows := unitRows(r, 2*maxTies, unitRows(r, 1, make([]float32, 16), 1)[0], 1e-6)
	x := New(vector.L2, 16, make([]float32, 16))
	defer x.Close()
	var disk onlyRefinements
	for i, row := range rows {
		disk = append(disk, make(Refinement, x.refinementLen()))
		x.Refine(disk[i], 0, row)
		x.Add(0, uint32(i), row)
	}
	const k = 13
	s, own, fetches := Searcher{Stored: disk}, len(rows)-1, 0
	s.Reset(rows[own], vector.L2, k)
	s.Scan(x, []uint32{0}, nil)
	hits, err := s.Finish(func(_ int, row uint32, dst []float32) error {
		fetches++
		copy(dst, rows[row])
		return nil
	})
	if err != nil || hits[0].Row != uint32(own) || fetches > k+maxTies {
		t.Errorf("found %v after %d fetches: %v", hits, fetches, err)
	}
}
