package sim

import (
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// model knows what clients were told, and when. It takes each shard's history
// from the first replica to apply it, and holds everybody to that for ever.
type model struct {
	w        *world
	writes   []*write // by number
	logs     []history
	versions map[schema.Key][]version
	keys     []schema.Key      // of versions, in the order first written
	acks     []acknowledgement // in order
	sealed   map[view.Number]rows
	bans     map[ban.Digest][]keyBan
}

// history is one shard's writes.
type history struct {
	changes      []*growing.Change
	newest       hlc.Timestamp
	acknowledged hlc.Timestamp
	takenDown    hlc.Timestamp     // the newest delete acknowledged
	holders      []protocol.Holder // every gateway that it has ever registered
	fenced       catalog.Epoch     // the highest that it has confirmed
}

// write is one client's call, which it may send more than once.
type write struct {
	shardclient.Write
	number       int
	made         time.Duration
	applied      []hlc.Timestamp // by shard
	open         int             // attempts that have not been refused
	refused      bool
	skipped      []schema.Key  // as the client was last told, if the write is conditional
	acknowledged time.Duration // or 0
}

// version is one thing that happened to a key.
type version struct {
	time    hlc.Timestamp
	deleted bool
	write   *write
	row     schema.Row // unless it is deleted
}

// acknowledgement says that the writes acknowledged by some moment reach newest.
type acknowledgement struct {
	at     time.Duration
	newest hlc.Timestamp
}

func newModel(w *world) *model {
	return &model{
		w: w, logs: make([]history, w.shape.shards), versions: map[schema.Key][]version{},
		sealed: map[view.Number]rows{0: {}}, bans: map[ban.Digest][]keyBan{},
	}
}

// markers is how many negative keys each write has to choose from.
const markers = 1000

// newWrite returns a write whose every part bears its number: in its vectors, or
// in a negative key that it deletes.
func (m *model) newWrite(deletes, inserts []schema.Key) *write {
	n := len(m.logs)
	x := &write{number: len(m.writes), made: m.w.now, applied: make([]hlc.Timestamp, n)}
	x.Parts = make([]schema.Write, n)
	for _, key := range deletes {
		part := &x.Parts[key.Shard(n)]
		for marker := (schema.Key{Int: -1 - int64(x.number*markers)}); part.Deletes == nil; marker.Int-- {
			if marker.Shard(n) == key.Shard(n) {
				part.Deletes = append(part.Deletes, marker)
			}
		}
		part.Deletes = append(part.Deletes, key)
	}
	for _, key := range inserts {
		vector := []float32{float32(x.number), 1000 * m.w.rand.Float32(), 1000 * m.w.rand.Float32(), 1}
		x.Parts[key.Shard(n)].Rows.Append(schema.Row{Key: key, Vector: vector})
	}
	m.writes = append(m.writes, x)
	return x
}

// source returns the write of which c is a part, or nil if c changes nothing.
func (m *model) source(c *schema.Write) *write {
	switch {
	case len(c.Deletes) > 0:
		return m.writes[(-1-c.Deletes[0].Int)/markers]
	case c.Rows.Len() > 0:
		return m.writes[writerOf(c.Rows.Row(0))]
	}
	return nil
}

// observe checks what a replica has newly applied against the shard's history,
// and extends the history if the replica is the first to get so far.
func (m *model) observe(node transport.Addr, r *replica) {
	h := &m.logs[r.ID.Index]
	for _, holder := range r.Holders() {
		if !slices.Contains(h.holders, holder) {
			h.holders = append(h.holders, holder)
		}
	}
	if r.segment != r.Segment() {
		r.segment, r.checked = r.Segment(), 0
	}
	floor, newest := r.segment.Bounds()
	if newest < r.owes && r.serving() {
		m.w.fail("promise 10: %s serves shard %d at %v, but %v was acknowledged before it started", node, r.ID.Index, newest, r.owes)
	}
	from := max(floor, r.checked)
	if from >= newest {
		return
	}
	if from > h.newest {
		m.w.fail("%s begins shard %d at %v, which no replica has reached", node, r.ID.Index, from)
	}
	changes, _ := r.segment.Changes(from, newest)
	for _, c := range changes {
		if c.Time > h.newest {
			m.extend(r.ID.Index, c)
		}
	}
	h.newest, r.checked = max(h.newest, newest), newest
	through := func(t hlc.Timestamp) int {
		return sort.Search(len(h.changes), func(i int) bool { return h.changes[i].Time > t })
	}
	same := func(a, b *growing.Change) bool { return a.Time == b.Time && m.source(&a.Write) == m.source(&b.Write) }
	if !slices.EqualFunc(changes, h.changes[through(from):through(newest)], same) {
		m.w.fail("promise 1: %s disagrees with an earlier replica about shard %d in (%v, %v]", node, r.ID.Index, from, newest)
	}
}

func (m *model) extend(shard int, c *growing.Change) {
	m.logs[shard].changes = append(m.logs[shard].changes, c)
	x := m.source(&c.Write)
	switch {
	case x == nil:
		return
	case m.logs[shard].fenced == catalog.DropEpoch:
		m.w.fail("promise 1: write %d was applied to shard %d after its drop, and is lost", x.number, shard)
	case x.refused:
		m.w.fail("promise 5: write %d was refused, and then applied at %v", x.number, c.Time)
	case x.applied[shard] != 0:
		m.w.fail("write %d was applied to shard %d at %v and again at %v", x.number, shard, x.applied[shard], c.Time)
	}
	x.applied[shard] = c.Time
	m.checkDefinition(x, shard)
	m.checkBans(x, shard, c)
	m.checkAge(x, c)
	if x.Condition.Set() {
		m.checkCondition(x, shard, c)
	}
	if x.Edits != nil {
		m.checkEdit(x, shard, c)
	}
	for i, key := range slices.Concat(c.Deletes, c.Rows.Keys) {
		if key.Int < 0 {
			continue
		}
		if m.versions[key] == nil {
			m.keys = append(m.keys, key)
		}
		v := version{time: c.Time, deleted: i < len(c.Deletes), write: x}
		if !v.deleted {
			v.row = c.Rows.Row(i - len(c.Deletes))
		}
		m.versions[key] = append(m.versions[key], v)
	}
}

// lastWrite returns the time of the newest write to any shard.
func (m *model) lastWrite() (t hlc.Timestamp) {
	for _, x := range m.writes {
		t = max(t, slices.Max(x.applied))
	}
	return t
}

// checkWrite checks what a client is told of one attempt at x.
func (m *model) checkWrite(x *write, t hlc.Timestamp, err error) {
	if _, stale := errors.AsType[*shardclient.StaleError](err); stale {
		m.w.counts[editsStale]++
		return
	}
	if err != nil {
		m.checkBanned(x, err)
		code := failure.CodeOf(err)
		if m.w.counts["writes failed: "+code.Error()]++; code != failure.Unknown {
			x.open--
		}
		if x.refused = x.open == 0; x.refused && slices.Max(x.applied) != 0 {
			m.w.fail("promise 5: write %d was applied at %v, and then refused: %v", x.number, x.applied, err)
		}
		return
	}
	m.w.counts["writes acknowledged"]++
	if x.Condition.Set() {
		m.checkSkipped(x)
	}
	m.checkEditReply(x)
	for shard := range x.Parts {
		if m.source(&x.Parts[shard]) != nil && !x.skippedWhole(shard) && (x.applied[shard] == 0 || x.applied[shard] > t) {
			m.w.fail("promise 1: write %d was acknowledged at %v, but its shards applied it at %v", x.number, t, x.applied)
		}
		if x.applied[shard] != 0 && m.w.syncedSince(shard, x.made) <= replicas/2 {
			m.w.fail("promise 1: write %d was acknowledged before a majority of shard %d could have synced it", x.number, shard)
		}
		m.logs[shard].acknowledged = max(m.logs[shard].acknowledged, x.applied[shard])
		if len(x.Parts[shard].Deletes) > 0 {
			m.logs[shard].takenDown = max(m.logs[shard].takenDown, x.applied[shard])
		}
	}
	for _, g := range m.w.gateways {
		g.checkLeases()
	}
	if x.acknowledged == 0 {
		x.acknowledged = m.w.now
	}
	m.acks = append(m.acks, acknowledgement{m.w.now, max(t, m.acknowledgedBefore(m.w.now+1))})
}

func (m *model) acknowledgedBefore(moment time.Duration) hlc.Timestamp {
	if n := sort.Search(len(m.acks), func(i int) bool { return m.acks[i].at >= moment }); n > 0 {
		return m.acks[n-1].newest
	}
	return 0
}

// at returns the version of key in force at t, if it is live, and those after t.
func (m *model) at(key schema.Key, t hlc.Timestamp) (live *version, later []version) {
	versions := m.versions[key]
	n := sort.Search(len(versions), func(i int) bool { return versions[i].time > t })
	if n > 0 && !versions[n-1].deleted {
		live = &versions[n-1]
	}
	return live, versions[n:]
}

// checkGrant checks that every later leader will know of a lease. The failover
// that turns an unknown one into a missed delete is too rare to wait for.
func (m *model) checkGrant(reply *protocol.Reply) {
	if shard := reply.Shard.Index; reply.Grant.Leased && !slices.Contains(m.logs[shard].holders, reply.Holder) {
		m.w.fail("promise 6: shard %d gave a lease to a gateway that its log has not registered", shard)
	}
}

// checkFinal checks that no write at or before t is still to come.
func (m *model) checkFinal(what string, t hlc.Timestamp) {
	for shard, h := range m.logs {
		if h.newest < t {
			m.w.fail("promise 7: %s is at %v, but shard %d has reached only %v", what, t, shard, h.newest)
		}
	}
}

// checkAnswer checks the answer to a query that a client sent at some moment.
func (m *model) checkAnswer(want shardclient.Freshness, sent time.Duration, a answer) {
	m.w.counts["answers"]++
	m.checkFinal("a snapshot", a.snapshot)
	bound := map[shardclient.Level]time.Duration{
		shardclient.Session: shardclient.DefaultBound, shardclient.Bounded: want.Bound, shardclient.Eventually: sent,
	}[want.Level]
	owed := max(want.Token, m.acknowledgedBefore(sent-time.Duration(float64(bound)/(1-drift))))
	if a.snapshot < owed {
		promise := 3
		if want.Level == shardclient.Strong {
			promise = 2
		}
		m.w.fail("promise %d: a query for %+v sent at %v read at %v, but was owed %v", promise, want, sent, a.snapshot, owed)
	}
	guarded := want.Level != shardclient.Eventually && bound <= shardclient.DefaultBound
	for _, key := range m.keys {
		live, later := m.at(key, a.snapshot)
		switch got, found := a.rows[key]; {
		case found && (live == nil || live.time != got):
			m.w.fail("promise 7: the answer at %v has key %v as of %v, which is dead or stale", a.snapshot, key, got)
		case found && guarded && slices.ContainsFunc(later, func(v version) bool {
			return v.deleted && v.write.acknowledged != 0 && v.write.acknowledged < sent
		}):
			m.w.fail("promise 6: a query for %+v sent at %v returned key %v, whose delete had been acknowledged", want, sent, key)
		case !found && live != nil:
			if m.w.counts["rows hidden by a later delete"]++; !slices.ContainsFunc(later, func(v version) bool { return v.deleted && v.time <= a.token }) {
				m.w.fail("promise 7: the answer at %v lacks key %v, written at %v", a.snapshot, key, live.time)
			}
		}
	}
}

// checkView checks that a published view holds each row live at its frontier, once.
func (m *model) checkView(v *view.View, held []schema.Row) {
	m.w.counts["views"]++
	m.checkFinal("a frontier", v.Frontier)
	sealed := rows{}
	for _, row := range held {
		live, _ := m.at(row.Key, v.Frontier)
		if sealed[row.Key] != 0 {
			m.w.fail("promise 4: view %d holds key %v twice", v.Number, row.Key)
		}
		if live == nil || live.write.number != writerOf(row) {
			m.w.fail("promise 7: view %d holds key %v as write %v left it, which is dead or stale", v.Number, row.Key, writerOf(row))
		}
		sealed[row.Key] = live.time
	}
	for _, key := range m.keys {
		if live, _ := m.at(key, v.Frontier); live != nil && sealed[key] == 0 {
			m.w.fail("promise 1: view %d has lost key %v", v.Number, key)
		}
	}
	m.sealed[v.Number] = sealed
}
