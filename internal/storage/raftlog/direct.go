package raftlog

import (
	"io"

	"github.com/parcelbright/tidewater/internal/base/codec"
	basedisk "github.com/parcelbright/tidewater/internal/base/disk"
)

const (
	// A file that has reached extendFrom is extended ahead of its writes, by its own size within these bounds.
	// A write that also grows the file costs half as much again. See journal/performance/cheaper-writes.md.
	extendFrom, leastExtension, mostExtension = 16 << 10, 256 << 10, 2 << 20
	// maxTransfer bounds the memory of one write to the device.
	maxTransfer = 8 << 20
)

// device is what a directFile needs of a disk.DurableFile.
type device interface {
	File
	io.ReaderAt
	Extend(offset, size int64)
}

// directFile is a File on a device that takes only whole blocks. As the page cache would, it writes
// a partly filled block again with the next frame. The file may therefore end in zeros.
type directFile struct {
	device
	end       int64  // of the last write
	tail      []byte // the part of its last block that is before end
	extended  int64  // the size that the file has been given
	truncated bool   // since the last Sync
}

// WriteAt implements File.
func (f *directFile) WriteAt(p []byte, offset int64) (written int, err error) {
	if err := f.seek(offset); err != nil {
		return 0, err
	}
	if end := offset + int64(len(p)); end > f.extended && offset >= extendFrom && len(p) < mostExtension {
		f.extended = int64(basedisk.RoundUp(int(end + min(max(end, leastExtension), mostExtension))))
		f.Extend(offset, f.extended-offset)
	}
	for written < len(p) {
		next := min(written+maxTransfer, len(p))
		if err := f.append(p[written:next]); err != nil {
			return written, err
		}
		written = next
	}
	return written, nil
}

// seek makes offset the end.
func (f *directFile) seek(offset int64) error {
	if offset == f.end {
		return nil
	}
	block, kept := basedisk.GetBuffer(basedisk.Block), offset%basedisk.Block
	defer block.Release()
	if n, err := f.ReadAt(block.Bytes, offset-kept); int64(n) < kept {
		return err
	}
	f.end, f.tail = offset, append(f.tail[:0], block.Bytes[:kept]...)
	return nil
}

func (f *directFile) append(p []byte) error {
	blocks := basedisk.GetBuffer(len(f.tail) + len(p))
	defer blocks.Release()
	data := codec.Append(append(blocks.Bytes[:0], f.tail...), p)
	clear(blocks.Bytes[len(data):])
	if _, err := f.device.WriteAt(blocks.Bytes, f.end-int64(len(f.tail))); err != nil {
		return err
	}
	f.end += int64(len(p))
	f.tail = append(f.tail[:0], data[len(data)-len(data)%basedisk.Block:]...)
	return nil
}

// Truncate implements File.
func (f *directFile) Truncate(size int64) error {
	f.extended, f.truncated = size, true
	return f.device.Truncate(size)
}

// Sync implements File. The device's writes need none.
func (f *directFile) Sync() error {
	if !f.truncated {
		return nil
	}
	err := f.device.Sync()
	f.truncated = err != nil
	return err
}
