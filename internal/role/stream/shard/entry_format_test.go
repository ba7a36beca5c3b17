package shard

import (
	"encoding/hex"
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// sampleEntry returns an entry that uses all that a format could hold.
func sampleEntry(format byte) *entry {
	x := write{id: [16]byte{5}, expiry: 6, sent: 7, skipped: []schema.Key{{Int: 2}}, clientExpiry: true, fingerprint: 10}
	x.Time, x.Deletes = 9, []schema.Key{{Int: 11}}
	e := &entry{time: 9, floor: 1, wall: 8, writes: []write{x}, joined: []protocol.Holder{3}, left: []protocol.Holder{12}, epoch: 4}
	if format >= revokingFormat {
		e.revoked = []protocol.Holder{13}
	}
	return e
}

// These bytes were written by ef1d3e8.
func TestEntriesOfEarlierFormatsAreReadWhole(t *testing.T) {
	for format, text := range map[byte]string{
		1: "01090000000000000001020105000000000000000000000000000000060000000000000007010004010a000900000000000000010016000000010300000000000000010c000000000000000004",
		2: "02010d00000000000000090000000000000001020105000000000000000000000000000000060000000000000007010004010a000900000000000000010016000000010300000000000000010c000000000000000004",
		3: "03010d00000000000000090000000000000001020105000000000000000000000000000000060000000000000007010004010a000900000000000000010016000000010300000000000000010c000000000000000004010e010f100000000000000000",
		4: "04010d00000000000000090000000000000001020105000000000000000000000000000000060000000000000007010004010a000900000000000000010016000000010300000000000000010c000000000000000004010e010f100000000000000000",
	} {
		stored, _ := hex.DecodeString(text)
		var e entry
		if err := codec.Unmarshal(stored, &e); err != nil || string(codec.Marshal(&e)) != string(codec.Marshal(sampleEntry(format))) {
			t.Errorf("format %d is read as %+v: %v", format, e, err)
		}
	}
}

func TestEntriesAndSnapshotsOfALaterRelease(t *testing.T) {
	for _, v := range []interface {
		codec.Encoder
		codec.Decoder
	}{sampleEntry(upgradeFormat), replay(t, nil, sampleLog()).asOf(60, 60)} {
		for tag, want := range map[codec.Tag]error{100: nil, 100 | codec.Required: codec.ErrTooNew} {
			today := codec.Marshal(v)
			w := codec.Writer{Buf: today[:len(today)-1]}
			w.Extension(tag, func() { w.Text("new") })
			w.EndExtensions()
			if err := codec.Unmarshal(w.Buf, v); !errors.Is(err, want) {
				t.Errorf("%T with extension %#x: got %v, want %v", v, tag, err, want)
			}
		}
	}
}
