package raftlog

import (
	"bytes"
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// A segment file is a run of frames, each the work of one write and one sync, and then any number of zeros:
//
//	magic (4) | version (1) | length (8) | CRC of the batch (4) | CRC of the header (4) | batch
//
// The header's CRC also covers the frame's segment and offset, so a frame in the
// wrong place, or quoted inside an entry, is not taken for one.
const (
	frameMagic   = "TWAL"
	frameVersion = 1
	frameHeader  = 21
)

// place is where a frame starts.
type place struct {
	segment uint64
	offset  int
}

func (p place) checksum(header []byte) uint32 {
	seed := uint32(p.segment*0x9e3779b1) ^ uint32(p.offset)
	return codec.ExtendChecksum(seed, header[:frameHeader-4])
}

// appendFrame appends the frame of b, to be stored at p, to an empty buffer.
func appendFrame(buf []byte, p place, b *batch) []byte {
	w := codec.Writer{Buf: append(buf, make([]byte, frameHeader)...)}
	b.Encode(&w)
	header, body := w.Buf[:frameHeader], w.Buf[frameHeader:]
	copy(header, frameMagic)
	header[4] = frameVersion
	binary.LittleEndian.PutUint64(header[5:], uint64(len(body)))
	binary.LittleEndian.PutUint32(header[13:], codec.Checksum(body))
	binary.LittleEndian.PutUint32(header[17:], p.checksum(header))
	return w.Buf
}

// headerAt returns the header at p in a segment's contents, if it is intact.
func headerAt(file []byte, p place) ([]byte, bool) {
	header := file[p.offset:]
	return header, len(header) >= frameHeader && bytes.HasPrefix(header, []byte(frameMagic)) &&
		binary.LittleEndian.Uint32(header[17:]) == p.checksum(header)
}

// frameAt returns the body and version of the frame at p, if it is intact.
func frameAt(file []byte, p place) (body []byte, version byte, ok bool) {
	header, ok := headerAt(file, p)
	if !ok {
		return nil, 0, false
	}
	length := binary.LittleEndian.Uint64(header[5:])
	if length > uint64(len(header)-frameHeader) {
		return nil, 0, false
	}
	body = header[frameHeader:][:length]
	return body, header[4], binary.LittleEndian.Uint32(header[13:]) == codec.Checksum(body)
}

// frameAfter reports whether another frame was begun after p. A frame is begun
// only once the one before is synced, so that one cannot have been torn.
func frameAfter(file []byte, p place) bool {
	for p.offset < len(file) {
		skip := bytes.Index(file[p.offset+1:], []byte(frameMagic))
		if skip < 0 {
			break
		}
		p.offset += 1 + skip
		if _, ok := headerAt(file, p); ok {
			return true
		}
	}
	return false
}

// identity is who a replica is.
type identity struct {
	id uint64
	// claim, if not zero, is what this founder is about to put in the object
	// store. Until that is settled, it does not know that the ID is its own.
	claim uint64
	// known is the latest committed roster heard of. It may be ahead of the log.
	known roster
}

// checkpoint is all that a replica stores, apart from entries and hard state.
type checkpoint struct {
	identity
	base snapshot
}

// batch is one atomic change to the stored log.
type batch struct {
	oldest     uint64      // the first segment that is still part of the log
	checkpoint *checkpoint // nil if unchanged
	hard       hardState
	entries    []*pb.Entry // these replace any at or after the first one's index
}

func (b *batch) Encode(w *codec.Writer) {
	w.Uint(b.oldest)
	w.Bool(b.checkpoint != nil)
	if c := b.checkpoint; c != nil {
		w.Uint(c.id)
		w.Uint(c.claim)
		c.known.Encode(w)
		c.base.Encode(w)
	}
	w.Uint(b.hard.term)
	w.Uint(b.hard.vote)
	w.Uint(b.hard.commit)
	encodeEntries(w, b.entries)
}

func (b *batch) Decode(r *codec.Reader) {
	b.oldest = r.Uint()
	if r.Bool() {
		b.checkpoint = &checkpoint{identity: identity{id: r.Uint(), claim: r.Uint()}}
		b.checkpoint.known.Decode(r)
		b.checkpoint.base.Decode(r)
	}
	b.hard = hardState{term: r.Uint(), vote: r.Uint(), commit: r.Uint()}
	b.entries = decodeEntries(r)
}
