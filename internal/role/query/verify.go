package query

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A region that was borrowed, or restored from an image, is served without its files having been read.
// They are read afterwards, so that damage is mended while the query nodes still have the rows.
const (
	verifyEvery = time.Second
	// verifyRest is how many times as long as a read took the node then rests, to leave the store to others.
	verifyRest = 9
	// verifyRetry is the pause before files are read again that could not be verified.
	verifyRetry = 10 * time.Second
)

// verifyUnread verifies the files of such regions until ctx ends.
func (s *Server) verifyUnread(ctx context.Context) {
	for wait.Sleep(ctx, verifyEvery) == nil {
		for id, f := range s.allFollowers() {
			v := s.node.State.View(id)
			if v == nil {
				continue
			}
			var unread []view.Region
			for file := range f.unread.Range {
				f.unread.Delete(file)
				if r := regionOfFile(v, file.(string)); r != nil {
					unread = append(unread, *r)
				}
			}
			for _, r := range f.verify(sealed.AtPace(ctx, sealed.UpkeepPace), unread, v, verifyRest) {
				f.unread.Store(r.File, nil)
			}
		}
	}
}

// verify reads the files that some regions of v need, notes any damage, and returns the regions that it
// could not show to be whole in the store. After each read it rests for a multiple of the time that it took.
func (f *follower) verify(ctx context.Context, regions []view.Region, v *view.View, rest time.Duration) (doubtful []view.Region) {
	if failed := f.verifyFailed.Load(); len(regions) == 0 || failed != nil && time.Since(*failed) < verifyRetry {
		return regions
	}
	passes := func(read func(context.Context) error) bool {
		reading, cancel := context.WithTimeout(ctx, loadPatience)
		defer cancel()
		start := time.Now()
		if err := read(reading); err != nil {
			f.noteDamage(err)
			f.verifyFailed.Store(new(time.Now()))
			return false
		}
		return wait.Sleep(ctx, rest*time.Since(start)) == nil
	}
	if !passes(func(ctx context.Context) error { return segment.VerifyShares(ctx, f.host.Store(), regions, v) }) {
		return regions
	}
	return slices.DeleteFunc(regions, func(r view.Region) bool {
		return passes(func(ctx context.Context) error { return segment.VerifyStored(ctx, f.host.Store(), r, v) })
	})
}
