package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
)

const (
	// A write that failed or took troubledWrite may mark a fault, and a fault would
	// lose the writes just before it.
	troubledWrite = 400 * time.Millisecond
	auditBatch    = 2000 // keys in one read
)

// Audit is what was read back after a run, to look for lost writes.
type Audit struct {
	// Count is how many rows the server has. Least and Most follow from every write
	// since loading began, and differ by those that failed.
	Count int64 `json:"count"`
	Least int64 `json:"least"`
	Most  int64 `json:"most"`
	// Keys counts those of the run's acknowledged writes that were read back.
	Keys int `json:"keys"`
	// Error says why the audit could not be finished.
	Error string `json:"error,omitempty"`
}

// audit counts the rows, and reads back some of the run's writes.
func (r *run) audit(ctx context.Context) (*Audit, error) {
	r.report(Auditing, nil, "counting rows, and reading back about %d keys", r.load.Audit)
	if err := r.meeting.Wait(ctx); err != nil { // for the others' last writes
		return nil, err
	}
	var (
		own Audit
		err error
	)
	own.Least, own.Most = r.ledger.liveBetween()
	if r.part.first() {
		err = insist(ctx, func(ctx context.Context) (err error) {
			own.Count, err = r.driver.count(ctx)
			return err
		})
	}
	if err == nil {
		own.Keys, err = r.readBack(ctx, r.ledger.idsOf(r.ledger.worthAuditing(r.part.share(r.load.Audit)/rowsPerCall)))
	}
	if err != nil {
		own.Error = err.Error()
	}
	parts, err := rendezvous.Pool(ctx, r.meeting, own)
	var all Audit
	for _, p := range parts {
		all = Audit{all.Count + p.Count, all.Least + p.Least, all.Most + p.Most, all.Keys + p.Keys, max(all.Error, p.Error)}
	}
	return &all, err
}

func insist(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, failurePatience)
	defer cancel()
	for {
		if err := try(ctx); err == nil || wait.Sleep(ctx, pollInterval) != nil {
			return err
		}
	}
}

// readBack checks those of ids whose fate is certain, and returns how many it did.
func (r *run) readBack(ctx context.Context, ids []uint32) (read int, _ error) {
	var plain, replaced []int64 // only a vector shows that a replacement was lost
	for _, id := range ids {
		switch last := r.ledger.latest(id); {
		case r.ledger.isWritable(id) && last != id:
			replaced = append(replaced, r.part.key(id))
		case r.ledger.isWritable(id) || r.ledger.acknowledged(r.ledger.end(last)):
			plain = append(plain, r.part.key(id))
		}
	}
	for i, keys := range [][]int64{plain, replaced} {
		for batch := range slices.Chunk(keys, auditBatch) {
			if err := insist(ctx, func(ctx context.Context) error { return r.compare(ctx, batch, i == 1) }); err != nil {
				return read, err
			}
			read += len(batch)
		}
	}
	return read, nil
}

func (r *run) compare(ctx context.Context, keys []int64, withVectors bool) error {
	rows, err := r.driver.get(ctx, keys, withVectors)
	if err != nil {
		return err
	}
	for _, key := range keys {
		id, _ := r.part.id(key)
		got, present := rows[key]
		if live := r.ledger.isLive(uint32(id)); live != present {
			r.findings.add(lostWrite, "ID %d is there: %v; it should be: %v", key, present, live)
		} else if withVectors {
			want := r.source.AppendRow(nil, uint64(r.ledger.latest(uint32(id))))
			if len(got) != len(want) || !(vector.SquaredL2(got, want) <= 1e-8*vector.Dot(want, want)) {
				r.findings.add(lostWrite, "ID %d lacks its latest vector", key)
			}
		}
	}
	return nil
}

// liveBetween returns how many IDs are surely live, and how many may be.
func (l *ledger) liveBetween() (least, most int64) {
	for n, r := range l.rows[:l.rowCount.Load()] {
		if r.ID != uint32(n) {
			continue
		}
		end := l.end(r.Latest)
		if !l.acknowledged(end) {
			most++
		}
		if end == neverSent && l.acknowledged(r.Put) {
			least++
		}
	}
	return least, most
}

// worthAuditing chooses about so many of the run's writes: half from within a
// second or two of any trouble, and the rest evenly.
func (l *ledger) worthAuditing(calls int) []bool {
	troubled := make(map[time.Duration]bool) // by the second of sending
	for w := firstWrite; w < l.planned; w++ {
		if sent := l.writes[w].sent; !l.acknowledged(w) || time.Duration(l.writes[w].acked.Load())-sent > troubledWrite {
			second := sent / time.Second
			troubled[second-1], troubled[second], troubled[second+1] = true, true, true
		}
	}
	var near, far []writeNumber
	for w := firstWrite; w < l.planned; w++ {
		if troubled[l.writes[w].sent/time.Second] {
			near = append(near, w)
		} else {
			far = append(far, w)
		}
	}
	chosen := make([]bool, len(l.writes))
	choose := func(among []writeNumber, count int) {
		step := max(1, float64(len(among))/float64(max(1, count)))
		for at := 0.0; int(at) < len(among); at += step {
			chosen[among[int(at)]] = true
		}
	}
	choose(near, max(calls/2, calls-len(far)))
	choose(far, max(calls/2, calls-len(near)))
	return chosen
}

// idsOf returns the IDs that the chosen writes touched.
func (l *ledger) idsOf(chosen []bool) []uint32 {
	ids := make(map[uint32]bool)
	for _, r := range l.rows[:l.rowCount.Load()] {
		if chosen[r.Put] || chosen[r.End] {
			ids[r.ID] = true
		}
	}
	return slices.Sorted(maps.Keys(ids))
}

func (t trial) durability() (Verdict, string) {
	a := t.Audit
	if a == nil {
		return "", ""
	}
	lost := t.Findings[lostWrite].Count
	detail := fmt.Sprintf("%d of %d keys read back are wrong; %d rows, where there should be %d to %d", lost, a.Keys, a.Count, a.Least, a.Most)
	if a.Error != "" {
		return Missed, "the audit failed: " + a.Error + "; " + detail
	}
	return metIf(lost == 0 && a.Least <= a.Count && a.Count <= a.Most), detail
}
