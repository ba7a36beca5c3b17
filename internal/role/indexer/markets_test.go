package indexer

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var (
	marketSeeds = flag.Int("market-seeds", 1, "how many seeds TestRowsStayReachableAsMarketsArrive tries")
	marketScale = flag.Int("market-scale", 1, "multiplies its rows, and the size of its cells and regions")
)

// marketplace runs real seals and compactions, in an order that no planner would choose: a few
// compactions overlap, each is committed after some seals, and most regions are left alone.
type marketplace struct {
	*testing.T
	*Worker
	metric  vector.Metric
	dim     int
	random  *rand.Rand
	data    *workload.Synthetic
	view    view.View
	files   int
	running []protocol.Compacted
	growing schema.Write // tagged from the view in which it was written
	vectors [][]float32  // by key
	markets [][]int64    // the keys of each
}

func (m *marketplace) check(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *marketplace) job() protocol.Job {
	m.files++
	return protocol.Job{
		Dim: m.dim, Metric: m.metric, CellRows: 16 * *marketScale, RegionRows: 1600 * *marketScale, RegionBytes: 1 << 30,
		Prefix: fmt.Sprint("file-", m.files),
	}
}

func (m *marketplace) atlas() *cellmap.Atlas {
	a, err := m.atlases.Open(m.Context(), m.view.Regions, m.dim, m.metric)
	m.check(err)
	return a
}

// write adds rows to a market. Each is one of the usual rows times spread, plus shift.
func (m *marketplace) write(market, rows int, spread float32, shift []float32) {
	a := m.atlas()
	for range rows * *marketScale {
		key := int64(len(m.vectors))
		vec := m.data.Row(uint64(key))
		for i := range vec {
			vec[i] = spread*vec[i] + shift[i]
		}
		if m.metric == vector.IP { // so that each row is its own best match
			vector.Normalize(vec, vec)
		}
		m.vectors, m.markets[market] = append(m.vectors, vec), append(m.markets[market], key)
		m.growing.Rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: vec})
		if a.Table.Cells() > 0 {
			m.growing.Tags = append(m.growing.Tags, a.Tag(a.Table.Nearest(vec)))
		}
	}
}

func (m *marketplace) admit(regions []view.Region) {
	for _, r := range regions {
		m.view.LastRegion++
		r.ID = m.view.LastRegion
		m.view.Regions = append(m.view.Regions, r)
	}
}

// seal publishes a view with the growing rows, or without them, and commits the oldest few compactions.
func (m *marketplace) seal(withGrowing bool, commits int) {
	job := protocol.SealJob{Job: m.job(), After: m.view.Frontier, Through: m.view.Frontier + 1, Deltas: m.view.Deltas}
	for range min(commits, len(m.running)) {
		done := m.running[0]
		m.running, job.Remnants = m.running[1:], append(job.Remnants, done.Remnant)
		m.view.Regions = slices.DeleteFunc(slices.Clone(m.view.Regions), func(r view.Region) bool { return r.ID == done.Remnant.ID })
		m.admit(done.Regions)
	}
	change := &growing.Change{Time: job.Through}
	if withGrowing {
		change.Write, m.growing = m.growing, schema.Write{}
	}
	job.Regions, job.Seals = m.view.Regions, []string{job.Prefix + ".seal"}
	m.check(segment.WriteSeal(m.Context(), m.store, job.Seals[0], []*growing.Change{change}))
	sealed, err := m.Seal(m.Context(), job)
	m.check(err)
	m.view.Frontier, m.view.Deltas = job.Through, append(m.view.Deltas, sealed.Delta)
	m.admit(sealed.Regions)
	for _, s := range sealed.Sections {
		m.view.Region(s.Region).Add(s.Rows, s.Bytes)
	}
}

// compact begins on the region that has gained the most rows, or on any.
func (m *marketplace) compact(fullest bool) {
	idle := slices.DeleteFunc(slices.Clone(m.view.Regions), func(r view.Region) bool {
		return slices.ContainsFunc(m.running, func(c protocol.Compacted) bool { return c.Remnant.ID == r.ID })
	})
	input := idle[m.random.IntN(len(idle))]
	if fullest {
		input = slices.MaxFunc(idle, func(a, b view.Region) int { return cmp.Compare(a.Added, b.Added) })
	}
	result, err := m.Compact(m.Context(), protocol.CompactJob{Job: m.job(), View: &m.view, Input: input.ID})
	m.check(err)
	m.running = append(m.running, result)
}

// cells returns the cell of each key, sealed or growing.
func (m *marketplace) cells(a *cellmap.Atlas) []schema.Tag {
	cells := make([]schema.Tag, len(m.vectors))
	holdings, err := segment.Replay(m.Context(), m.store, m.view.Regions, &m.view)
	m.check(err)
	for r, h := range holdings {
		for i, key := range h.Keys {
			cells[key.Int] = schema.Tag{Region: uint32(m.view.Regions[r].ID), Cell: h.Cells[i]}
		}
	}
	for i, tag := range m.growing.Tags {
		row := m.growing.Rows.Row(i)
		if _, found := a.Find(tag); !found {
			tag = a.Tag(a.Table.Nearest(row.Vector))
		}
		cells[row.Key.Int] = tag
	}
	return cells
}

// measure returns, for some of a market's rows, the share whose routes include their own cells at a
// small effort, and the share of their ten nearest other rows that they include at a usual one.
func (m *marketplace) measure(a *cellmap.Atlas, cells []schema.Tag, keys []int64) (own, recall, probed float64) {
	const rows, queries, k = 300, 30, 10
	route := func(key int64, effort float64) map[schema.Tag]bool {
		routed := map[schema.Tag]bool{}
		for _, p := range a.Table.Route(m.vectors[key], effort, nil) {
			routed[a.Tag(p)] = true
		}
		return routed
	}
	distances := make([]float32, len(m.vectors))
	for n := range rows {
		key := keys[m.random.IntN(len(keys))]
		if route(key, 16)[cells[key]] {
			own += 1.0 / rows
		}
		if n >= queries {
			continue
		}
		var nearest []int
		for other, vec := range m.vectors {
			distances[other] = m.metric.Distance(m.vectors[key], vec)
			if int64(other) != key && (len(nearest) < k || distances[other] < distances[nearest[k-1]]) {
				nearest = append(nearest[:min(len(nearest), k-1)], other)
				slices.SortFunc(nearest, func(a, b int) int { return cmp.Compare(distances[a], distances[b]) })
			}
		}
		routed := route(key, 120)
		probed += float64(len(routed)) / queries
		for _, other := range nearest {
			if routed[cells[other]] {
				recall += 1.0 / queries / k
			}
		}
	}
	return own, recall, probed
}

// Markets arrive far from the old rows, or as dense clumps among them, all at once or as a trickle. In every
// view, whichever regions have been compacted, the routes of each market's rows must lead to those rows.
func TestRowsStayReachableAsMarketsArrive(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs dozens of compactions")
	}
	for seed := range uint64(*marketSeeds) {
		for i, metric := range []vector.Metric{vector.L2, vector.Cosine, vector.IP} {
			dim := []int{64, 16, 100, 32}[(int(seed)+i)%4]
			t.Run(fmt.Sprint(metric, "-", dim, "-", seed), func(t *testing.T) {
				t.Parallel()
				m := &marketplace{
					T: t, Worker: NewWorker(blob.NewMemory()), metric: metric, dim: dim, random: rand.New(rand.NewPCG(seed, 1)),
					data: workload.New(workload.Config{Seed: seed, Dim: dim}), markets: make([][]int64, 5),
				}
				m.run()
			})
		}
	}
}

func (m *marketplace) run() {
	none := make([]float32, m.dim)
	m.write(0, 30_000, 1, none)
	m.seal(true, 0)
	radius := float32(math.Sqrt(float64(vector.SquaredL2(m.vectors[0], m.vectors[1])+vector.SquaredL2(m.vectors[2], m.vectors[3])) / 4))
	away := func(length float32) []float32 {
		shift := make([]float32, m.dim)
		for i := range shift {
			shift[i] = length * radius * float32(m.random.NormFloat64()/math.Sqrt(float64(m.dim)))
		}
		return shift
	}
	language, trickle, distant := away(1.5), away(1), away(4)
	for step := range 12 {
		m.write(0, 300, 1, none)
		m.write(1, 40+20*step, 0.7, trickle)
		switch step {
		case 0:
			m.write(2, 3000, 1, language)
			m.write(2, 2000, 0.3, language)
		case 3:
			m.write(3, 3000, 0.1, m.vectors[7])
		case 5, 6:
			m.write(4, 2500, 1, distant)
		}
		m.seal(step%3 != 1, 1+m.random.IntN(3))
		a := m.atlas()
		cells := m.cells(a)
		for market, keys := range m.markets {
			if len(keys) == 0 {
				continue
			}
			own, recall, probed := m.measure(a, cells, keys)
			m.Logf("step %d, market %d: own cell %.3f, recall %.3f from %.0f cells of %d", step, market, own, recall, probed, a.Table.Cells())
			// A search goes on beyond its first route if the rows that it finds are few and far away.
			if own < 0.99-1e-9 || recall < 0.85 && len(keys) > 500 {
				m.Errorf("step %d, market %d: %.3f of the rows are routed to their own cells, and the recall is %.3f", step, market, own, recall)
			}
		}
		m.compact(true)
		m.compact(step%2 == 0)
	}
}
