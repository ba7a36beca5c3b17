package shard

import (
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
	records "github.com/parcelbright/tidewater/internal/storage/takedown"
)

// The first byte of an entry gives its format. Only entryFormat is written. It gains
// fields through extensions, so there should be no need for another.
const (
	firstFormat     = 1 // of entries and of snapshots
	revokingFormat  = 2 // adds the revoked leases, ahead of the writes so that they can be read without those
	positionsFormat = 3 // adds the positions of each write, at the end
	upgradeFormat   = 4 // is the same as positionsFormat
	entryFormat     = 5 // is revokingFormat, with extensions after each write and at the end
)

// The first byte of a snapshot gives its format. Only snapshotFormat is written.
const (
	callsFormat       = 2 // lists the fingerprints of calls apart from the tombstones
	upgradeMarkFormat = 3 // adds a time and a flag, which nothing needs now
	snapshotFormat    = 4 // is callsFormat, with extensions
)

// The extensions of a write. Replicas must agree, so any that changes what is applied is codec.Required.
const (
	writeBans      = codec.Tag(2) | codec.Required
	writeAmendment = codec.Tag(3) | codec.Required
	writeCause     = codec.Tag(4)
	writeEdit      = codec.Tag(5)                   // has no contents, and needs compat.Attributed
	writeAudit     = codec.Tag(6) | codec.Required  // needs compat.Audited
	writeAuditOnly = codec.Tag(7) | codec.Required  // likewise
	writeSending   = codec.Tag(9)                   // needs compat.Stamped
	writeListedAt  = codec.Tag(12) | codec.Required // needs compat.Audited
	writeNames     = codec.Tag(14) | codec.Required // likewise
	writeVersions  = codec.Tag(15) | codec.Required // needs compat.Retained
	writeCarried   = codec.Tag(16) | codec.Required // likewise
)

// The extensions of a snapshot.
const (
	snapshotBans     = codec.Tag(1) | codec.Required
	snapshotVersions = codec.Tag(15) | codec.Required // needs compat.Retained
)

// earlierLayout explains bytes that passed the log's checksum, have a known version, and do not decode.
// Until commit 624ed7e, entries and snapshots gained fields without a new version.
const earlierLayout = "the log has versions 1 and 2 as builds before 624ed7e wrote them, and this program reads them " +
	"only as 624ed7e and later builds write them; export the collection with the build that wrote it, and import it with this one"

// CheckVersion reads the snapshot and the first and last entries of a log that has just been opened. A log of another
// version can thus be refused before its replica applies anything, or writes to its files.
func CheckVersion(log *raftlog.Replica) error {
	if base := log.Base(); len(base.Data) > 0 {
		r := codec.NewReader(base.Data)
		new(memory).Decode(r)
		if base.Data[0] == firstFormat {
			r.Explain(earlierLayout)
		}
		if err := r.Finish(); err != nil {
			return fmt.Errorf("its snapshot at index %d: %w", base.Index, err)
		}
	}
	entries := slices.DeleteFunc(log.Unapplied(), func(e raftlog.Entry) bool { return len(e.Data) == 0 })
	if len(entries) == 0 {
		return nil
	}
	for _, e := range []raftlog.Entry{entries[0], entries[len(entries)-1]} {
		if err := codec.Unmarshal(e.Data, new(entry)); err != nil {
			return fmt.Errorf("its entry at index %d: %w", e.Index, err)
		}
	}
	return nil
}

// entry is what a leader puts in the log in one round. With nothing but a time,
// it is a tick.
type entry struct {
	time         hlc.Timestamp // after the last entry's, and at or after every write's
	floor        hlc.Timestamp // if not zero, the log may lack sealed writes up to this time; see Force
	wall         hlc.Timestamp // the leader's wall clock, by which clients' retry IDs expire
	writes       []write
	joined, left []protocol.Holder
	revoked      []protocol.Holder // lose the leases granted so far, and stay registered
	chunk        chunk             // of a write that a later entry may apply
	epoch        catalog.Epoch     // raises the log's, if it is higher
}

// write is a change, with what later attempts are checked against.
type write struct {
	growing.Change
	id     [16]byte
	expiry hlc.Timestamp
	sent   hlc.Timestamp // see protocol.Attempt; in the write that ends a delete by filter, its protocol.GuardFlags.Began
	// skipped lists the keys that failed the write's condition. The Change lacks them.
	skipped      []schema.Key
	clientExpiry bool   // see protocol.Attempt
	fingerprint  uint64 // see protocol.Guard, and twinBit
	sending      uint32 // see protocol.GuardFlags
	staged       bool   // the entry has only the time, and the chunks of earlier entries have the rest, skipped rows included
	// amendment is set if the write is an edit. If that is staged, it takes the place of skipped in turning the chunks into the Change.
	amendment *amendment
	// listedAtAttr, unless zero, is the attribute in which the rows have the write's time. The chunks of a staged write lack that.
	listedAtAttr uint8
}

// follows reports whether the entry's times rise from t.
func (e *entry) follows(t hlc.Timestamp) bool {
	last := t
	for i := range e.writes {
		if e.writes[i].Time <= last {
			return false
		}
		last = e.writes[i].Time
	}
	return e.time > t && e.time >= last
}

// Encode implements codec.Encoder.
func (e *entry) Encode(w *codec.Writer) {
	w.Byte(entryFormat)
	encodeHolders(w, e.revoked)
	w.Uint64(uint64(e.time))
	w.Uint(uint64(e.floor))
	w.Int(int64(e.time - e.wall))
	w.Count(len(e.writes))
	for i := range e.writes {
		e.writes[i].encode(w)
	}
	encodeHolders(w, e.joined)
	encodeHolders(w, e.left)
	e.chunk.Encode(w)
	w.Uint(uint64(e.epoch))
	w.EndExtensions()
}

// Decode implements codec.Decoder.
func (e *entry) Decode(r *codec.Reader) {
	version := e.decodeHead(r)
	if r.Err() != nil {
		return
	}
	if version <= revokingFormat {
		defer r.Explain(earlierLayout)
	}
	e.floor = hlc.Timestamp(r.Uint())
	e.wall = e.time - hlc.Timestamp(r.Int())
	e.writes = make([]write, r.Count(34))
	var decoder schema.WriteDecoder
	for i := range e.writes {
		e.writes[i].decode(r, version, &decoder)
	}
	e.joined, e.left = decodeHolders(r), decodeHolders(r)
	e.chunk.Decode(r)
	e.epoch = catalog.Epoch(r.Uint())
	if version < entryFormat {
		for i := 0; version >= positionsFormat && i < len(e.writes); i++ {
			records.SkipPositions(r)
		}
		return
	}
	r.Extensions(nil)
}

func (x *write) encode(w *codec.Writer) {
	w.Buf = append(w.Buf, x.id[:]...)
	w.Uint64(uint64(x.expiry))
	w.Uint(uint64(x.sent))
	schema.EncodeKeys(w, x.skipped)
	w.Bool(x.clientExpiry)
	w.Uint(x.fingerprint)
	w.Bool(x.staged)
	if x.staged {
		w.Uint64(uint64(x.Time))
	} else {
		x.Change.Encode(w)
	}
	if len(x.Bans) > 0 {
		w.Extension(writeBans, func() { ban.Encode(w, x.Bans) })
	}
	if x.Cause != schema.Takedown {
		w.Extension(writeCause, func() { w.Byte(byte(x.Cause)) })
	}
	if x.Audit != "" {
		w.Extension(writeAudit, func() { w.Text(string(x.Audit)) })
	}
	if len(x.AuditOnly) > 0 {
		w.Extension(writeAuditOnly, func() { schema.EncodeKeys(w, x.AuditOnly) })
	}
	if x.staged && x.amendment != nil {
		w.Extension(writeAmendment, func() { x.amendment.Encode(w) })
	}
	if x.Names != "" {
		w.Extension(writeNames, func() { w.Text(string(x.Names)) })
	}
	if x.Versions != nil {
		w.Extension(writeVersions, func() { x.Versions.Encode(w) })
	}
	if x.Carried != "" {
		w.Extension(writeCarried, func() { w.Text(x.Carried) })
	}
	if x.Edit {
		w.Extension(writeEdit, func() {})
	}
	if x.sending != 0 {
		w.Extension(writeSending, func() { w.Uint32(x.sending) })
	}
	if x.staged && x.listedAtAttr != 0 {
		w.Extension(writeListedAt, func() { w.Byte(x.listedAtAttr) })
	}
	w.EndExtensions()
}

func (x *write) decode(r *codec.Reader, version byte, decoder *schema.WriteDecoder) {
	copy(x.id[:], r.Take(len(x.id)))
	x.expiry, x.sent = hlc.Timestamp(r.Uint64()), hlc.Timestamp(r.Uint())
	x.skipped = schema.DecodeKeys(r)
	x.clientExpiry, x.fingerprint, x.staged = r.Bool(), r.Uint(), r.Bool()
	if x.staged {
		x.Time = hlc.Timestamp(r.Uint64())
	} else {
		x.DecodeWith(r, decoder)
	}
	if version < entryFormat {
		return
	}
	r.Extensions(func(tag codec.Tag) bool {
		switch tag {
		case writeBans:
			x.Bans = ban.Decode(r)
		case writeCause:
			x.Cause = schema.DeleteCause(r.Byte())
		case writeAudit:
			x.Audit = audit.Cause(r.Text())
		case writeAuditOnly:
			x.AuditOnly = schema.DecodeKeys(r)
		case writeAmendment:
			x.amendment = new(amendment)
			x.amendment.Decode(r)
		case writeNames:
			x.Names = schema.RowNames(r.Text())
		case writeVersions:
			x.Versions = new(schema.DeleteVersions)
			x.Versions.Decode(r)
		case writeCarried:
			x.Carried = r.Text()
		case writeEdit:
			x.Edit = true
		case writeSending:
			x.sending = r.Uint32()
		case writeListedAt:
			x.listedAtAttr = r.Byte()
		default:
			return false
		}
		return true
	})
}

// decodeHead reads the entry's revocations and its time, and returns its format.
func (e *entry) decodeHead(r *codec.Reader) byte {
	version := decodeFormat(r, entryFormat)
	if version >= revokingFormat {
		e.revoked = decodeHolders(r)
	}
	e.time = hlc.Timestamp(r.Uint64())
	return version
}

func decodeFormat(r *codec.Reader, newest byte) byte {
	v := r.Byte()
	if v < firstFormat || v > newest {
		r.Fail(fmt.Sprintf("the log's entry has version %d, and this program reads only up to %d", v, newest))
	}
	return v
}

func encodeHolders(w *codec.Writer, holders []protocol.Holder) {
	w.Count(len(holders))
	for _, h := range holders {
		w.Uint64(uint64(h))
	}
}

func decodeHolders(r *codec.Reader) []protocol.Holder {
	holders := make([]protocol.Holder, r.Count(8))
	for i := range holders {
		holders[i] = protocol.Holder(r.Uint64())
	}
	return holders
}
