package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Notice is how long a lease outlives its revocation. So a gateway may use one only
// for a query that arrives within Notice of a moment when it was unrevoked. It is a
// little more than an idle gateway's pause between probes, whose grants are such proof.
const Notice = 130 * time.Millisecond

// ShortNotice takes the place of Notice for a gateway that lacks part of the log which its Waiver covers.
const ShortNotice = 50 * time.Millisecond

// Waiver is a gateway's promise to make do with ShortNotice until its replication stream of a shard has reached Through. So whichever
// leader learns of it, however late, need give no more notice for a delete at or before that time. It needs compat.Audited.
type Waiver struct {
	Holder  Holder
	Through hlc.Timestamp
}

// AskVouch asks any replica whether its log revokes a gateway's lease.
type AskVouch struct {
	Shard  catalog.ShardID
	Holder Holder
	// Asked is the gateway's elapsed time.
	Asked time.Duration
	// Since is the Newest of the lease's Grant. Earlier revocations were of earlier leases.
	Since hlc.Timestamp
}

// Vouch is a voter's word that its log, committed or not, holds no such revocation. A
// replica that cannot give it says nothing. A committed entry is on a majority, so a
// majority of one Electorate proves that the lease was unrevoked at Asked.
type Vouch struct {
	AskVouch
	Electorate Electorate
}

// Electorate is a shard's voters, named by the log entry that lists them.
type Electorate struct{ Term, Index, Voters uint64 }

// Encode implements codec.Encoder.
func (m *AskVouch) Encode(w *codec.Writer) {
	encodeShard(w, m.Shard)
	w.Uint64(uint64(m.Holder))
	w.Int(int64(m.Asked))
	w.Uint64(uint64(m.Since))
}

// Decode implements codec.Decoder.
func (m *AskVouch) Decode(r *codec.Reader) {
	*m = AskVouch{decodeShard(r), Holder(r.Uint64()), time.Duration(r.Int()), hlc.Timestamp(r.Uint64())}
}

// Encode implements codec.Encoder.
func (m *Vouch) Encode(w *codec.Writer) {
	m.AskVouch.Encode(w)
	w.Uint(m.Electorate.Term)
	w.Uint(m.Electorate.Index)
	w.Uint(m.Electorate.Voters)
}

// Decode implements codec.Decoder.
func (m *Vouch) Decode(r *codec.Reader) {
	m.AskVouch.Decode(r)
	m.Electorate = Electorate{r.Uint(), r.Uint(), r.Uint()}
}
