package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// A record is written to the first tier, and rewritten at most twice. Merges never list the last, which has nearly all the files.
const (
	freshTier = iota // a file for each seal or event
	roundTier        // a file for each call of Merge
	finalTier        // files that are large, or cover a long time
	tiers
)

// fullFile is about the most bytes that a merge puts in one file. That is 1.3M deletes, which take 100 MB to merge.
const fullFile = 16 << 20

// Merge replaces small files with larger ones. A file expires only as a whole, so none is made to cover much more than span.
func (l Log) Merge(ctx context.Context, span time.Duration) (first error) {
	for _, tier := range []int{freshTier, roundTier} {
		files, err := l.list(ctx, tier, "")
		if err != nil {
			return err
		}
		slices.SortFunc(files, func(a, b file) int { return cmp.Or(strings.Compare(a.stream, b.stream), cmp.Compare(a.after, b.after)) })
		for len(files) > 0 && ctx.Err() == nil {
			n, full := nextRun(files, span)
			if full {
				first = cmp.Or(first, l.merge(ctx, files[:n], finalTier))
			} else if tier == freshTier {
				first = cmp.Or(first, l.merge(ctx, files[:n], roundTier))
			}
			files = files[n:]
		}
	}
	return cmp.Or(first, ctx.Err())
}

// nextRun returns how many of the files belong in one, and whether that one has no room for the stream's next.
func nextRun(files []file, span time.Duration) (n int, full bool) {
	size := files[0].size
	for n = 1; n < len(files) && files[n].stream == files[0].stream; n++ {
		size += files[n].size
		if size > fullFile || files[n].through > files[0].after.Add(span) {
			return n, true
		}
	}
	return n, false
}

// merge replaces some files of a stream with one in a higher tier. It leaves a damaged file in place, so that look-ups report it.
func (l Log) merge(ctx context.Context, inputs []file, tier int) error {
	contents := make([][]byte, len(inputs))
	var requests errgroup.Group
	requests.SetLimit(requestsAtOnce)
	for i, f := range inputs {
		requests.Go(func() (err error) {
			contents[i], err = l.Store.Get(ctx, f.object())
			if errors.Is(err, blob.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	var (
		intact []file
		merged file
		data   []byte
	)
	err := cpu.Run(cpu.Compaction, func() error {
		var records []record
		for i, f := range inputs {
			more, err := f.decode(records, contents[i])
			if err == nil {
				records, intact = more, append(intact, f)
			} else if !errors.Is(err, errDamaged) {
				return err
			}
		}
		if len(records) > 0 {
			merged, data = encodeFile(tier, inputs[0].stream, records)
		}
		return nil
	})
	if err != nil || data == nil {
		return err
	}
	if err := l.Store.Put(ctx, merged.object(), data); err != nil && !errors.Is(err, blob.ErrExists) {
		return err
	}
	if stored, err := l.Store.Get(ctx, merged.object()); err != nil || !slices.Equal(stored, data) {
		return errors.Join(fmt.Errorf("%s cannot be read back", merged.object()), err)
	}
	for _, f := range intact {
		requests.Go(func() error { return l.Store.Delete(ctx, f.object()) })
	}
	return requests.Wait()
}

// ClockStore returns the place for the clock by which the log expires.
func (l Log) ClockStore() blob.Store { return blob.Within(l.Store, root) }

// Expire deletes the files that hold nothing after a time, and then the names of the dropped or restored collections that have no records left.
func (l Log) Expire(ctx context.Context, through hlc.Timestamp, dropped func(collection uint64) bool) error {
	names, err := l.Store.List(ctx, namesFolder)
	if err != nil {
		return err
	}
	var expired []blob.Object
	recorded := map[string]bool{} // by the folder that the stream is in
	for tier := range tiers {
		files, err := l.list(ctx, tier, "")
		if err != nil {
			return err
		}
		for _, f := range files {
			if f.through <= through {
				expired = append(expired, blob.Object{Name: f.object()})
			} else {
				recorded[path.Dir(path.Clean(f.stream))+"/"] = true
			}
		}
	}
	for _, object := range names {
		h, ok := parseHolder(object.Name)
		if ok && (h.Through <= through && h.Through != hlc.Max || h.Cluster == "" && dropped(h.ID) && !recorded[h.folder(deletesKind)]) {
			expired = append(expired, object)
		}
	}
	return blob.DeleteAll(ctx, l.Store, expired)
}
