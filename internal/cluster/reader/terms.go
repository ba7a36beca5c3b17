package reader

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/bounded"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// BM25 weighs a term by how many of the collection's rows have it, so a keyword search first counts its terms.
// An exact count needs the whole mask, and a round of its own. A large collection's statistics hardly move
// in some seconds, so there the mask is left out and the counts are reused. See journal/search/text-and-hybrid.md.

const (
	// exactStatisticsRows is the size of collection below which every search counts its terms exactly.
	exactStatisticsRows = 100_000
	// statisticsLifetime is how long a term's statistics are reused, by the snapshots' clock.
	statisticsLifetime = 10 * time.Second
	// One search renews a count that is older than renewAfter, and the others go on using it for renewalTime. A common
	// term has a million postings, and if every search under way counted it at once the query nodes would fall behind.
	renewAfter, renewalTime = 8 * time.Second, time.Second
	// maxCachedTermBytes bounds the cache's memory.
	maxCachedTermBytes = 64
)

// termCache has the counts that searches have needed lately.
type termCache struct {
	mu     sync.Mutex // guards counts, and what it points to
	counts bounded.Map[countName, *datedCount]
}

// countName names one of a field's read.TermCounts.
type countName struct {
	attr, position int // the position is read.CountOfFirstTerm for every term
	term           string
}

func nameOfCount(q *read.FieldQuery, position int) countName {
	if position < read.CountOfFirstTerm {
		return countName{q.Attr, position, ""}
	}
	return countName{q.Attr, read.CountOfFirstTerm, q.Text.Terms[position-read.CountOfFirstTerm]}
}

type datedCount struct {
	count   int64
	at      hlc.Timestamp
	renewAt time.Time // when the next search that needs it should count it again
}

// get fills in those of a query's counts that it has, and returns the positions of those that the caller must count.
func (c *termCache) get(q *read.FieldQuery, now hlc.Timestamp, counts read.TermCounts) (missing []int) {
	oldest := hlc.At(now.Time().Add(-statisticsLifetime))
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range counts {
		switch known, ok := c.counts.Get(nameOfCount(q, i)); {
		case !ok || known.at <= oldest:
			missing = append(missing, i)
		case now.Time().After(known.renewAt):
			known.renewAt = now.Time().Add(renewalTime)
			missing = append(missing, i)
		default:
			counts[i] = known.count
		}
	}
	return missing
}

// put keeps the counts at some positions.
func (c *termCache) put(q *read.FieldQuery, now hlc.Timestamp, counts read.TermCounts, positions []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range positions {
		if name := nameOfCount(q, i); len(name.term) <= maxCachedTermBytes {
			name.term = strings.Clone(name.term)
			c.counts.Put(name, &datedCount{counts[i], now, now.Time().Add(renewAfter)})
		}
	}
}

// CountsTermsExactly reports whether every keyword search of the view does so, and therefore needs the mirrors.
func (v *Routes) CountsTermsExactly() bool { return v.StoredRows() < exactStatisticsRows }

// weigh returns a BM25 query with the collection's statistics. If exact is set, they depend on nothing but the snapshot.
// The search must have no request yet, and its snapshot must be known.
func (s *search) weigh(ctx context.Context, q *read.FieldQuery, exact bool) (*read.FieldQuery, error) {
	exact = exact || s.view.CountsTermsExactly()
	cache := &s.terms
	if exact {
		cache = new(termCache)
	}
	counts := make(read.TermCounts, read.CountOfFirstTerm+len(q.Text.Terms))
	missing := cache.get(q, s.snapshot.Time, counts)
	if len(missing) == 0 {
		return q.Weigh(counts), nil
	}

	unknown := *q
	unknown.Text.Terms, unknown.TermsOnly = nil, missing[0] >= read.CountOfFirstTerm
	answeredAt := slices.Clone(missing)
	for j, i := range missing {
		if i >= read.CountOfFirstTerm {
			answeredAt[j] = read.CountOfFirstTerm + len(unknown.Text.Terms)
			unknown.Text.Terms = append(unknown.Text.Terms, nameOfCount(q, i).term)
		}
	}
	answer, err := s.countTerms(ctx, &unknown, exact)
	if err != nil {
		return nil, err
	}
	for j, i := range missing {
		counts[i] = answer[answeredAt[j]]
	}
	cache.put(q, s.snapshot.Time, counts, missing)
	return q.Weigh(counts), nil
}

// countTerms counts over every row of the snapshot. Unless exact is set, it also counts the sealed rows that have changed since the frontier.
func (s *search) countTerms(ctx context.Context, q *read.FieldQuery, exact bool) (read.TermCounts, error) {
	s.request = read.CountTerms(q)
	request, began := s.request, time.Now()
	defer func() { s.timing.Growing += time.Since(began) - s.timing.Sealed }()
	if exact {
		if s.replica.Local() == nil {
			return nil, readreplica.ErrNeedsMirrors
		}
		hidden := s.replica.Local().ExcludeThroughSnapshot(s.mask())
		defer hidden.Release()
		request.Visibility = hidden.Visibility
	}
	asked := time.Now()
	sealed, err := s.askSealed(ctx, request)
	s.timing.Sealed = time.Since(asked)
	if err != nil {
		return nil, err
	}
	// The replica may be on another node, and only hits can be sent there. So it counts just its own rows.
	growing, err := s.askReplica(ctx, readreplica.Read{Request: read.Request{Source: request.Source}, Slow: !q.Quick()})
	counts := make(read.TermCounts, read.CountOfFirstTerm+len(q.Text.Terms)) // An empty collection has no part to give any.
	counts.Add(growing.Terms)
	for _, part := range sealed.results {
		counts.Add(part.Terms)
	}
	return counts, err
}
