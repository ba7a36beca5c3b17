package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// limits are promise 9's. A bounded query must carry on, and so hardly wait at all.
var limits = map[string]time.Duration{
	"strong": 1500 * time.Millisecond, "session": 1500 * time.Millisecond, "bounded": 100 * time.Millisecond,
	"insert": 1500 * time.Millisecond, "delete": 3 * time.Second,
}

// load is the clients. They call at random, without waiting for replies.
type load struct {
	*world
	stopped  bool
	sessions [3]hlc.Timestamp // each one's token
	slowest  map[string]time.Duration

	published catalog.Epoch // of the newest definition
}

func (w *world) startLoad() *load {
	l := &load{world: w, slowest: map[string]time.Duration{}}
	l.call()
	return l
}

func (l *load) stop() { l.stopped = true }

func (l *load) call() {
	if l.stopped {
		return
	}
	l.after(time.Duration(l.rand.ExpFloat64()*float64(l.shape.callEvery)), l.call)
	g, token := pick(l.world, l.doors...), &l.sessions[l.rand.IntN(len(l.sessions))]
	switch l.rand.IntN(12) {
	case 0, 1, 2:
		l.write("insert", g, l.model.newWrite(nil, l.someKeys()), token)
	case 3, 4:
		l.write("delete", g, l.model.newWrite(l.someKeys(), nil), token)
	case 5:
		l.query("strong", g, strong, token)
	case 6, 7:
		l.query("session", g, shardclient.Freshness{Level: shardclient.Session, Token: *token}, token)
	case 8:
		bound := pick(l.world, 0, 50*time.Millisecond, 500*time.Millisecond, 10*time.Second)
		l.query("", g, shardclient.Freshness{Level: pick(l.world, shardclient.Bounded, shardclient.Eventually), Bound: bound}, token)
	default:
		l.query("bounded", g, bounded, token)
	}
}

func (w *world) someKeys() []schema.Key {
	keys := make([]schema.Key, 1+w.rand.IntN(3))
	for i := range keys {
		keys[i].Int = int64(w.rand.IntN(w.shape.keys))
	}
	return keys
}

// write sends x as one of three kinds of client would: one that says nothing, a
// stock one, or one that names its writes and impatiently tries other gateways.
func (l *load) write(kind string, g door, x *write, token *hlc.Timestamp) {
	now := hlc.At(epoch.Add(l.now))
	x.Confirm = kind == "delete" && l.chance(0.1)
	switch l.rand.IntN(3) {
	case 1:
		x.Retry.Sent = now
	case 2:
		binary.LittleEndian.PutUint64(x.Retry.ID[:], uint64(x.number+1))
		x.Retry.Expiry = now.Add(pick(l.world, 4*time.Second, time.Minute))
		l.after(l.upTo(pick(l.world, 10*time.Millisecond, 6*time.Second)), func() {
			if !x.refused && !l.stopped {
				pick(l.world, l.doors...).write(x, func(error) {})
			}
		})
	}
	timed := l.time(kind, g)
	g.write(x, func(err error) {
		if err == nil {
			*token = max(*token, slices.Max(x.applied))
		}
		if x.Retry.Sent != 0 && kind == "insert" && err != nil && l.superseded(x) || errors.Is(err, shardclient.ErrBanned) {
			err = nil
		}
		timed(err)
	})
}

// superseded reports whether one of x's keys was deleted after x was sent.
func (l *load) superseded(x *write) bool {
	return slices.ContainsFunc(x.Parts, func(part schema.Write) bool {
		return slices.ContainsFunc(part.Rows.Keys, func(key schema.Key) bool {
			_, later := l.model.at(key, x.Retry.Sent)
			return slices.ContainsFunc(later, func(v version) bool { return v.deleted })
		})
	})
}

func (l *load) query(kind string, g door, want shardclient.Freshness, token *hlc.Timestamp) {
	timed := l.time(kind, g)
	g.query(want, func(a answer, err error) {
		if errors.Is(err, failure.Invalid) {
			l.fail("promise 3: a session's own token was refused: %v", err)
		}
		if *token = max(*token, a.token); errors.Is(err, failure.NotServed) {
			err = nil // A real gateway tries again with a newer view.
		}
		timed(err)
	})
}

// time returns a function that holds a call, when it ends, to promise 9.
func (l *load) time(kind string, g door) func(error) {
	sent := l.now
	return func(err error) {
		if !l.shape.gentle || kind == "" || sent < g.node().troubled+time.Second {
			return
		}
		took := l.now - sent
		if l.slowest[kind] = max(l.slowest[kind], took); err != nil || took > limits[kind] {
			l.fail("promise 9: a call (%s) through %s took %v with one fault: error %v", kind, g.node().addr, took, err)
		}
	}
}
