package sealed

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Most rows pass an iterator's filter. Offering them as they are stored would test and sort several pages' worth for
// each page, since lower keys keep turning up. So a Scan first guesses from a sample at which key its page will
// end, and takes only the rows up to that one, in order.

const (
	// minOrderedRows is the least limit for which the sample costs less than it saves.
	minOrderedRows = 500
	// samplesPerPage sampled rows stand for one limit of rows, and the guess is the key of rank guessRank. With no
	// filter, about one guess in a thousand is then too low.
	samplesPerPage, guessRank = 16, 30
	// maxPagesGuessed bounds the work on a guess that is far too high.
	maxPagesGuessed = 8
)

// keyedRow is a visible row with its key.
type keyedRow struct {
	key schema.Key
	sourceRow
}

// lowestInOrder reports whether it has found a Scan's rows among those with keys in a range. If not, it has offered none.
func (r *Reader) lowestInOrder(keys filter.KeyRange) (done bool, _ error) {
	limit := r.q.Limit
	if limit < minOrderedRows || r.q.After != nil {
		return false, nil
	}
	guess, guessed := r.guessLastKey(keys, limit/samplesPerPage)
	if !guessed {
		return false, nil
	}
	keys.LimitTo(guess)
	rows := make([]keyedRow, 0, 3*limit)
	for _, s := range r.sources[:r.asked] {
		r.candidates = s.columns.withKeysIn(r.candidates[:0], s.visible, keys)
		if len(rows)+r.candidates.count() > maxPagesGuessed*limit {
			return false, nil
		}
		for row := range r.candidates.all() {
			rows = append(rows, keyedRow{s.columns.key(row), sourceRow{s, row}})
		}
		if err := r.meter.Check(); err != nil {
			return false, err
		}
	}
	slices.SortFunc(rows, func(a, b keyedRow) int { return a.key.Compare(b.key) })
	passed := r.firstPassing(rows, limit)
	if len(passed) < limit {
		return false, nil
	}
	for _, at := range passed {
		r.offer(at.source, at.row, read.Hit{})
	}
	return true, nil
}

// guessLastKey samples one visible row in so many, and returns the key of guessRank among those in a range.
func (r *Reader) guessLastKey(keys filter.KeyRange, stride int) (guess schema.Key, found bool) {
	var lowest []schema.Key // in order
	for _, s := range r.sources[:r.asked] {
		c := &s.columns
		for row := uint32(stride / 2); row < c.rows; row += uint32(stride) {
			r.step()
			if !s.visible.has(row) {
				continue
			}
			key := c.key(row)
			if keys.Above(key) || keys.Below(key) {
				continue
			}
			rank, _ := slices.BinarySearchFunc(lowest, key, schema.Key.Compare)
			lowest = slices.Insert(lowest, rank, key)
			if len(lowest) >= guessRank {
				lowest = lowest[:guessRank]
				keys.LimitTo(lowest[guessRank-1])
			}
		}
	}
	return keys.Max, len(lowest) == guessRank
}

// firstPassing leaves, in place, up to limit of the rows that pass the filter.
func (r *Reader) firstPassing(rows []keyedRow, limit int) []keyedRow {
	const ahead = 8
	passed := rows[:0]
	for i, at := range rows {
		if i+2*ahead < len(rows) {
			rows[i+2*ahead].source.columns.prefetchStart(rows[i+2*ahead].row)
			rows[i+ahead].source.columns.prefetchRecord(rows[i+ahead].row)
		}
		if r.passes(at.source, at.row) {
			passed = append(passed, at)
		}
		if len(passed) == limit {
			break
		}
	}
	return passed
}
