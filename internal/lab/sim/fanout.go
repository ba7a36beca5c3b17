package sim

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Some reads are repeated through the production state machines of a search: the fan-out with its hedges, the merge, and
// the asking again. The stand-ins for query nodes answer for just the regions that they are asked about. The result must
// be the first rows of what the simple read gives, which the model checks.

// The events that such reads count.
const (
	fanOutsAnswered = "reads that were fanned out"
	fanOutsHedged   = "fanned-out reads that were hedged"
	fanOutsReasked  = "fanned-out reads that asked again"
)

const (
	// fanOutEvery is how many reads there are for each that is repeated.
	fanOutEvery = 16
	// A gateway repeats up to maxFanOuts reads at once, and gives each up after fanOutTimeout.
	maxFanOuts, fanOutTimeout = 4, 3 * time.Second
)

// fanOuts is a gateway's means to reach the query nodes, in one life.
type fanOuts struct {
	*gatewayNode
	host     *reader.Host
	underWay int
	calls    *int // those of the read that is being stepped
}

var noCells = sync.OnceValue(func() *cellmap.Atlas {
	atlas, err := cellmap.NewCache(nil).Open(context.Background(), nil, 1, vector.L2)
	if err != nil {
		panic(err)
	}
	return atlas
})

func newFanOuts(g *gatewayNode) *fanOuts {
	f := &fanOuts{gatewayNode: g}
	client := fanout.NewSimulatedClient(f.call, func() int64 { return int64(g.now) })
	f.host = reader.NewHost(client, slog.New(slog.DiscardHandler), nil, prometheus.NewCounter(prometheus.CounterOpts{}))
	return f
}

// perhapsRepeat reads the lowest few keys of a view at a snapshot, now and then.
func (f *fanOuts) perhapsRepeat(v *view.View, at shardclient.Snapshot) {
	def := f.catalog.Get(v.Collection)
	if f.fanOutRand.IntN(fanOutEvery) != 0 || f.underWay == maxFanOuts || def == nil {
		return
	}
	request := read.Scan(nil, 1+f.fanOutRand.IntN(8))
	if f.fanOutRand.IntN(2) == 0 { // A read by key is hedged as a search is.
		request.Filter = request.Filter.Among(&def.Schema, slices.Compact(slices.SortedFunc(slices.Values(f.model.keys), schema.Key.Compare)))
	}
	collection := f.host.Open(readreplica.NewLoneHost().Attach(machineLogs{f.machine}), nil)
	ctx, cancel := context.WithCancel(context.Background())
	var attempt reader.Attempt
	collection.Begin(ctx, &attempt, collection.OpenView(v, def, noCells(), nil), reader.SnapshotAt(at.Time, at.Shards...), reader.Query{Requests: []read.Request{request}})
	f.underWay++

	calls, ended, alarm := 0, false, int64(0)
	var step func()
	running := task.NewSimulated(func() { f.later(0, step) })
	step = func() {
		if ended {
			return
		}
		f.calls = &calls
		var wakeAt int64
		ended, wakeAt = running.Step(&attempt)
		if !ended {
			if wakeAt != alarm {
				alarm = wakeAt
				f.later(time.Duration(wakeAt)-f.now, step)
			}
			return
		}
		f.underWay--
		answer, err := attempt.End(nil)
		if err == nil {
			f.check(v, at, &request, answer, calls)
		} else if !fanout.Retryable(err) && ctx.Err() == nil {
			f.fail("%s cannot try a fanned-out read again after: %v", f.addr, err)
		}
	}
	f.later(fanOutTimeout, cancel)
	step()
}

func (f *fanOuts) check(v *view.View, at shardclient.Snapshot, request *read.Request, got reader.Answer, calls int) {
	all, _ := f.read(v, at) // It fails only if the snapshot has outlived its bound, which does not matter here.
	want := lowestKeys(all.rows, request, func(schema.Key) bool { return true })
	if !slices.EqualFunc(got.Results[0].Hits, want, func(a, b read.Hit) bool { return a.Key == b.Key }) {
		f.fail("promise 7: at %v a fanned-out read gives %v, and a simple one %v", got.Snapshot, got.Results[0].Hits, want)
	}
	f.counts[fanOutsAnswered]++
	if calls > got.Timing.Calls {
		f.counts[fanOutsHedged]++
	}
	if got.Timing.Rounds > 1 {
		f.counts[fanOutsReasked]++
	}
}

// lowestKeys answers a request from those of some rows that a function admits.
func lowestKeys(among rows, request *read.Request, admits func(schema.Key) bool) (hits []read.Hit) {
	listed, limited, _ := request.Filter.Keys()
	for _, key := range slices.SortedFunc(maps.Keys(among), schema.Key.Compare) {
		if len(hits) < request.Limit && admits(key) && (!limited || slices.Contains(listed, key)) {
			hits = append(hits, read.Hit{Row: schema.Row{Key: key}})
		}
	}
	return hits
}

// call is a fanout.Send. The call cannot be cancelled, so the fan-out also hears replies that it no longer wants.
func (f *fanOuts) call(to transport.Addr, _ transport.Lane, _ transport.Kind, body []byte, done func([]byte, error)) transport.Pending {
	*f.calls++
	var m protocol.ReadSealed
	f.decode(slices.Clone(body), &m)
	node, life := f.processes[slices.IndexFunc(f.processes, func(p *process) bool { return p.addr == to })], f.life
	if !node.up {
		f.later(0, func() { done(nil, failure.Unavailable) })
		return transport.Pending{}
	}
	f.hop(f.process, node, func() {
		reply, err := node.readSealed(&m)
		f.hop(node, f.process, func() {
			if f.life == life {
				done(reply, err)
			}
		})
	})
	return transport.Pending{}
}

// hop is like carry, but one message in eight is late enough to be hedged.
func (f *fanOuts) hop(from, to *process, deliver func()) {
	l, longest := link{from, to}, f.shape.latency+f.jitter
	if f.fanOutRand.IntN(8) == 0 {
		longest += 2 * fanout.Scan.HedgeAfter
	}
	if !f.cuts[l] && f.fanOutRand.Float64() >= f.loss {
		f.after(f.delays[l]+time.Duration(f.fanOutRand.Int64N(int64(longest))), func() { to.run(deliver) })
	}
}

// readSealed stands in for a query node. It deals the view's keys among its regions by their hashes.
func (p *process) readSealed(m *protocol.ReadSealed) ([]byte, error) {
	i := slices.IndexFunc(p.serving, func(v *view.View) bool { return v.Stamp == m.Stamp })
	if i < 0 || m.Request.Masked != nil {
		return nil, failure.NotServed
	}
	v := p.serving[i]
	return codec.Marshal(&read.Result{Hits: lowestKeys(p.model.sealed[v.Number], &m.Request, func(key schema.Key) bool {
		home := v.Regions[key.Hash()%uint64(len(v.Regions))].ID
		asked := slices.ContainsFunc(m.Regions, func(r protocol.RegionCells) bool { return r.ID == home })
		return asked && !slices.Contains(m.Request.Exclude, key)
	})}), nil
}
