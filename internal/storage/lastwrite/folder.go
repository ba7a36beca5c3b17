package lastwrite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/time/rate"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	// nameFormat gives the format's version, the fields of a header, and the number of a part.
	nameFormat = "v1-%d-%d-%d-%d-%x-%x.%d"
	// completeSuffix and the header's completeFrom end the name, if that is not zero.
	completeSuffix = "-from-"
	// partBytes is the most that one object holds, and so what a transfer keeps in memory.
	partBytes = 4 << 20
	// readsAtOnce hides the store's latency, since each seal adds a small run.
	readsAtOnce = 8
)

var errDamaged = errors.New("a run fails its checksum")

// folder is one shard's runs of one kind in the object store, and the copies that this process holds.
// It is not safe for concurrent use.
type folder struct {
	store blob.Store
	path  string
	dir   string // for large copies
	held  map[header]*run
	// spoiled are copies that the local disk has damaged. They stay open until lookups have been given others.
	spoiled []*run
	// owner is set in a folder of deletes and calls, which is mended if the store loses part of it.
	owner *catalog.ShardID
	// reads, unless nil, limits the bytes that are read from the store.
	reads *rate.Limiter
}

func (f *folder) objectName(h header, part int64) string {
	name := f.path + fmt.Sprintf(nameFormat, uint64(h.after), uint64(h.through), uint64(h.lost), h.count, h.checksum, h.nonce, part)
	if h.completeFrom != 0 {
		name += fmt.Sprintf("%s%d", completeSuffix, uint64(h.completeFrom))
	}
	return name
}

func parseName(object string) (h header, ok bool) {
	name, from, hasSuffix := strings.Cut(path.Base(object), completeSuffix)
	_, err := fmt.Sscanf(name, nameFormat, &h.after, &h.through, &h.lost, &h.count, &h.checksum, &h.nonce, new(int))
	if err == nil && hasSuffix {
		_, err = fmt.Sscanf(from, "%d", &h.completeFrom)
	}
	return h, err == nil && h.count >= 0
}

// wholeRuns returns the runs of which every part is listed.
func wholeRuns(objects []blob.Object) (whole []header) {
	sizes := map[header]int64{}
	for _, object := range objects {
		if h, ok := parseName(object.Name); ok {
			sizes[h] += object.Size
		}
	}
	for h, size := range sizes {
		if size == h.size() {
			whole = append(whole, h)
		}
	}
	return whole
}

// put stores a run. It may be repeated.
func (f *folder) put(ctx context.Context, r *run) error {
	_, err := f.putParts(ctx, r)
	return err
}

// putParts stores a run, or returns the number of the part that failed.
func (f *folder) putParts(ctx context.Context, r *run) (int64, error) {
	for offset := int64(0); offset == 0 || offset < r.size(); offset += partBytes {
		data := make([]byte, min(partBytes, r.size()-offset))
		if len(data) > 0 {
			if err := r.readBlocks(data, offset); err != nil {
				return offset / partBytes, err
			}
		}
		if err := f.store.Put(ctx, f.objectName(r.header, offset/partBytes), data); err != nil && !errors.Is(err, blob.ErrExists) {
			return offset / partBytes, err
		}
	}
	return 0, nil
}

// putMerged stores a run that has just been given its nonce, and leaves no parts behind if it cannot.
func (f *folder) putMerged(ctx context.Context, r *run) error {
	part, err := f.putParts(ctx, r)
	// Nobody else has the run, so it is not whole unless that was its last part, and was stored after all.
	if err != nil && ((part+1)*partBytes < r.size() || part > 0 && f.lacks(ctx, r.header, part)) {
		err = errors.Join(err, f.removeParts(ctx, r.header, part))
	}
	return err
}

// lacks reports whether the store says that it does not have a part.
func (f *folder) lacks(ctx context.Context, h header, part int64) bool {
	return errors.Is(f.store.ReadAt(ctx, f.objectName(h, part), make([]byte, 1), 0), blob.ErrNotFound)
}

// removeParts deletes a run's parts up to last. They may have taken all the room that seals had.
func (f *folder) removeParts(ctx context.Context, h header, last int64) error {
	for part := range last + 1 {
		if err := f.store.Delete(ctx, f.objectName(h, part)); err != nil {
			return err
		}
	}
	return nil
}

func (f *folder) get(ctx context.Context, h header) (*run, error) {
	b, err := newBuilder(f.dir, h.size())
	if err != nil {
		return nil, err
	}
	for offset := int64(0); offset < h.size() && err == nil; offset += partBytes {
		var data []byte
		data, err = f.store.Get(ctx, f.objectName(h, offset/partBytes))
		if err == nil {
			err = b.write(data)
		}
		if err == nil && f.reads != nil {
			err = f.reads.WaitN(ctx, min(len(data), partBytes))
		}
	}
	r := b.finish(h)
	if err == nil && r.header != h {
		err = errDamaged
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

// coverage is a set of runs, and what they are known to hold.
type coverage struct {
	runs []*run // the expired one or the inherited ones, the recovered ones, and then the others by rising time
	// The runs have every write in (lost, through].
	lost, through hlc.Timestamp
	// inheritedLost is the time up to which the record of the earlier collections may lack something.
	inheritedLost hlc.Timestamp
}

// unrecovered returns the gaps whose deletes have not been looked for elsewhere.
func (c coverage) unrecovered() []takedown.Interval {
	var held []takedown.Interval
	for _, r := range c.runs {
		held = append(held, takedown.Interval{After: r.after, Through: r.through})
	}
	return takedown.Interval{Through: c.lost}.Without(held)
}

// deletesLost returns the time up to which the runs may lack a delete. It is before lost if the gap's last deletes were all recovered.
func (c coverage) deletesLost() hlc.Timestamp {
	var complete []takedown.Interval
	for _, r := range c.runs {
		switch {
		case !r.recovered():
			complete = append(complete, takedown.Interval{After: r.after, Through: r.through})
		case r.completeFrom != 0:
			complete = append(complete, takedown.Interval{After: r.completeFrom - 1, Through: r.through})
		}
	}
	return endOf(takedown.Interval{Through: c.lost}.Without(complete))
}

// choose returns the runs that are worth reading, and the interval that they cover without a gap. Every write up to
// sealed has been stored, so a gap before that time is a loss. A later one is a seal that is still running.
func choose(all []header, sealed hlc.Timestamp) (chosen []header, lost, through hlc.Timestamp) {
	for _, by := range slices.Clone(all) {
		if by.expired() || by.thinned() {
			all = slices.DeleteFunc(all, by.replaces)
		}
	}
	rank := func(h header) int {
		switch {
		case h.inherited(), h.expired():
			return 0
		case h.recovered():
			return 1
		}
		return 2
	}
	slices.SortFunc(all, func(a, b header) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.after, b.after), cmp.Compare(b.through, a.through),
			cmp.Compare(a.lost, b.lost), cmp.Compare(a.checksum, b.checksum), cmp.Compare(a.nonce, b.nonce), cmp.Compare(a.completeFrom, b.completeFrom))
	})
	for _, h := range slices.Compact(all) {
		switch {
		case h.inherited(), h.recovered():
			chosen = append(chosen, h)
		case h.through > through && h.after <= max(through, sealed):
			if h.after > through {
				lost = h.after
			}
			chosen, through = append(chosen, h), h.through
		}
	}
	if through < sealed {
		return chosen, sealed, sealed
	}
	return chosen, lost, through
}

// load reads the listed runs that are not held yet, or whose copies are spoiled. A run that is damaged in the store counts as lost.
func (f *folder) load(ctx context.Context, objects []blob.Object, sealed hlc.Timestamp) (c coverage, err error) {
	if f.held == nil {
		f.held = map[header]*run{}
	}
	for h, r := range f.held {
		if r.spoiled.Load() {
			f.spoiled = append(f.spoiled, r)
			delete(f.held, h)
		}
	}
	candidates := slices.AppendSeq(wholeRuns(objects), maps.Keys(f.held))
	for {
		var chosen []header
		chosen, c.lost, c.through = choose(slices.Clone(candidates), sealed)
		damaged, err := f.fetch(ctx, chosen)
		if err != nil {
			return c, err
		}
		if slices.ContainsFunc(damaged, header.inherited) {
			c.inheritedLost = hlc.Max
		}
		if len(damaged) > 0 {
			candidates = slices.DeleteFunc(candidates, func(h header) bool { return slices.Contains(damaged, h) })
			continue
		}
		for _, h := range chosen {
			c.runs = append(c.runs, f.held[h])
			if !h.recovered() {
				c.inheritedLost = max(c.inheritedLost, h.lost)
			}
		}
		return c, nil
	}
}

// fetch adds runs to those held, and returns the ones that are damaged.
func (f *folder) fetch(ctx context.Context, wanted []header) (damaged []header, err error) {
	fetched := make([]*run, len(wanted))
	var reads panics.Group
	reads.SetLimit(readsAtOnce)
	for i, h := range wanted {
		fetched[i] = f.held[h]
		if fetched[i] != nil {
			continue
		}
		reads.Go(func() (err error) {
			for range 2 { // The damage may have been done on the way.
				fetched[i], err = f.get(ctx, h)
				if !errors.Is(err, errDamaged) {
					return err
				}
			}
			return nil
		})
	}
	err = reads.Wait()
	for i, h := range wanted {
		if fetched[i] == nil {
			damaged = append(damaged, h)
		} else {
			f.held[h] = fetched[i]
		}
	}
	return damaged, err
}

// keepOnly closes every held run but these.
func (f *folder) keepOnly(runs []*run) {
	kept := make(map[header]*run, len(runs))
	for _, r := range runs {
		kept[r.header] = r
	}
	for h, r := range f.held {
		if kept[h] != r {
			r.close()
		}
	}
	for _, r := range f.spoiled {
		r.close()
	}
	f.held, f.spoiled = kept, nil
}

// removeReplaced deletes the objects of the runs that some others replace, which must be whole in the store.
func (f *folder) removeReplaced(ctx context.Context, objects []blob.Object, by ...header) error {
	var replaced []blob.Object
	for _, object := range objects {
		h, ok := parseName(object.Name)
		if ok && slices.ContainsFunc(by, func(other header) bool { return other.replaces(h) }) {
			replaced = append(replaced, object)
		}
	}
	return blob.DeleteAll(ctx, f.store, replaced)
}
