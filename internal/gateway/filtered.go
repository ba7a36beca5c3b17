package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/schema"
)

// These are in efforts of an unfiltered search. See journal/filters.md for their trials.
const (
	// firstWidth makes one round enough if two fifths of the rows nearby pass.
	firstWidth = 1.4
	// evenQuota is the yield that later rounds seek.
	evenQuota = 0.9
	// unevenQuota is for a filter that goes with the vectors. The rows that pass may
	// then all be far away, where one cell is about as likely as the next.
	unevenQuota = 2.6
	// farQuota is the most that a search of every region asks of each node.
	farQuota = 4
	// Beyond maxWidth, naming the cells costs more than having the scalar indexes find them.
	maxWidth = 8
)

// widthMargin covers the chance that farther cells yield less than those seen.
const widthMargin = 1.1

// sifted reports whether the search is one that widens until enough rows pass.
func (s *search) sifted() bool { return s.request.Filter != nil && s.effort > 0 }

// askSifted asks the sealed side about ever more cells, until they yield as much as
// those of an unfiltered search would. Nothing is assumed about the filter: each
// round is sized by the rows that passed in the one before. If few did, it asks
// every region, and returns no cells.
func (s *search) askSifted(ctx context.Context, request read.Request, found *findings) (cells []schema.Tag, err error) {
	table := s.view.atlas.Table
	probes := table.Route(request.Vector, firstWidth*s.effort, make([]router.Probe, 0, 256))
	width := float64(len(probes))
	for quota := width / firstWidth; ; {
		request.Quota = float32(quota)
		if found.sealed, err = s.scatter(request, quick).ask(ctx, s.view.parts(probes), nil); err != nil {
			return nil, err
		}
		yield := found.yield()
		if !yield.Even() {
			quota = unevenQuota * s.effort
		}
		if yield.Worth >= float32(quota) {
			return s.view.tags(probes), nil
		}
		s.g.metrics.widenings.Inc()
		quota = max(quota, evenQuota*s.effort)
		width = widthMargin * max(quota*float64(yield.Cells)/float64(yield.Worth), width+1)
		if yield.Worth == 0 || width > min(maxWidth*s.effort, float64(table.Cells())/2) {
			break
		}
		probes = table.Closest(request.Vector, int(width), make([]router.Probe, 0, int(width)+1))
	}
	request.Quota, request.Rival = float32(farQuota*s.effort), read.Bound{Set: true, Distance: found.reach()}
	found.sealed, err = s.scatter(request, slow).ask(ctx, s.view.regions, nil)
	s.exhausted = found.yield().Worth < read.LeastOfQuota*request.Quota // so no node stopped early
	return nil, err
}

func (f *findings) yield() (sum read.Yield) {
	for _, result := range f.sealed {
		sum.Add(result.Yield)
	}
	return sum
}
