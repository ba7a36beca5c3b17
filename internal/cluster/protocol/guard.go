package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// SendTimeLife is how long a client usually goes on sending one call with the same send time, and so how long
// a shard remembers the ID that is made from it. The Node SDK makes four attempts of 15 s at most calls.
const SendTimeLife = 65 * time.Second

// MaxSendAge is the oldest that a send time is believed to be. It is the timeout of the Node SDK's inserts.
const MaxSendAge = 24 * time.Hour

// MaxRetryLife is the longest that a shard remembers a retry ID, and so the oldest that a call with one can be.
const MaxRetryLife = 5 * time.Minute

// RaceWindow is how long a write may be under way and still count as merely racing the
// deletes that overtook it. Refusing those would fail ordinary concurrent calls.
const RaceWindow = 200 * time.Millisecond

// MinStall is how long a stateless gateway may take to pass an insert on. One that takes longer has stalled, and races no delete.
const MinStall = 40 * time.Millisecond

// LateMargin is by how much an insert's send time must precede a delete's for it
// to count as late. It allows for the skew between two clients that run NTP.
const LateMargin = 250 * time.Millisecond

// Guard says how old a write may be, so that a delayed or resent one does not undo a later one.
// A shard answers Superseded, and applies nothing, if any of these holds:
//
//   - The write inserts a key that was deleted after Since, or after ResentSince.
//   - A write with its Fingerprint applied after either time, and one of its keys has changed since.
//   - It is Late, and one of its keys has changed after Since.
//
// Whatever the shard cannot find out about those times counts against the write. The zero value guards nothing.
type Guard struct {
	// Since is the earliest time, by the shard's log, at which this attempt may have been sent.
	Since hlc.Timestamp
	// ResentSince, unless zero, says that the call may have had earlier attempts, from that time on.
	ResentSince hlc.Timestamp
	// Watched is the first reading of the log's clock that the gateway took. It has allowed for any leap
	// of that clock since then. The shard allows for earlier ones, in these times and in Attempt.Sent.
	Watched hlc.Timestamp
	// Fingerprint, unless zero, is a hash of the request, under FingerprintLimit. The shard records it.
	Fingerprint uint64
	GuardFlags
}

// FingerprintLimit leaves a fingerprint's top bit to the log.
const FingerprintLimit = 1 << 63

// GuardFlags is the part of a Guard that does not depend on the shard.
type GuardFlags struct {
	// Strict has deletes count however recent Since is. Without it, a write that has been
	// under way only briefly is concurrent with the deletes that overtook it.
	Strict bool
	// Lapsed says that the write has stalled in a gateway whose lease may have lapsed. It is Strict, except that a
	// delete which has yet to be acknowledged only races it. It needs compat.Attributed.
	Lapsed bool
	// Late says that the attempt may have been held up, so that its caller may have moved on. It implies Strict.
	Late bool
	// AnyAge says that nothing bounds the age of the earlier attempts. Every earlier write then counts, except a delete
	// before ResentSince whose key has been written again, and a gap before that time in the shard's durable record.
	AnyAge bool
	// RepeatsOnly narrows ResentSince to the second rule, and to the calls that are on record, at any age.
	// It is for a caller that may never resend anything, and whose relistings must not fail.
	RepeatsOnly bool
	// GapsSince, unless zero, is a time before which the call cannot have begun. A gap counts from then on, even before ResentSince.
	// It then counts against a takedown only if all its keys are known to have been deleted since, and one may have been written again.
	GapsSince hlc.Timestamp
	// Began, unless zero, is a Strong snapshot that a delete by filter took after it arrived and before its scans.
	// The write that ends the call records it. The call's conditional deletes skip any key for which an identical call has
	// done the work since, and a dry run of one lists just those keys as skipped.
	Began hlc.Timestamp
	// Stated, unless zero, is the send time by the client's clock. A delete's is recorded if it is ahead of the log's time,
	// by SendTimeLife at most. An insert's is compared with that, so neither depends on the cluster's clocks being right.
	Stated hlc.Timestamp
	// BeforeEpoch, unless zero, has the write refused as Redefined once the collection has reached that epoch.
	BeforeEpoch catalog.Epoch
	// New says that the call has been shown to repeat no other, so its Fingerprint is only recorded.
	New bool
	// Unkeyed says that any repetition does harm, since it would write other keys: the
	// call is an insert with auto IDs, or a delete by filter. With ResentSince, a repetition counts at any age.
	Unkeyed bool
	// Unique says that no other call has its Fingerprint, and that it may have been sent before. It is stopped if that is on record,
	// which outlasts the log's memory of IDs: a forced recovery skips some, and a new collection inherits none.
	Unique bool
	// Restored says that the collection has a past in another cluster, of which this one has no record.
	Restored bool
	// Imported, unless zero, is when a bulk import wrote its rows. No log has their keys, so every key counts as inserted then.
	// It needs compat.Audited.
	Imported hlc.Timestamp
	// DryRun only asks for the verdict, and nothing is applied or recorded. The write lists its keys
	// as Deletes. They are those of an insert unless the attempt is a Takedown.
	DryRun bool
	// Returned says that the write is a delete from a log that a forced recovery replaced. Its condition
	// then counts no edit as a change, and reaches as far back as the durable record. It needs compat.Attributed.
	Returned bool
	// Seen, unless zero, is a snapshot whose deletes the writer has allowed for. Since is only an estimate, and is kept
	// from passing it. It needs compat.Attributed.
	Seen hlc.Timestamp
	// AsOf, unless zero, marks a batch of an import, whose data was read at that time. The shard skips each key whose last change is
	// a later takedown. It answers Busy while it cannot read its record, and Superseded if that has lost later deletes. A dry run lists
	// the keys that would be skipped, banned ones too. A batch with auto IDs is Unique, and is skipped whole or not at all. It needs compat.Stamped.
	AsOf hlc.Timestamp
	// OfCopy says that AsOf is a plain copy's, and no import's. Its rows are listed at the time of the write. A dry run
	// also lists the keys that have been written after AsOf, or may have been in a gap of the record. It needs compat.Audited.
	OfCopy bool
	// Names has one for each row of an import with auto IDs, and the shard records them. It answers Superseded if it has one on record
	// already, or if its record has a gap after AsOf. A dry run lists the keys that are in the places of those names. It needs compat.Audited.
	Names schema.RowNames
	// Sending, unless zero, is a hash of the client and the send time of this attempt, which a proxy's copy of it has too. The shard
	// records it, and answers Copied if it comes again with the same Fingerprint and repeating the call would do harm. It needs compat.Stamped.
	Sending uint32
	// ListedAtAttr, unless zero, is the position of schema.ListedAtField, which is never a schema's first. The leader sets that field
	// to the write's time, unless the write has an Edit that keeps or inherits it. It needs compat.Audited.
	ListedAtAttr uint8
	// Cause is only recorded, with the write's deletes.
	Cause schema.DeleteCause
	// AuditOnly has the write's Deletes recorded in the audit log, and not applied. It is for a
	// delete that may be a retry, and whose rows a Strong read has shown to be gone already. It needs compat.Audited.
	AuditOnly bool
	// Version and Carried concern versioned deletes.
	Version Version `json:",omitzero"`
	Carried Carried `json:",omitzero"`
}

// Above the bits of the flags come two that say whether GuardFlags.Imported and GuardFlags.Seen are encoded, and then GuardFlags.Cause.
const importedBit, seenBit, causeShift = 1 << 30, 1 << 31, 32

// asOfBit says whether GuardFlags.AsOf is encoded.
const asOfBit = 1 << 12

// sendingBit says whether GuardFlags.Sending is encoded.
const sendingBit = 1 << 14

// listedAtBit says whether GuardFlags.ListedAtAttr is encoded.
const listedAtBit = 1 << 18

// sourceBit says whether GuardFlags.OfCopy and GuardFlags.Names are encoded.
const sourceBit = 1 << 20

// NamedRows returns the guard of some imported rows with auto IDs, whose data was read at asOf, or at an unknown time if that is zero.
func NamedRows(names []uint64, asOf hlc.Timestamp) GuardFlags {
	return GuardFlags{Unkeyed: true, AsOf: max(asOf, 1), Names: schema.PackRowNames(names)}
}

// IsImport reports whether the write is a batch of an import.
func (f *GuardFlags) IsImport() bool { return f.AsOf != 0 && !f.OfCopy }

func (f *GuardFlags) all() [12]*bool {
	return [...]*bool{&f.Strict, &f.Late, &f.AnyAge, &f.New, &f.Unkeyed, &f.Restored, &f.DryRun, &f.Unique, &f.RepeatsOnly, &f.Lapsed, &f.Returned, &f.AuditOnly}
}

// Encode implements codec.Encoder.
func (g *Guard) Encode(w *codec.Writer) {
	w.Uint(uint64(g.Since))
	w.Uint(uint64(g.ResentSince))
	w.Uint(uint64(g.Watched))
	w.Uint(g.Fingerprint)
	bits := uint64(g.Cause)<<causeShift | g.versionBits()
	for i, flag := range g.all() {
		if *flag {
			bits |= 1 << i
		}
	}
	if g.Imported != 0 {
		bits |= importedBit
	}
	if g.AsOf != 0 {
		bits |= asOfBit
	}
	if g.OfCopy || g.Names != "" {
		bits |= sourceBit
	}
	if g.Sending != 0 {
		bits |= sendingBit
	}
	if g.ListedAtAttr != 0 {
		bits |= listedAtBit
	}
	if g.Seen == 0 {
		w.Uint(bits)
	} else {
		w.Uint(bits | seenBit)
		w.Uint(uint64(g.Seen))
	}
	if g.AsOf != 0 {
		w.Uint(uint64(g.AsOf))
	}
	if bits&sourceBit != 0 {
		w.Bool(g.OfCopy)
		w.Text(string(g.Names))
	}
	if g.Sending != 0 {
		w.Uint32(g.Sending)
	}
	if g.ListedAtAttr != 0 {
		w.Byte(g.ListedAtAttr)
	}
	g.encodeVersions(w, bits)
	w.Uint(uint64(g.GapsSince))
	w.Uint(uint64(g.Began))
	w.Uint(uint64(g.Stated))
	w.Uint(uint64(g.BeforeEpoch))
	if g.Imported != 0 {
		w.Uint(uint64(g.Imported))
	}
}

// Decode implements codec.Decoder.
func (g *Guard) Decode(r *codec.Reader) {
	*g = Guard{Since: hlc.Timestamp(r.Uint()), ResentSince: hlc.Timestamp(r.Uint()), Watched: hlc.Timestamp(r.Uint()), Fingerprint: r.Uint()}
	bits := r.Uint()
	g.Cause = schema.DeleteCause(bits >> causeShift)
	if bits&seenBit != 0 {
		g.Seen = hlc.Timestamp(r.Uint())
	}
	if bits&asOfBit != 0 {
		g.AsOf = hlc.Timestamp(r.Uint())
	}
	if bits&sourceBit != 0 {
		g.OfCopy, g.Names = r.Bool(), schema.RowNames(r.Text())
	}
	if bits&sendingBit != 0 {
		g.Sending = r.Uint32()
	}
	if bits&listedAtBit != 0 {
		g.ListedAtAttr = r.Byte()
	}
	g.decodeVersions(r, bits)
	for i, flag := range g.all() {
		*flag = bits&(1<<i) != 0
	}
	g.GapsSince, g.Began, g.Stated = hlc.Timestamp(r.Uint()), hlc.Timestamp(r.Uint()), hlc.Timestamp(r.Uint())
	g.BeforeEpoch = catalog.Epoch(r.Uint())
	if bits&importedBit != 0 {
		g.Imported = hlc.Timestamp(r.Uint())
	}
}
