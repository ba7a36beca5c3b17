package view

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// A stored view says the same thing twice. A node that has the view before reads only
// the step, and yet no record depends on another.
//
//	head:  formatVersion (1 byte), the step's length (4) and its CRC-32 (4)
//	step:  the Diff from the view before
//	whole: the Diff from view 0
const (
	formatVersion = 3 // the first was JSON, and is still read
	// damagedVersion takes its place in a view with a damaged region, whose flags older programs would misread.
	damagedVersion = 4
	// revertedVersion takes the place of both once a view has been undone, which older programs would not notice.
	revertedVersion = 5
	headBytes       = 9
	// maxStep keeps a damaged length from being believed. A longer step saves nothing.
	maxStep = 16 << 20
)

func encodeRecord(prev, next *View) []byte {
	step := next.Since(prev)
	var w codec.Writer
	switch {
	case next.Reverted != 0:
		w.Byte(revertedVersion)
	case slices.ContainsFunc(next.Regions, func(r Region) bool { return r.Damaged }):
		w.Byte(damagedVersion)
	default:
		w.Byte(formatVersion)
	}
	w.Uint32(uint32(len(step)))
	w.Uint32(crc32.ChecksumIEEE(step))
	return append(append(w.Buf, step...), next.Since(&View{})...)
}

// readStep returns the view after prev, from the front of its record.
func (l *Ledger) readStep(ctx context.Context, prev *View) (*View, error) {
	n, head := uint64(prev.Number+1), make([]byte, headBytes)
	if err := l.records.ReadAt(ctx, n, head, 0); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(head[1:])
	if head[0] < formatVersion || head[0] > revertedVersion || length > maxStep {
		return nil, prev.invalid("the next record has no step")
	}
	step := make(Diff, length)
	if err := l.records.ReadAt(ctx, n, step, headBytes); err != nil {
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
	case err != nil:
		return nil, fmt.Errorf("%w: view %d of collection %d: %w", ErrInvalid, n, l.collection, err)
	case version != 1 && (version < formatVersion || version > revertedVersion):
		return nil, fmt.Errorf("view %d of collection %d has version %d, and this program reads only 1, and %d to %d", n, l.collection, version, formatVersion, revertedVersion)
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
	switch version = int(r.Byte()); version {
	case '{':
		var old struct {
			Version int
			View    *View
		}
		err = json.Unmarshal(data, &old)
		return old.View, old.Version, err
	case formatVersion, damagedVersion, revertedVersion:
		r.Take(int(r.Uint32()) + crc32.Size)
		v, err = Diff(r.Take(r.Len())).Apply(&View{})
	}
	return v, version, err
}
