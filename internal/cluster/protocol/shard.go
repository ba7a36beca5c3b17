package protocol

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// The messages between gateways and shards may be lost, delayed or reordered,
// but not duplicated: a refusal says that its attempt will never apply.

// Lease is how long a gateway may answer from its replication stream of a shard, counted from
// when it sent the probe that won the lease. It outlasts an election, so that
// bounded queries carry on, and an election and a lease together stay under the
// 3 s in which deletes must resume.
const Lease = 1700 * time.Millisecond

// Send sends a message, and may lose it. It must not block, or keep the body.
type Send func(to transport.Addr, lane transport.Lane, kind transport.Kind, body []byte)

// Holder identifies one gateway's use of one collection. It is random, so a
// gateway that restarts is a stranger.
type Holder uint64

// Request is all that a gateway has to say to a shard at one moment.
type Request struct {
	Shard  catalog.ShardID
	Holder Holder
	// LogEpoch is the epoch of the log that Have refers to. It rises when an operator forces the
	// shard to go on from one replica. A leader serves only gateways that are in its own epoch.
	LogEpoch uint64
	// Have is how far the gateway has applied the replication stream.
	Have hlc.Timestamp
	// Gap says that a piece of the replication stream has arrived without the one that follows Have.
	Gap bool
	// Probe, unless zero, asks for a Grant. It is the gateway's elapsed time.
	Probe time.Duration
	// TickTo asks the log to reach a timestamp that some shard has committed, or that
	// its leader would have stamped with.
	TickTo hlc.Timestamp
	// Leaving gives up the lease for good.
	Leaving bool
	// Stranded says that the gateway hears this replica, and not the leader that it names.
	Stranded bool
	// Waived, unless zero, is the Through of a Waiver.
	Waived   hlc.Timestamp
	Attempts []Attempt
}

// Attempt is one try at one shard's part of a write.
type Attempt struct {
	// Number names the part in its Outcome. Every attempt at a part bears the same.
	Number uint64
	// Of all the attempts with one ID, one at most applies, and none after Expiry.
	ID     [16]byte
	Expiry hlc.Timestamp
	// ClientExpiry says that a client chose Expiry, so that it is a time on the wall clock.
	// Otherwise it is a time in the log, which may be ahead of the wall clock.
	ClientExpiry bool
	// Sent, unless zero, is when a stock client says that it sent the call, by a clock
	// that the gateway has not been able to measure.
	Sent  hlc.Timestamp
	Guard Guard
	// Takedown holds back the Outcome until no gateway can answer without this
	// write and all before it.
	Takedown  bool
	Condition Condition
	Write     schema.Write
	Edit      *Edit // nil unless the write is a partial update
	// Bans become those of the growing.Change, less any whose keys the Condition skips.
	Bans    []ban.Record
	BanMode BanMode
	Audit   audit.Cause // of the deletes, if there are any; it needs compat.Audited
	// Encoded is the encoding of Write, as it arrived. Only Decode sets it.
	Encoded []byte
}

// InsertedKeys returns the keys of the rows that the attempt writes or, in a dry run, would.
func (a *Attempt) InsertedKeys() []schema.Key {
	if a.Guard.DryRun && !a.Takedown {
		return a.Write.Deletes
	}
	return a.Write.Rows.Keys
}

// Size returns roughly how many bytes the attempt's write, edit, condition and bans take when encoded.
func (a *Attempt) Size() int {
	return a.Write.Size() + a.Edit.Size() + a.Condition.OrMatches.Size() + ban.Size(a.Bans) + len(a.Audit) + len(a.Guard.Names) + len(a.Guard.Carried.Entries)
}

// Encode implements codec.Encoder.
func (m *Request) Encode(w *codec.Writer) {
	encodeShard(w, m.Shard)
	w.Uint64(uint64(m.Holder))
	w.Uint64(uint64(m.Have))
	w.Int(int64(m.Probe))
	w.Uint64(uint64(m.TickTo))
	w.Bool(m.Leaving)
	w.Bool(m.Stranded)
	w.Bool(m.Gap)
	w.Uint(m.LogEpoch)
	w.Count(len(m.Attempts))
	for i := range m.Attempts {
		a := &m.Attempts[i]
		w.Uint(a.Number)
		w.Buf = append(w.Buf, a.ID[:]...)
		w.Uint64(uint64(a.Expiry))
		w.Uint(uint64(a.Sent))
		w.Bool(a.Takedown)
		w.Bool(a.ClientExpiry)
		a.Guard.Encode(w)
		a.Condition.Encode(w)
		ban.Encode(w, a.Bans)
		w.Byte(byte(a.BanMode))
		a.Edit.Encode(w)
		a.Write.Encode(w)
	}
	if m.Waived != 0 {
		w.Extension(requestWaiver, func() { w.Uint64(uint64(m.Waived)) })
	}
	if slices.ContainsFunc(m.Attempts, func(a Attempt) bool { return a.Audit != "" }) {
		w.Extension(requestAudits, func() {
			for i := range m.Attempts {
				w.Text(string(m.Attempts[i].Audit))
			}
		})
	}
}

// requestAudits is the extension of a Request that has the Audit of each attempt.
const requestAudits = codec.Tag(1) | codec.Required

// requestWaiver is the extension that has Waived. A leader that skips it gives the whole Notice.
const requestWaiver = codec.Tag(2)

// Decode implements codec.Decoder.
func (m *Request) Decode(r *codec.Reader) {
	*m = Request{
		Shard: decodeShard(r), Holder: Holder(r.Uint64()), Have: hlc.Timestamp(r.Uint64()),
		Probe: time.Duration(r.Int()), TickTo: hlc.Timestamp(r.Uint64()), Leaving: r.Bool(), Stranded: r.Bool(),
		Gap: r.Bool(), LogEpoch: r.Uint(),
		Attempts: make([]Attempt, r.Count(31)),
	}
	for i := range m.Attempts {
		a := &m.Attempts[i]
		a.Number = r.Uint()
		copy(a.ID[:], r.Take(len(a.ID)))
		a.Expiry, a.Sent, a.Takedown = hlc.Timestamp(r.Uint64()), hlc.Timestamp(r.Uint()), r.Bool()
		a.ClientExpiry = r.Bool()
		a.Guard.Decode(r)
		a.Condition.Decode(r)
		a.Bans, a.BanMode = ban.Decode(r), BanMode(r.Byte())
		a.Edit = DecodeEdit(r)
		a.Encoded = r.Decode(&a.Write)
	}
	r.TrailingExtensions(func(tag codec.Tag) bool {
		switch tag {
		case requestAudits:
			for i := range m.Attempts {
				m.Attempts[i].Audit = audit.Cause(r.Text())
			}
		case requestWaiver:
			m.Waived = hlc.Timestamp(r.Uint64())
		default:
			return false
		}
		return true
	})
}

// SmallInsertBytes is the most that an insert can give one shard and still count as live traffic, and not as a load.
const SmallInsertBytes = 64 << 10

// Reply is all that a replica has to say to one gateway at one moment.
type Reply struct {
	Shard  catalog.ShardID
	Holder Holder
	// Leader is who leads in Term, as far as the replica knows. It is the sender
	// only if the sender is ready to take writes.
	Leader transport.Addr
	Term   uint64
	// Epoch is the highest that the log has committed. Only a leader sets it.
	Epoch catalog.Epoch
	// LogEpoch is the replica's; see Request.
	LogEpoch uint64
	// Clock is about what the leader would stamp now. Expiries count from it, so
	// that a gateway's own wall clock does not matter.
	Clock hlc.Timestamp
	// Full asks the gateway to refuse inserts, because too much is unsealed.
	Full bool
	// DiskFull asks the same, because no majority of the replicas has room for them.
	DiskFull bool
	// Throttled asks the gateway to hold inserts back until a later reply no longer does.
	// LargeThrottled asks the same only for those of over SmallInsertBytes.
	Throttled, LargeThrottled bool
	// MayHaveBans says that the leader might refuse an insert because of a ban.
	MayHaveBans bool
	// AsksWaiver says that deletes are flowing under steady load, so that a Waiver is worth the probes that it costs.
	AsksWaiver bool
	Grant      Grant
	Outcomes   []Outcome
}

// Grant answers a probe, once a majority has confirmed that the sender still led
// after the probe arrived.
type Grant struct {
	// Probe repeats the request's, or is zero if there is no grant.
	Probe time.Duration
	// Newest is at or after every write acknowledged before the probe was sent.
	Newest hlc.Timestamp
	// Leased promises that no delete after Newest is acknowledged before the
	// gateway has applied it, or Lease has passed since Probe, or Notice has passed
	// since the log revoked the lease.
	Leased bool
}

// Outcome is what became of one attempt.
type Outcome struct {
	Number  uint64
	Verdict Verdict
	Time    hlc.Timestamp // of the write, if it is Applied
	Skipped []schema.Key  // the keys that an Applied write left alone, because of its Condition, Edit or BanMode, or those that caused a refusal
}

// Verdict is a kind of Outcome. All but Applied and InDoubt are refusals.
type Verdict uint8

// The verdicts.
const (
	Applied     Verdict = iota // by this attempt or an earlier one
	InDoubt                    // the leader was deposed with the attempt in its log
	NotLeader                  // try another replica
	Busy                       // too much is uncommitted or unsealed
	Dropped                    // the collection is being dropped
	DiskFull                   // no majority of the replicas has room for the insert
	Banned                     // one of the rows has a banned key
	LoadingBans                // the leader does not yet know which keys are banned
	Stale                      // the leader cannot look back to an Edit's snapshot, or too many of its rows have changed since
	RowsMissing                // some keys of an Edit have no rows, and it must not skip them
	Overflow                   // an Edit would take a value past its limit
	Redefined                  // the collection has reached the Guard's BeforeEpoch
	Expired                    // Expiry has passed, or is too far ahead to remember
	Superseded                 // the write could undo or repeat a later one: see Guard
	// SupersededTwins is Superseded for an insert that had applied more than once, from callers that may
	// resend it, before one of its keys was deleted. Several identical retries may be on their way.
	SupersededTwins
	// Copied is Superseded for a copy of an attempt that has applied. See GuardFlags.Sending.
	Copied
)

// Encode implements codec.Encoder.
func (m *Reply) Encode(w *codec.Writer) {
	encodeShard(w, m.Shard)
	w.Uint64(uint64(m.Holder))
	w.Text(string(m.Leader))
	w.Uint(m.Term)
	w.Uint(m.LogEpoch)
	w.Uint(uint64(m.Epoch))
	w.Uint64(uint64(m.Clock))
	w.Bool(m.Full)
	w.Bool(m.DiskFull)
	w.Bool(m.Throttled)
	w.Bool(m.LargeThrottled)
	w.Bool(m.MayHaveBans)
	w.Int(int64(m.Grant.Probe))
	w.Uint64(uint64(m.Grant.Newest))
	w.Bool(m.Grant.Leased)
	w.Count(len(m.Outcomes))
	for _, o := range m.Outcomes {
		w.Uint(o.Number)
		w.Byte(byte(o.Verdict))
		w.Uint64(uint64(o.Time))
		schema.EncodeKeys(w, o.Skipped)
	}
	if m.AsksWaiver {
		w.Extension(replyAsksWaiver, func() {})
	}
}

// replyAsksWaiver is the empty extension of a Reply that sets AsksWaiver.
const replyAsksWaiver = codec.Tag(1)

// Decode implements codec.Decoder.
func (m *Reply) Decode(r *codec.Reader) {
	*m = Reply{
		Shard: decodeShard(r), Holder: Holder(r.Uint64()), Leader: transport.Addr(r.Text()), Term: r.Uint(), LogEpoch: r.Uint(),
		Epoch: catalog.Epoch(r.Uint()),
		Clock: hlc.Timestamp(r.Uint64()), Full: r.Bool(), DiskFull: r.Bool(),
		Throttled: r.Bool(), LargeThrottled: r.Bool(), MayHaveBans: r.Bool(),
		Grant:    Grant{time.Duration(r.Int()), hlc.Timestamp(r.Uint64()), r.Bool()},
		Outcomes: make([]Outcome, r.Count(10)),
	}
	for i := range m.Outcomes {
		m.Outcomes[i] = Outcome{r.Uint(), Verdict(r.Byte()), hlc.Timestamp(r.Uint64()), schema.DecodeKeys(r)}
		if m.Outcomes[i].Verdict > Copied {
			r.Fail("unknown verdict")
		}
	}
	r.TrailingExtensions(func(tag codec.Tag) bool {
		m.AsksWaiver = m.AsksWaiver || tag == replyAsksWaiver
		return tag == replyAsksWaiver
	})
}

func encodeShard(w *codec.Writer, id catalog.ShardID) {
	w.Uint(uint64(id.Collection))
	w.Uint(uint64(id.Index))
}

func decodeShard(r *codec.Reader) catalog.ShardID {
	return catalog.ShardID{Collection: catalog.ID(r.Uint()), Index: int(r.Uint())}
}
