package lastwrite

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/base/hlc"
)

const (
	entryBytes = 16
	// blockEntries is how many entries one read fetches. Memory holds the first digest and the checksum of each block.
	blockEntries = 256
	blockBytes   = blockEntries * entryBytes
	// maxInMemory is the size of the largest stored run that is not kept on disk.
	maxInMemory = 1 << 20
)

// entry says when something with a digest last happened. See versions.go for the one exception.
type entry struct {
	digest uint64
	time   hlc.Timestamp
}

func entryAt(data []byte, i int) entry {
	data = data[i*entryBytes:]
	return entry{binary.LittleEndian.Uint64(data), hlc.Timestamp(binary.LittleEndian.Uint64(data[8:]))}
}

func (e entry) appendTo(data []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, e.digest), uint64(e.time))
}

// header is what the names of a run's objects say of it.
type header struct {
	// The run has the writes in (after, through]. Both are zero for an inherited run.
	after, through hlc.Timestamp
	// lost is the time up to which an inherited run, a recovered one, or the last run of a dropped collection, may lack something.
	lost     hlc.Timestamp
	count    int64
	checksum uint64
	// nonce tells one attempt at a merge from another. It is odd in those, and otherwise zero, expiredNonce or thinnedNonce.
	nonce uint32
	// completeFrom, unless zero, is the time from which a recovered run has every delete.
	completeFrom hlc.Timestamp
}

const expiredNonce, thinnedNonce = 2, 4

func (h header) inherited() bool { return h.through == 0 }

// expired reports whether the run is the empty one that stands for the writes which are older than the horizon.
func (h header) expired() bool { return h.nonce == expiredNonce }

// thinned reports whether the run has only those written keys that follow a delete.
func (h header) thinned() bool { return h.nonce == thinnedNonce }

// replaces reports whether h makes another run needless.
func (h header) replaces(other header) bool {
	within := other.after >= h.after && other.through <= h.through
	switch {
	case !within || h == other || h.recovered():
		return false
	case h.expired():
		return true
	case other.inherited() || other.recovered() || other.expired():
		return false
	}
	return other.after != h.after || other.through != h.through || h.thinned() && !other.thinned()
}

// latestTime returns the latest that the run's entries can be, in a log whose first entry was at began.
// The logs from which a run was inherited may have had clocks ahead of this one's.
func (h header) latestTime(began hlc.Timestamp) hlc.Timestamp {
	if h.inherited() {
		return max(began, 2) - 1
	}
	return hlc.Max
}

// recovered reports whether the run has only those deletes of a gap that could be found elsewhere. The gap remains.
func (h header) recovered() bool { return h.through != 0 && h.lost == h.through }

func (h header) size() int64 { return h.count * entryBytes }

// run is an immutable list of entries, sorted by digest, with one for each digest.
type run struct {
	header
	data   io.ReaderAt
	file   *os.File // nil if the data is in memory
	blocks []block
	filter filter
	// spoiled says that this copy could not be read back as it was written.
	spoiled atomic.Bool
}

// block is what memory holds of blockEntries entries.
type block struct {
	first    uint64 // digest
	checksum uint32
}

// close frees the run's disk space. Reads of it then fail with os.ErrClosed.
func (r *run) close() {
	if r.file != nil {
		_ = r.file.Close() // It has no name, and nobody will read it again.
	}
}

// newRun makes a run in memory of entries in any order.
func newRun(after, through hlc.Timestamp, entries []entry) *run {
	slices.SortFunc(entries, func(a, b entry) int {
		if a.digest != b.digest {
			return cmp.Compare(a.digest, b.digest)
		}
		return cmp.Compare(b.time, a.time)
	})
	entries = slices.CompactFunc(entries, func(a, b entry) bool { return a.digest == b.digest })
	data := make([]byte, 0, len(entries)*entryBytes)
	for _, e := range entries {
		data = e.appendTo(data)
	}
	b := builder{hash: xxhash.New(), memory: data, filter: newFilter(int64(len(entries)))}
	b.index(data)
	return b.finish(header{after: after, through: through})
}

// builder takes a run's bytes in order.
type builder struct {
	hash   *xxhash.Digest
	file   *os.File
	memory []byte
	count  int64
	blocks []block
	filter filter
}

// newBuilder returns a builder for up to size bytes. A large run goes to a file in dir. The file
// has no name, so nothing is left behind by a crash.
func newBuilder(dir string, size int64) (*builder, error) {
	b := &builder{hash: xxhash.New(), filter: newFilter(size / entryBytes)}
	if size <= maxInMemory {
		b.memory = make([]byte, 0, size)
		return b, nil
	}
	if disk.Measure(dir).ForInserts() < 2*size { // The logs matter more.
		return nil, errors.New("the disk has too little free space")
	}
	var err error
	b.file, err = os.CreateTemp(dir, "run-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(b.file.Name()); err != nil {
		return nil, errors.Join(err, b.file.Close())
	}
	return b, nil
}

// write adds whole entries.
func (b *builder) write(data []byte) error {
	b.index(data)
	if b.file == nil {
		b.memory = append(b.memory, data...)
		return nil
	}
	_, err := b.file.Write(data)
	return err
}

func (b *builder) index(data []byte) {
	_, _ = b.hash.Write(data) // It cannot fail.
	for i := 0; b.filter != nil && i < len(data)/entryBytes; i++ {
		b.filter.add(entryAt(data, i).digest)
	}
	for len(data) >= entryBytes {
		if b.count%blockEntries == 0 {
			b.blocks = append(b.blocks, block{first: entryAt(data, 0).digest})
		}
		n := min(int64(len(data)/entryBytes), blockEntries-b.count%blockEntries)
		last := &b.blocks[len(b.blocks)-1]
		last.checksum = crc32.Update(last.checksum, crc32.IEEETable, data[:n*entryBytes])
		b.count, data = b.count+n, data[n*entryBytes:]
	}
}

// finish returns the run, with the count and the checksum of what was written.
func (b *builder) finish(h header) *run {
	h.count, h.checksum = b.count, b.hash.Sum64()
	if b.file == nil {
		return &run{header: h, data: bytes.NewReader(b.memory), blocks: b.blocks, filter: b.filter}
	}
	return &run{header: h, data: b.file, file: b.file, blocks: b.blocks, filter: b.filter}
}

// readBlocks fills data with the whole blocks from offset on, and checks them if they come from the disk.
func (r *run) readBlocks(data []byte, offset int64) error {
	_, err := r.data.ReadAt(data, offset)
	for at := 0; err == nil && r.file != nil && at < len(data); at += blockBytes {
		if crc32.ChecksumIEEE(data[at:min(at+blockBytes, len(data))]) != r.blocks[(offset+int64(at))/blockBytes].checksum {
			err = errDamaged
		}
	}
	if err != nil {
		r.spoiled.Store(true)
	}
	return err
}

// probe is a digest that is being looked up, and the latest time found for it so far.
type probe struct {
	entry
	key int // its position in the query
}

var blockBuffers = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// find raises the times of probes, which are sorted by digest, to those in the run, but not beyond limit.
// It reads each block once at most.
func (r *run) find(probes []probe, limit hlc.Timestamp) error {
	pooled := blockBuffers.Get().(*[blockBytes]byte)
	defer blockBuffers.Put(pooled)
	var buffer []byte
	loaded, n := -1, 0
	for i := range probes {
		p := &probes[i]
		if !r.filter.admits(p.digest) {
			continue
		}
		block := sort.Search(len(r.blocks), func(i int) bool { return r.blocks[i].first > p.digest }) - 1
		if block < 0 {
			continue
		}
		if block != loaded {
			first := int64(block) * blockEntries
			loaded, n = block, int(min(blockEntries, r.count-first))
			buffer = pooled[:n*entryBytes]
			if err := r.readBlocks(buffer, first*entryBytes); err != nil {
				return err
			}
		}
		at := sort.Search(n, func(i int) bool { return entryAt(buffer, i).digest >= p.digest })
		if at < n && entryAt(buffer, at).digest == p.digest {
			value := entryAt(buffer, at).time
			if !isVersion(value) {
				value = min(value, limit)
			}
			p.time = max(p.time, value)
		}
	}
	return nil
}

// cursor returns entries by rising digest, and then io.EOF.
type cursor func() (entry, error)

// cursor checks the run's checksum again at its end, so that a merge does not pass on damage by the local disk.
func (r *run) cursor() cursor {
	hash := xxhash.New()
	in := bufio.NewReaderSize(io.TeeReader(io.NewSectionReader(r.data, 0, r.size()), hash), int(min(r.size(), 64<<10)))
	var buffer [entryBytes]byte
	return func() (entry, error) {
		_, err := io.ReadFull(in, buffer[:])
		if errors.Is(err, io.EOF) && hash.Sum64() != r.checksum {
			err = errDamaged
		}
		if err != nil && !errors.Is(err, io.EOF) {
			r.spoiled.Store(true)
		}
		return entryAt(buffer[:], 0), err
	}
}

// interleave returns a cursor over the entries of all the others.
func interleave(cursors []cursor) cursor {
	switch len(cursors) {
	case 0:
		return func() (entry, error) { return entry{}, io.EOF }
	case 1:
		return cursors[0]
	}
	left, right := interleave(cursors[:len(cursors)/2]), interleave(cursors[len(cursors)/2:])
	a, errA := left()
	b, errB := right()
	return func() (next entry, err error) {
		leftFailed, rightFailed := errA != nil && !errors.Is(errA, io.EOF), errB != nil && !errors.Is(errB, io.EOF)
		if leftFailed || !rightFailed && errA == nil && (errB != nil || a.digest <= b.digest) {
			next, err = a, errA
			a, errA = left()
		} else {
			next, err = b, errB
			b, errB = right()
		}
		return next, err
	}
}

// merge returns a run with the latest entry for each digest that the cursors have. They have up to size bytes.
func merge(dir string, h header, cursors []cursor, size int64) (*run, error) {
	b, err := newBuilder(dir, size)
	if err != nil {
		return nil, err
	}
	next, buffer := interleave(cursors), make([]byte, 0, min(size, 256<<10))
	last, err := next()
	for err == nil {
		var e entry
		e, err = next()
		if err == nil && e.digest == last.digest {
			last.time = max(last.time, e.time)
			continue
		}
		buffer, last = last.appendTo(buffer), e
		if len(buffer) == cap(buffer) || errors.Is(err, io.EOF) {
			err = cmp.Or(b.write(buffer), err)
			buffer = buffer[:0]
		}
	}
	merged := b.finish(h)
	if !errors.Is(err, io.EOF) {
		merged.close()
		return nil, err
	}
	return merged, nil
}
