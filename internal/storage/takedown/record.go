package takedown

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	root = "takedowns/"
	// nameFormat lists the fields of a file, in order.
	nameFormat = "%d-%d-%d-%d-%t-%x"
	// requestsAtOnce hides the store's latency, since there is a small file for each seal.
	requestsAtOnce = 32
	// A collection has a folder for each hour. An interval of up to hoursListedSingly is
	// read by listing just its own folders.
	hoursListedSingly = 24
	// remainderTimeout keeps the listing of a large record from holding up a seal.
	remainderTimeout = 2 * time.Second
)

// Record is the deletes of one collection, in the object store.
type Record struct {
	store  blob.Store
	folder string
}

// NewRecord returns the record of the collection with that ID.
func NewRecord(store blob.Store, collection uint64) Record {
	return Record{store, fmt.Sprintf("%s%d/", root, collection)}
}

// NewWriteRecord returns the record of the keys that were written, and not deleted, in the collection with
// that ID, if it was restored. It tells the restore's rows from those that clients have written since.
func NewWriteRecord(store blob.Store, collection uint64) Record {
	return Record{store, fmt.Sprintf("%s%d-writes/", root, collection)}
}

// file is what an object's name says of it. A file holds either a sealed interval of a
// shard, or its tail: everything from some time until its collection was dropped.
type file struct {
	shard int
	// Interval ends, for a tail, at the time of writing. That end serves only for expiry.
	Interval
	count    int
	tail     bool
	checksum uint64 // of the other fields and the contents

	object string
}

func parseFile(object string) (f file, ok bool) {
	_, err := fmt.Sscanf(path.Base(object), nameFormat, &f.shard, &f.After, &f.Through, &f.count, &f.tail, &f.checksum)
	f.object = object
	return f, err == nil
}

// parseObject is parseFile for an object of any record. It also returns the ID of that record's collection.
func parseObject(object string) (collection uint64, f file, ok bool) {
	_, err := fmt.Sscanf(object, root+"%d", &collection)
	f, ok = parseFile(object)
	return collection, f, ok && err == nil
}

func (f file) name() string {
	return fmt.Sprintf(nameFormat, f.shard, uint64(f.After), uint64(f.Through), f.count, f.tail, f.checksum)
}

func (f file) sum(data []byte) uint64 {
	f.checksum = xxhash.Sum64(data)
	return xxhash.Sum64String(f.name())
}

func hourOf(t hlc.Timestamp) int64 { return t.Time().Unix() / 3600 }

func (r Record) hourFolder(hour int64) string { return fmt.Sprintf("%s%d/", r.folder, hour) }

// AddSealed stores every delete that a shard committed in an interval. It may be
// repeated, and intervals may overlap.
func (r Record) AddSealed(ctx context.Context, shard int, sealed Interval, entries []Entry) error {
	return r.add(ctx, file{shard: shard, Interval: sealed}, entries)
}

// AddRemainder is AddSealed for a seal that has been tried before. It stores only what the earlier attempts did not.
// Each reaches further than the last, so their copies of the same entries would otherwise fill the store for a week.
func (r Record) AddRemainder(ctx context.Context, shard int, sealed Interval, entries []Entry) error {
	listing, cancel := context.WithTimeout(ctx, remainderTimeout)
	defer cancel()
	files, _ := r.list(listing, sealed) // Without a listing, the whole interval is stored.
	var stored []Interval
	for _, f := range files {
		// A file that ends later may lie in a folder which a scan up to this seal does not list.
		if f.shard == shard && !f.tail && f.Through <= sealed.Through {
			stored = append(stored, f.Interval)
		}
	}
	missing := sealed.Without(stored)
	if len(missing) == 0 {
		return nil
	}
	sealed.After = missing[0].After
	rest := slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.Time <= sealed.After })
	return r.AddSealed(ctx, shard, sealed, rest)
}

// AddTail stores every delete later than after in a shard whose log has committed a drop.
func (r Record) AddTail(ctx context.Context, shard int, after hlc.Timestamp, entries []Entry) error {
	written := Interval{after, max(after+1, hlc.At(time.Now()))}
	return r.add(ctx, file{shard: shard, Interval: written, tail: true}, entries)
}

func (r Record) add(ctx context.Context, f file, entries []Entry) error {
	_, err := r.put(ctx, f, entries)
	return err
}

// put stores a file, and returns it with the fields that its entries decide.
func (r Record) put(ctx context.Context, f file, entries []Entry) (file, error) {
	data := marshalWithCauses(entries)
	f.count = len(entries)
	f.checksum = f.sum(data)
	f.object = r.hourFolder(hourOf(f.Through)) + f.name()
	err := r.store.Put(ctx, f.object, data)
	if errors.Is(err, blob.ErrExists) {
		return f, nil
	}
	return f, err
}

// DiscardAfter deletes the files of one shard that reach beyond a time, which must be no earlier than the newest view's frontier.
// They are from seals that were never published, and the next seal records again whatever the log has kept.
func (r Record) DiscardAfter(ctx context.Context, shard int, t hlc.Timestamp) error {
	files, err := r.list(ctx, Interval{t, hlc.At(max(t, hlc.At(time.Now())).Time().Add(time.Hour))})
	if err != nil {
		return err
	}
	var objects []blob.Object
	for _, f := range files {
		if f.shard == shard {
			objects = append(objects, blob.Object{Name: f.object})
		}
	}
	return blob.DeleteAll(ctx, r.store, objects)
}

// ShardsWithDeletes returns one more than the index of the last shard that has a delete on record, or zero if none has.
func (r Record) ShardsWithDeletes(ctx context.Context) (shards int, err error) {
	files, err := r.list(ctx, Interval{Through: hlc.Max})
	for _, f := range files {
		if f.count > 0 {
			shards = max(shards, f.shard+1)
		}
	}
	return shards, err
}

// Newest returns the end of the latest interval that a seal has stored, whether or not it was published.
func (r Record) Newest(ctx context.Context) (newest hlc.Timestamp, err error) {
	files, err := r.list(ctx, Interval{Through: hlc.Max})
	for _, f := range files {
		newest = max(newest, f.Through)
	}
	return newest, err
}

// list returns the files that may hold deletes in an interval.
func (r Record) list(ctx context.Context, wanted Interval) (files []file, err error) {
	folders := []string{r.folder}
	first, last := hourOf(wanted.After), hourOf(wanted.Through)
	if last-first < hoursListedSingly {
		folders = nil
		for hour := first; hour <= last; hour++ {
			folders = append(folders, r.hourFolder(hour))
		}
	}
	for _, folder := range folders {
		objects, err := r.store.List(ctx, folder)
		if err != nil {
			return nil, err
		}
		for _, object := range objects {
			f, ok := parseFile(object.Name)
			if ok && (f.Through > wanted.After || f.tail) {
				files = append(files, f)
			}
		}
	}
	return files, nil
}

// read returns a file's entries, and whether it is intact. The name alone proves that a file is empty.
// An error means that the store did not say.
func (r Record) read(ctx context.Context, f file) ([]Entry, bool, error) {
	if f.count == 0 {
		return nil, f.checksum == f.sum(Marshal(nil)), nil
	}
	data, err := r.store.Get(ctx, f.object)
	if errors.Is(err, blob.ErrUnreadable) {
		err = fmt.Errorf("%w; if %s is lost for good, delete it, and it will count as a gap", err, f.object)
	}
	if err != nil && !blob.IsLost(err) {
		return nil, false, failure.Unavailable.Errorf("cannot read the record of takedowns: %w", err)
	}
	if err != nil || f.checksum != f.sum(data) {
		return nil, false, nil
	}
	entries, err := Unmarshal(data)
	return entries, err == nil, nil
}

// Prune deletes the files that hold nothing after the time which expired gives for their
// collection. A tail has no known end, so it goes only when that time is hlc.Max.
func Prune(ctx context.Context, store blob.Store, expired func(collection uint64) hlc.Timestamp) error {
	objects, err := store.List(ctx, root)
	if err != nil {
		return err
	}
	return blob.DeleteAll(ctx, store, slices.DeleteFunc(objects, func(object blob.Object) bool {
		collection, f, ok := parseObject(object.Name)
		if f.tail {
			f.Through = hlc.Max
		}
		return !ok || f.Through > expired(collection)
	}))
}
