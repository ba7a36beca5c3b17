// Package extsort sorts and looks up more records than fit in memory, through temporary files.
//
// Invariant: a temporary file is unlinked as soon as it is created, so none outlives the process.
// Input that fits in memory never touches the disk.
package extsort

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

const (
	// defaultRunBytes of records are sorted in memory at a time.
	defaultRunBytes = 32 << 20
	// readBytes is the buffer of each run during a merge. A sort of 100 GB has 3,200 runs, whose buffers take 100 MB.
	readBytes = 32 << 10
)

// Sorter orders records as bytes.Compare does. The zero value is ready to use, and must be closed.
type Sorter struct {
	runBytes int // or zero for defaultRunBytes
	count    int64
	data     []byte // the records that are in no run yet
	spans    []span
	file     spool
	runEnds  []int64
}

// span locates a record in Sorter.data. Its first eight bytes settle most comparisons without a cache miss.
type span struct {
	head       uint64
	start, end uint32
}

// Add copies a record into the sorter.
func (s *Sorter) Add(record []byte) error {
	var head [8]byte
	copy(head[:], record)
	start := len(s.data)
	s.data = append(s.data, record...)
	s.spans = append(s.spans, span{binary.BigEndian.Uint64(head[:]), uint32(start), uint32(len(s.data))})
	s.count++
	if len(s.data) < cmp.Or(s.runBytes, defaultRunBytes) {
		return nil
	}
	return s.endRun()
}

// Len returns how many records have been added.
func (s *Sorter) Len() int64 { return s.count }

// Close frees the sorter's space, and leaves it empty and ready for use.
func (s *Sorter) Close() {
	s.file.close()
	*s = Sorter{runBytes: s.runBytes}
}

func (s *Sorter) endRun() error {
	if len(s.spans) == 0 {
		return nil
	}
	slices.SortFunc(s.spans, func(a, b span) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head)
		}
		return bytes.Compare(s.data[a.start:a.end], s.data[b.start:b.end])
	})
	for _, at := range s.spans {
		if err := s.file.appendRecord(s.data[at.start:at.end]); err != nil {
			return err
		}
	}
	s.runEnds = append(s.runEnds, s.file.size())
	s.data, s.spans = s.data[:0], s.spans[:0]
	return nil
}

// Each passes every record to visit, in order. A record is valid only during its visit. Each may be called again.
func (s *Sorter) Each(visit func(record []byte) error) error {
	if err := s.endRun(); err != nil {
		return err
	}
	s.data, s.spans = nil, nil
	var runs runHeap
	start := int64(0)
	for _, end := range s.runEnds {
		r := &run{in: bufio.NewReaderSize(io.NewSectionReader(&s.file, start, end-start), readBytes)}
		if err := r.advance(); err != nil {
			return err
		}
		runs = append(runs, r)
		start = end
	}
	heap.Init(&runs)
	for len(runs) > 0 {
		if err := visit(runs[0].record); err != nil {
			return err
		}
		switch err := runs[0].advance(); {
		case errors.Is(err, io.EOF):
			heap.Pop(&runs)
		case err != nil:
			return err
		default:
			heap.Fix(&runs, 0)
		}
	}
	return nil
}

// run reads one sorted run.
type run struct {
	in     *bufio.Reader
	record []byte
}

// advance reads the next record, or returns io.EOF.
func (r *run) advance() error {
	size, err := binary.ReadUvarint(r.in)
	if err != nil {
		return err
	}
	r.record = slices.Grow(r.record[:0], int(size))[:size]
	_, err = io.ReadFull(r.in, r.record)
	return err
}

// runHeap has the run with the lowest record first.
type runHeap []*run

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(i, j int) bool { return bytes.Compare(h[i].record, h[j].record) < 0 }
func (h runHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(r any)        { *h = append(*h, r.(*run)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
