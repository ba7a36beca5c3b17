package ban

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/panics"
)

// maxListings bounds the listings in a row that bring a reader no nearer to its end, because files were merged under it.
const maxListings = 20

var errGone = errors.New("a file of bans was listed, and is not there")

// eachFile visits, so many at once, files that between them hold every record in a range that was stored before the call.
//
// A listing is not atomic, so it may miss both the inputs and the output of a merge that runs meanwhile. The next one has the
// output, and counts for a hash if no file that covers it has gone between the two, or before it could be visited.
// Each shard merges its own files, so there may be no moment at which all are quiet. Only the unsettled hashes are tried again.
func (l Ledger) eachFile(ctx context.Context, within Range, atOnce int, visit func(file) error) error {
	last, err := l.listOnce(ctx, within)
	if err != nil {
		return err
	}
	unsettled, visited := ranges{within}, map[string]bool{}
	for fruitless := 0; ; {
		files, err := l.listOnce(ctx, within)
		if err != nil {
			return err
		}
		wanted := slices.DeleteFunc(slices.Clone(files), func(f file) bool { return visited[f.name] || !unsettled.overlap(f.Range) })
		errs, err := visitAll(wanted, atOnce, visit)
		if err != nil {
			return err
		}
		changed, missing := rangesOfGone(last, files), error(nil)
		for i, err := range errs {
			visited[wanted[i].name] = err == nil
			if errors.Is(err, errGone) {
				changed, missing = append(changed, wanted[i].Range), err
			} else if err != nil {
				return err
			}
		}
		left := unsettled.intersect(changed)
		if len(left) == 0 {
			return nil
		}
		fruitless++
		if !slices.Equal(left, unsettled) {
			fruitless = 0
		}
		if fruitless == maxListings {
			return cmp.Or(missing, fmt.Errorf("the files in %s keep changing", l.folder))
		}
		unsettled, last = left, files
	}
}

// smallFileBytes is the size up to which partsAtOnce files take less memory than one full one.
const smallFileBytes = fullFileBytes / partsAtOnce

// visitAll returns the error of each file's visit. Its limit does not bind small files, which must be read before they are merged.
func visitAll(files []file, atOnce int, visit func(file) error) ([]error, error) {
	errs := make([]error, len(files))
	var visits panics.Group
	visits.SetLimit(partsAtOnce)
	large := make(chan struct{}, atOnce)
	for i, f := range files { // Small files come first, and they are the ones that are soon merged.
		visits.Go(func() error {
			if f.size > smallFileBytes {
				large <- struct{}{}
				defer func() { <-large }()
			}
			errs[i] = visit(f)
			return nil
		})
	}
	return errs, visits.Wait()
}

// rangesOfGone returns the ranges of the files that are in one listing and not in the next.
func rangesOfGone(before, after []file) (gone []Range) {
	for _, old := range before {
		if _, found := slices.BinarySearchFunc(after, old, func(a, b file) int { return strings.Compare(a.name, b.name) }); !found {
			gone = append(gone, old.Range)
		}
	}
	return gone
}

// ranges is a set of hashes. Its ranges rise, and do not overlap.
type ranges []Range

func (rs ranges) overlap(r Range) bool { return slices.ContainsFunc(rs, r.overlaps) }

// intersect returns the hashes that are also in any of some others, which it reorders.
func (rs ranges) intersect(others []Range) (common ranges) {
	slices.SortFunc(others, func(a, b Range) int { return cmp.Compare(a.First, b.First) })
	for _, r := range rs {
		for _, other := range others {
			if !r.overlaps(other) {
				continue
			}
			part := Range{max(r.First, other.First), min(r.Last, other.Last)}
			if n := len(common); n > 0 && common[n-1].overlaps(part) {
				common[n-1].Last = max(common[n-1].Last, part.Last)
			} else {
				common = append(common, part)
			}
		}
	}
	return common
}
