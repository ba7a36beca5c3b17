package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Origin says where the store has a row's vector: at an offset in its region's base file, or in
// the delta or run that covers a timestamp. A delta's row has no fixed offset, because deltas get merged.
type Origin uint64

// inBase marks an offset. No timestamp is that large.
const inBase Origin = 1 << 63

// offsetBits is where the vector's precision lies above such an offset.
const offsetBits = 61

// DeltaOrigin returns the origin of the rows that a delta adds.
func DeltaOrigin(d view.Delta) Origin { return Origin(d.Through) }

// Run returns the origins of all of a block's rows, given that o is the first's.
func (o Origin) Run(b *Block) []Origin {
	origins := make([]Origin, b.Len())
	for i := range origins {
		origins[i] = o
		if o&inBase != 0 {
			o += Origin(b.Precision.Size() * b.Dim())
		}
	}
	return origins
}

// Files names the files that hold a region's rows.
type Files struct {
	Region view.RegionID
	Base   string
	// Deltas has the deltas of one or more views, and then the region's view.Runs. A row is looked for in each list in turn.
	Deltas [][]view.Delta
}

// Want asks for the vector of one row.
type Want struct {
	Files  *Files
	Key    schema.Key
	Origin Origin
	Hash   vector.Digest // the vector.Hash, which stands in for the checksum of a part that is not read whole
	Vector []float32     // to be filled
	found  bool
}

const (
	// One Fetch makes up to requestsPerFetch requests at a time, and all together at most requestsPerFetcher.
	requestsPerFetch   = 16
	requestsPerFetcher = 128
	// requestTimeout includes the wait for a turn.
	requestTimeout = 5 * time.Second
	// readRequestTimeout takes its place for a client's read, which is cancelled when the client stops waiting.
	readRequestTimeout = time.Minute
	// maxCachedParts bounds the directories kept to 150 MB. That covers 750 deltas of 8,000 regions.
	maxCachedParts = 6 << 20
	// maxCachedFiles bounds them when they are small, since nothing removes those of deleted files.
	maxCachedFiles = 1 << 12
	// rowsHeader is the size of the two counts that precede a block's vectors.
	rowsHeader = 8
)

// Fetcher reads chosen rows' vectors from the store, by ranges. It is safe for concurrent use.
type Fetcher struct {
	store   blob.Store // a limitedStore, or an *adaptiveStore for clients' reads
	opening singleflight.Group

	mu     sync.Mutex       // guards the fields below
	deltas map[string]*file // with their parts sorted by label
	parts  int
}

// NewFetcher returns a Fetcher with an empty cache of directories.
func NewFetcher(store blob.Store) *Fetcher {
	return &Fetcher{store: limitedStore{store, make(chan struct{}, requestsPerFetcher)}, deltas: map[string]*file{}}
}

// NewReadFetcher is NewFetcher for clients' reads, whose own deadlines say how long the store may take.
func NewReadFetcher(store blob.Store) *Fetcher {
	return &Fetcher{store: newAdaptiveStore(store), deltas: map[string]*file{}}
}

// Admit fails with ErrStoreBehind if a client's Fetch that began now would probably miss its deadline.
// The file is any of its collection's. A zero deadline means that there is none.
func (f *Fetcher) Admit(file string, deadline time.Time) error {
	store, forReads := f.store.(*adaptiveStore)
	if !forReads || deadline.IsZero() {
		return nil
	}
	return store.admit(file, deadline)
}

// limitedStore bounds the number and the duration of ranged reads.
type limitedStore struct {
	blob.Store
	requests chan struct{}
}

func (s limitedStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	select {
	case s.requests <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-s.requests }()
	return s.Store.ReadAt(ctx, name, p, offset)
}

// Fetch fills in every wanted vector, or fails. Rows that lie close together share a request.
func (f *Fetcher) Fetch(ctx context.Context, wants []Want) error {
	type source struct {
		files *Files
		file  string
	}
	for list := 0; ; list++ {
		groups := map[source][]*Want{}
		missing := false
		for i := range wants {
			w := &wants[i]
			if w.found {
				continue
			}
			missing = true
			if list >= max(1, len(w.Files.Deltas)) {
				return fmt.Errorf("%w: no file of region %d has the vector of key %v", blob.ErrNotFound, w.Files.Region, w.Key)
			}
			if file := w.file(list); file != "" {
				groups[source{w.Files, file}] = append(groups[source{w.Files, file}], w)
			}
		}
		if !missing {
			return nil
		}
		var requests []func(context.Context) error
		for from, group := range groups {
			if from.file != from.files.Base {
				requests = append(requests, func(ctx context.Context) error { return f.fromDelta(ctx, from.file, group) })
				continue
			}
			rows := make([]located, len(group))
			for i, w := range group {
				rows[i] = located{w, int64(w.Origin & (1<<offsetBits - 1)), schema.Precision(w.Origin &^ inBase >> offsetBits)}
			}
			requests = append(requests, rangedReads(&file{store: f.store, name: from.file}, rows)...)
		}
		if err := runAll(ctx, requests); err != nil {
			return err
		}
	}
}

// file returns the file in which to look for the row, by one of the lists of deltas, or "".
func (w *Want) file(list int) string {
	if w.Origin&inBase != 0 {
		return w.Files.Base
	}
	if list >= len(w.Files.Deltas) {
		return ""
	}
	deltas, at := w.Files.Deltas[list], hlc.Timestamp(w.Origin)
	i := sort.Search(len(deltas), func(i int) bool { return deltas[i].Through >= at })
	if i == len(deltas) || deltas[i].After >= at {
		return ""
	}
	return deltas[i].File
}

// runAll runs the requests, a few at a time, and stops at the first that fails.
func runAll(ctx context.Context, requests []func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	queue := make(chan func(context.Context) error, len(requests))
	for _, request := range requests {
		queue <- request
	}
	close(queue)
	var workers panics.Group
	for range min(len(requests), requestsPerFetch) {
		workers.Go(func() error {
			for request := range queue {
				if err := request(ctx); err != nil {
					cancel(err)
					break
				}
			}
			return nil
		})
	}
	return cmp.Or(workers.Wait(), context.Cause(ctx))
}

// located is a wanted row whose offset in a file is known.
type located struct {
	*Want
	offset    int64
	precision schema.Precision
}

func (l located) end() int64 { return l.offset + int64(l.precision.Size()*len(l.Vector)) }

// take accepts the bytes of a vector if they are the wanted ones.
func (w *Want) take(data []byte, precision schema.Precision) bool {
	precision.Unpack(w.Vector, data)
	w.found = vector.Hash(w.Vector) == w.Hash
	return w.found
}

// rangedReads returns the requests that read some rows of a file. In a base file a wrong hash
// means damage. In a delta it may only mean that a merge has replaced the row with a later one.
func rangedReads(f *file, rows []located) (requests []func(context.Context) error) {
	slices.SortFunc(rows, func(a, b located) int { return cmp.Compare(a.offset, b.offset) })
	for len(rows) > 0 {
		n := 1
		for n < len(rows) && rows[n].offset-rows[n-1].end() <= maxGap && rows[n].end()-rows[0].offset <= maxSpan/4 {
			n++
		}
		span, start := rows[:n], rows[0].offset
		rows = rows[n:]
		requests = append(requests, func(ctx context.Context) error {
			data, err := f.readAt(ctx, start, span[n-1].end()-start)
			if err != nil {
				return err
			}
			for _, row := range span {
				matches := row.take(data[row.offset-start:], row.precision)
				if !matches && row.Origin&inBase != 0 {
					return f.damaged("the vector at offset %d does not match its hash", row.offset)
				}
			}
			return nil
		})
	}
	return requests
}

// fromDelta looks for some rows of one region in a delta. It is no error if the delta has been
// deleted or lacks them, since another list may name a file that has them.
func (f *Fetcher) fromDelta(ctx context.Context, name string, wants []*Want) error {
	delta, err := f.openDelta(ctx, name, wants[0].Files)
	if err == nil {
		label := uint32(wants[0].Files.Region)
		i, found := slices.BinarySearchFunc(delta.parts, label, func(p part, label uint32) int { return cmp.Compare(p.label, label) })
		switch {
		case !found:
		case delta.parts[i].size <= max(2*maxGap, int64(4*len(wants)*4*len(wants[0].Vector))):
			err = delta.readWholeSection(ctx, delta.parts[i], wants)
		default:
			err = delta.readSectionByRanges(ctx, delta.parts[i], wants)
		}
	}
	if errors.Is(err, blob.ErrNotFound) {
		return nil
	}
	return err
}

func byKey(wants []*Want) map[schema.Key][]*Want {
	index := make(map[schema.Key][]*Want, len(wants))
	for _, w := range wants {
		index[w.Key] = append(index[w.Key], w)
	}
	return index
}

func (f *file) readWholeSection(ctx context.Context, section part, wants []*Want) error {
	return f.read(ctx, []part{section}, func(_ part, r *codec.Reader) error {
		rows, wanted := decodeRows(r), byKey(wants)
		if r.Err() != nil {
			return f.finish(r)
		}
		for i, key := range rows.Keys {
			for _, w := range wanted[key] {
				w.take(codec.FloatBytes(rows.Row(i).Vector), schema.Float32Vector)
			}
		}
		return nil
	})
}

// readSectionByRanges reads the keys that follow a large section's vectors, and then the wanted vectors.
func (f *file) readSectionByRanges(ctx context.Context, section part, wants []*Want) error {
	header, err := f.readAt(ctx, section.offset, rowsHeader)
	if err != nil {
		return err
	}
	count, _, precision := decodeRowsHeader(codec.NewReader(header))
	n, rowBytes := int64(count), int64(precision.Size()*len(wants[0].Vector))
	vectors := section.offset + rowsHeader
	keys := vectors + n*rowBytes
	if keys >= section.end() {
		return f.damaged("the rows exceed the part at offset %d", section.offset)
	}
	data, err := f.readAt(ctx, keys, section.end()-keys)
	if err != nil {
		return err
	}
	var rows []located
	r, wanted := codec.NewReader(data), byKey(wants)
	for i := range n {
		var key schema.Key
		key.Decode(r)
		r.Bytes()
		for _, w := range wanted[key] {
			rows = append(rows, located{w, vectors + i*rowBytes, precision})
		}
	}
	return runAll(ctx, rangedReads(f, rows))
}

// openDelta returns a delta's directory. Callers that want the same one share a read.
func (f *Fetcher) openDelta(ctx context.Context, name string, files *Files) (*file, error) {
	f.mu.Lock()
	delta := f.deltas[name]
	f.mu.Unlock()
	if delta != nil {
		return delta, nil
	}
	opened, err, _ := f.opening.Do(name, func() (any, error) {
		// The first caller's leaving must not fail the others, and no caller can leave while it waits here.
		shared, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*requestTimeout)
		defer cancel()
		delta, err := f.readDirectory(shared, name, files)
		if err != nil && shared.Err() != nil {
			return nil, errSharedReadTimedOut
		}
		return delta, err
	})
	_, forReads := f.store.(*adaptiveStore)
	if errors.Is(err, errSharedReadTimedOut) && forReads {
		return f.readDirectory(ctx, name, files)
	}
	if err != nil {
		return nil, err
	}
	return opened.(*file), nil
}

var errSharedReadTimedOut = fmt.Errorf("reading the directory of a delta: %w", context.DeadlineExceeded)

// readDirectory reads a delta's directory from the store, and caches it.
func (f *Fetcher) readDirectory(ctx context.Context, name string, files *Files) (*file, error) {
	delta, err := openSections(ctx, f.store, name)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(delta.parts, func(a, b part) int { return cmp.Compare(a.label, b.label) })
	f.remember(delta, files)
	return delta, nil
}

// remember caches the directory of a delta that files lists. If there is no room, it first evicts
// the deltas of the same collection that are not listed, since they have probably been merged. It
// then evicts at random. Compactions go through the deltas in cycles, in which the least recently
// used would always be the next one needed.
func (f *Fetcher) remember(delta *file, files *Files) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.deltas[delta.name] != nil {
		return
	}
	f.parts += len(delta.parts)
	if f.full() {
		f.evictUnlisted(path.Dir(delta.name), files)
	}
	for name := range f.deltas {
		if !f.full() {
			break
		}
		f.evict(name)
	}
	f.deltas[delta.name] = delta
}

func (f *Fetcher) full() bool { return f.parts > maxCachedParts || len(f.deltas) >= maxCachedFiles }

func (f *Fetcher) evict(name string) {
	f.parts -= len(f.deltas[name].parts)
	delete(f.deltas, name)
}

// evictUnlisted evicts the deltas in a folder that none of the lists in files has.
func (f *Fetcher) evictUnlisted(folder string, files *Files) {
	listed := map[string]bool{}
	for _, list := range files.Deltas {
		for _, delta := range list {
			listed[delta.File] = true
		}
	}
	for name := range f.deltas {
		if !listed[name] && path.Dir(name) == folder && !strings.HasSuffix(name, view.CheckpointSuffix) { // which may be other regions'
			f.evict(name)
		}
	}
}
