package view

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// A stored view says the same thing twice. A node that has the view before reads only
// the step, and yet no record depends on another.
//
//	head:  formatVersion (1 byte), the step's length (4) and its CRC-32 (4)
//	step:  the Diff from the view before
//	whole: the Diff from view 0
const (
	// Version 1 was JSON, and is still read. Version 4 added the flag of a damaged region, 5 added
	// View.Reverted, and 6 added extensions.
	firstBinaryVersion = 3
	formatVersion      = 6
	headBytes          = 9
	// maxStep keeps a damaged length from being believed. A longer step saves nothing.
	maxStep = 16 << 20
)

func isBinaryVersion(v int) bool { return v >= firstBinaryVersion && v <= formatVersion }

func encodeRecord(prev, next *View) []byte {
	step := next.Since(prev)
	var w codec.Writer
	w.Byte(formatVersion)
	w.Uint32(uint32(len(step)))
	w.Uint32(crc32.ChecksumIEEE(step))
	return append(append(w.Buf, step...), next.Since(&View{})...)
}

// readStep returns the view after prev, from the front of its record.
func (l *Ledger) readStep(ctx context.Context, prev *View) (*View, error) {
	head := make([]byte, headBytes)
	var step Diff
	err := l.records.ReadParts(ctx, uint64(prev.Number+1), func(readAt func([]byte, int64) error) error {
		if err := readAt(head, 0); err != nil {
			return err
		}
		length := binary.LittleEndian.Uint32(head[1:])
		if !isBinaryVersion(int(head[0])) || length > maxStep {
			return prev.invalid("the next record has no step")
		}
		step = make(Diff, length)
		return readAt(step, headBytes)
	})
	if err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(step) != binary.LittleEndian.Uint32(head[5:]) {
		return nil, prev.invalid("the step to the next is damaged")
	}
	return step.Apply(prev)
}

// decode returns view n, from all of its record.
func (l *Ledger) decode(n Number, data []byte) (*View, error) {
	if n == 0 {
		return &View{Collection: l.collection}, nil
	}
	v, version, err := decodeRecord(data)
	switch {
	case errors.Is(err, codec.ErrTooNew):
		return nil, fmt.Errorf("view %d of collection %d: %w", n, l.collection, err)
	case err != nil:
		return nil, fmt.Errorf("%w: view %d of collection %d: %w", ErrInvalid, n, l.collection, err)
	case version != 1 && !isBinaryVersion(version):
		return nil, fmt.Errorf("view %d of collection %d has version %d, and this program reads only 1, and %d to %d", n, l.collection, version, firstBinaryVersion, formatVersion)
	case v == nil || v.Number != n || v.Collection != l.collection:
		return nil, fmt.Errorf("%w: the record is not view %d of collection %d", ErrInvalid, n, l.collection)
	}
	if err := v.Validate(); err != nil {
		return nil, err
	}
	return v, nil
}

func decodeRecord(data []byte) (v *View, version int, err error) {
	r := codec.NewReader(data)
	version = int(r.Byte())
	switch {
	case version == '{':
		var old struct {
			Version int
			View    *View
		}
		err = json.Unmarshal(data, &old)
		return old.View, old.Version, err
	case isBinaryVersion(version):
		r.Take(int(r.Uint32()) + crc32.Size)
		v, err = Diff(r.Take(r.Len())).Apply(&View{})
	}
	return v, version, err
}
