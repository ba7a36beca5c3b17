package reader

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
)

func TestTermCountsAreReusedForAWhile(t *testing.T) {
	var cache termCache
	at := func(after time.Duration) hlc.Timestamp { return hlc.At(time.Unix(1e9, 0).Add(after)) }
	query := func(attr int, terms ...string) *read.FieldQuery {
		return &read.FieldQuery{Attr: attr, Text: read.TextQuery{Terms: terms}}
	}
	cache.put(query(1, "bike", "red"), at(0), read.TermCounts{100, 900, 30, 7}, []int{0, 1, 2, 3})
	for name, c := range map[string]struct {
		query   *read.FieldQuery
		after   time.Duration
		counts  read.TermCounts
		missing []int
	}{
		"another query": {query(1, "red", "sofa"), statisticsLifetime / 2, read.TermCounts{100, 900, 7, 0}, []int{3}},
		"another field": {query(2, "red"), 0, read.TermCounts{0, 0, 0}, []int{0, 1, 2}},
		"too late":      {query(1, "red"), statisticsLifetime, read.TermCounts{0, 0, 0}, []int{0, 1, 2}},
	} {
		counts := make(read.TermCounts, len(c.counts))
		if missing := cache.get(c.query, at(c.after), counts); !slices.Equal(missing, c.missing) || !slices.Equal(counts, c.counts) {
			t.Errorf("%s: got %v, lacking %v", name, counts, missing)
		}
	}
}

func TestOneSearchAtATimeRenewsACount(t *testing.T) {
	var cache termCache
	began, query := time.Unix(1e9, 0), &read.FieldQuery{Text: read.TextQuery{Terms: []string{"bike"}}}
	cache.put(query, hlc.At(began), read.TermCounts{100, 900, 30}, []int{0, 1, 2})
	// The first renewal is never finished, as when its caller leaves.
	var renewals []time.Duration
	for after := time.Duration(0); after < statisticsLifetime; after += renewalTime / 4 {
		if len(cache.get(query, hlc.At(began.Add(after)), make(read.TermCounts, 3))) > 0 {
			renewals = append(renewals, after)
		}
	}
	if len(renewals) != 2 || renewals[0] < renewAfter {
		t.Errorf("searches counted the term again after %v", renewals)
	}
}
