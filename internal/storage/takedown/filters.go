package takedown

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Filters is the folder in which a restored collection keeps the filters of its deletes, for the rows that its restore held.
//
// Invariant: a filter that has been added is either there or within the interval of a mark, which Erase leaves in its place.
type Filters struct {
	Store  blob.Store
	Folder string
}

// Filter is the encoded filter of one delete.
type Filter struct {
	Time    hlc.Timestamp
	Encoded []byte
	// Lasting says that it tells nothing of any row, as with a truncate. Any other must be erased with the rows that it deleted.
	Lasting bool
}

const (
	erasableFolder, lastingFolder = "erasable/", "lasting/"
	// markFormat names an empty object after an interval.
	markFormat = lastingFolder + "erased-%d-%d"
)

// ErrDamagedFilter means that a stored filter fails its checksum.
var ErrDamagedFilter = errors.New("a stored filter is damaged")

func (f Filter) name() string {
	if f.Lasting { // Only the first call with that filter is kept.
		return fmt.Sprintf("%s%x", lastingFolder, sha256.Sum256(f.Encoded))
	}
	return fmt.Sprintf("%s%d-%x", erasableFolder, uint64(f.Time), sha256.Sum256(f.Encoded))
}

// Add stores a filter. It is safe to repeat.
func (fs Filters) Add(ctx context.Context, f Filter) error {
	var w codec.Writer
	w.Uint64(uint64(f.Time))
	w.Bytes(f.Encoded)
	return fs.put(ctx, f.name(), w.Buf)
}

// AddErased stores only the mark that a filter of some time would leave. It is safe to repeat.
func (fs Filters) AddErased(ctx context.Context, at hlc.Timestamp) error {
	return fs.mark(ctx, instant(at))
}

func instant(at hlc.Timestamp) Interval { return Interval{at - 1, at} }

func (fs Filters) mark(ctx context.Context, erased Interval) error {
	return fs.put(ctx, fmt.Sprintf(markFormat, uint64(erased.After), uint64(erased.Through)), nil)
}

func (fs Filters) put(ctx context.Context, name string, data []byte) error {
	if err := fs.Store.Put(ctx, fs.Folder+name, data); !errors.Is(err, blob.ErrExists) {
		return err
	}
	return nil
}

// Each visits the filters that are left. It returns an interval that covers all the erased ones, which is zero if there are none.
// The redacted filters of 0f898bb2, which lie outside both folders, cannot be tested and so count as erased.
func (fs Filters) Each(ctx context.Context, visit func(Filter) error) (erased Interval, err error) {
	for _, folder := range []string{erasableFolder, ""} { // A filter that is erased meanwhile has its mark by the second listing.
		objects, err := fs.Store.List(ctx, fs.Folder+folder)
		if err != nil {
			return erased, err
		}
		for _, object := range objects {
			if folder != erasableFolder && strings.HasPrefix(object.Name, fs.Folder+erasableFolder) {
				continue
			}
			if !strings.Contains(strings.TrimPrefix(object.Name, fs.Folder), "/") {
				at, err := fs.timeOfRedacted(ctx, object.Name)
				if err != nil {
					return erased, err
				}
				erased = erased.widened(instant(at))
				continue
			}
			var after, through uint64
			if _, err := fmt.Sscanf(object.Name, fs.Folder+markFormat, &after, &through); err == nil {
				erased = erased.widened(Interval{hlc.Timestamp(after), hlc.Timestamp(through)})
				continue
			}
			f, err := fs.get(ctx, object.Name)
			if err == nil {
				err = visit(f)
			}
			if err != nil && (folder != erasableFolder || !errors.Is(err, blob.ErrNotFound)) {
				return erased, err
			}
		}
	}
	return erased, nil
}

func (fs Filters) get(ctx context.Context, name string) (Filter, error) {
	data, err := fs.Store.Get(ctx, name)
	if err != nil {
		return Filter{}, err
	}
	r := codec.NewReader(data)
	f := Filter{hlc.Timestamp(r.Uint64()), r.Bytes(), strings.HasPrefix(name, fs.Folder+lastingFolder)}
	if r.Finish() != nil || fs.Folder+f.name() != name {
		return Filter{}, ErrDamagedFilter
	}
	return f, nil
}

func (fs Filters) timeOfRedacted(ctx context.Context, name string) (hlc.Timestamp, error) {
	data, err := fs.Store.Get(ctx, name)
	if err != nil {
		return 0, err
	}
	r := codec.NewReader(data)
	at := hlc.Timestamp(r.Uint64())
	if at == 0 {
		return 0, ErrDamagedFilter
	}
	return at, nil
}

// widened returns the least interval that covers both. A zero i is empty.
func (i Interval) widened(other Interval) Interval {
	if i == (Interval{}) {
		return other
	}
	return Interval{min(i.After, other.After), max(i.Through, other.Through)}
}

// EraseFilters erases those of some objects that are erasable filters and are due. It first leaves a mark in each of their folders.
func EraseFilters(ctx context.Context, store blob.Store, objects []blob.Object, due func(name string, at hlc.Timestamp) bool) (failed error) {
	doomed, marks := map[string][]blob.Object{}, map[string]Interval{}
	for _, object := range objects {
		var at hlc.Timestamp
		folder, file, _ := strings.Cut(object.Name, erasableFolder)
		if _, err := fmt.Sscanf(file, "%d-", (*uint64)(&at)); err == nil && due(object.Name, at) {
			doomed[folder], marks[folder] = append(doomed[folder], object), marks[folder].widened(instant(at))
		}
	}
	for folder, mark := range marks {
		err := Filters{store, folder}.mark(ctx, mark)
		if err == nil {
			err = blob.DeleteAll(ctx, store, doomed[folder])
		}
		failed = errors.Join(failed, err)
	}
	return failed
}
