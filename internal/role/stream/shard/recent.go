package shard

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

const (
	// twinBit is set in a write's fingerprint if the same call had applied before, and the
	// write had not been shown to be new. Both callers may then be about to resend it.
	twinBit = protocol.FingerprintLimit
	// insertGenerations bounds the table of inserted keys, which only has to reach back to a
	// call's last attempt. Forgetting them never fails a new call that can show that it is new.
	insertGenerations = 4
)

// recentWrites is what a leader checks a protocol.Guard against. Each table has its own bound
// and low-water mark, so that a bulk load does not make the shard forget its takedowns.
type recentWrites struct {
	tombstones tombstones
	inserts    tombstones // when keys were last inserted; no snapshot holds it
	calls      tombstones // when a write with each fingerprint, or client's retry ID, last applied
	clearings  clearings  // which of the deletes were no takedowns; no snapshot holds it
	versions   deleteVersions
	sendings   tombstones // see recordSending; neither a snapshot nor the durable record holds it
	// began is the time of the log's first entry, or zero if that is not known.
	began hlc.Timestamp
}

// table names one of the tables.
type table int

const (
	deletedKeys table = iota
	insertedKeys
	appliedCalls
	tables // their number
)

func (r *recentWrites) table(which table) *tombstones {
	return [tables]*tombstones{&r.tombstones, &r.inserts, &r.calls}[which]
}

// record adds the next write in the log.
func (r *recentWrites) record(w *write) {
	for which := range tables {
		r.recordIn(which, w)
	}
	r.recordSending(w)
}

func (r *recentWrites) recordIn(which table, w *write) {
	times := deleteTimes{w.Time, w.Time}
	switch which {
	case deletedKeys:
		r.tombstones.record(w)
		r.clearings.record(w)
		r.versions.record(w)
		if w.Carried != "" { // Only the durable record has those deletes.
			r.tombstones.forgetAll(w.Time)
		}
	case insertedKeys:
		for _, key := range w.Rows.Keys {
			r.inserts.add(tombstone{key.Hash(), times})
		}
		for len(r.inserts.generations) > insertGenerations {
			r.inserts.dropOldest()
		}
	case appliedCalls:
		if w.clientExpiry {
			r.calls.add(tombstone{hashID(w.id), times})
		}
		if w.fingerprint != 0 && len(w.Deletes)+w.Rows.Len() == 0 {
			// A delete by filter has ended. An identical one that ended before it may have begun after it.
			last, _ := r.calls.find(w.fingerprint, 0)
			times.sent = min(cmp.Or(max(w.sent, last.callBegan()), w.Time), w.Time)
		}
		if w.fingerprint != 0 {
			r.calls.add(tombstone{w.fingerprint &^ twinBit, times})
		}
		if w.fingerprint&twinBit != 0 {
			r.calls.add(tombstone{w.fingerprint, times})
		}
	}
}

func (r *recentWrites) forgetAll(now hlc.Timestamp) {
	r.tombstones.forgetAll(now)
	r.inserts.forgetAll(now)
	r.calls.forgetAll(now)
}

func (r *recentWrites) expire(now hlc.Timestamp) {
	r.tombstones.expire(now)
	r.inserts.expire(now)
	r.calls.expire(now)
	r.sendings.expire(now)
	r.versions.table.expire(now)
}

// asOf returns what a snapshot of the entry at a time keeps. The result can only be encoded.
func (r *recentWrites) asOf(at hlc.Timestamp) recentWrites {
	return recentWrites{tombstones: r.tombstones.asOf(at), calls: r.calls.asOf(at), versions: forgottenThrough(min(r.versions.newest(), at)), began: r.began}
}

func hashID(id [16]byte) uint64 { return xxhash.Sum64(id[:]) }
