package coordinator

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

type metrics struct {
	steps       *prometheus.CounterVec
	replaced    prometheus.Counter
	miscounts   prometheus.Counter
	eraseWithin prometheus.Gauge
	planned     []plannerGauge
}

// plannerGauge is a figure that each collection's planner reports.
type plannerGauge struct {
	*prometheus.GaugeVec
	read func(*planner.Planner) int
}

func newPlannerGauges(registry prometheus.Registerer) []plannerGauge {
	gauge := func(name, help string, read func(*planner.Planner) int) plannerGauge {
		return plannerGauge{promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"collection"}), read}
	}
	return []plannerGauge{
		gauge("tidewater_coordinator_misplaced_regions", "Regions that have yet to move to the owners wanted for them.", (*planner.Planner).Misplaced),
		gauge("tidewater_coordinator_unsealed_changes", "Rows written and keys deleted that have yet to be sealed, roughly.", (*planner.Planner).UnsealedChanges),
		gauge("tidewater_compaction_debt_rows", "Live rows in the regions that writes have made due for compaction.", (*planner.Planner).DebtRows),
		gauge("tidewater_coordinator_insert_limit_bytes", "Bytes a second to which inserts are slowed because compaction or sealing is behind, or 0.", (*planner.Planner).InsertLimit),
	}
}

func (m *metrics) observe(collection string, p *planner.Planner) {
	for _, g := range m.planned {
		g.WithLabelValues(collection).Set(float64(g.read(p)))
	}
}

func (m *metrics) forget(collection string) {
	for _, g := range m.planned {
		g.DeleteLabelValues(collection)
	}
}

func newMetrics(registry prometheus.Registerer, published func() map[string]*view.View) *metrics {
	registry.MustRegister(viewCollector(published))
	return &metrics{
		steps: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "tidewater_coordinator_steps_total", Help: "Seals, compactions, publications and the coordinator's other steps.",
		}, []string{"step", "outcome"}),
		replaced: promauto.With(registry).NewCounter(prometheus.CounterOpts{
			Name: "tidewater_coordinator_replicas_replaced_total", Help: "Log replicas moved off dead, drained, isolated or overloaded nodes, or to another zone.",
		}),
		miscounts: promauto.With(registry).NewCounter(prometheus.CounterOpts{
			Name: "tidewater_coordinator_miscounts_total", Help: "Compactions whose rows did not add up, and regions whose owners differed. Anything but zero is a bug.",
		}),
		planned: newPlannerGauges(registry),
		eraseWithin: promauto.With(registry).NewGauge(prometheus.GaugeOpts{
			Name: "tidewater_coordinator_erase_within_seconds", Help: "How long a deleted row may stay in any file.",
		}),
	}
}

var stepNames = map[transport.Kind]string{
	protocol.KindBacklog: "backlog", protocol.KindSeal: "seal", protocol.KindSealJob: "index",
	protocol.KindCompactJob: "compact", protocol.KindMergeJob: "merge", protocol.KindCheckpointJob: "checkpoint",
	protocol.KindPrepare: "prepare", protocol.KindPreload: "preload",
	protocol.KindSealOffer: "offer", protocol.KindDeltaOffer: "offer",
}

func (m *metrics) count(call planner.Call, err error) {
	step, outcome := stepNames[call.Kind], "done"
	switch call.Request.(type) {
	case planner.Publish:
		step = "publish"
	case planner.Confirm:
		step = "confirm"
	case planner.Collect, planner.Discard, planner.DiscardJobs:
		step = "collect"
	case *planner.Settle:
		step = "settle"
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, planner.ErrHeld) {
		outcome = "cancelled"
	} else if errors.Is(err, failure.Overloaded) { // The job goes to another node.
		outcome = "refused"
	} else if err != nil {
		outcome = "failed"
	}
	m.steps.WithLabelValues(step, outcome).Inc()
}

// published returns the views of the collections that this node coordinates, by name.
func (s *Server) published() map[string]*view.View {
	s.mu.Lock()
	defer s.mu.Unlock()
	views := map[string]*view.View{}
	for id, d := range s.drivers {
		if v := s.node.State.View(id); v != nil && v.Number > 0 {
			views[d.collection.RecordName()] = v
		}
	}
	return views
}

type viewGauge struct {
	desc *prometheus.Desc
	read func(*view.View) float64
}

func gauge[T int | float64 | view.Number](name, help string, read func(*view.View) T) viewGauge {
	desc := prometheus.NewDesc("tidewater_view_"+name, help, []string{"collection"}, nil)
	return viewGauge{desc, func(v *view.View) float64 { return float64(read(v)) }}
}

var viewGauges = []viewGauge{
	gauge("number", "Views published.", func(v *view.View) view.Number { return v.Number }),
	gauge("lag", "Older views kept servable for a slow copy.", func(v *view.View) view.Number { return v.Number - v.Oldest }),
	gauge("regions", "Regions in the newest view.", func(v *view.View) int { return len(v.Regions) }),
	gauge("deltas", "Delta files in the newest view.", func(v *view.View) int { return len(v.Deltas) }),
	gauge("checkpoints", "Checkpoint files in the newest view.", func(v *view.View) int { return len(v.Checkpoints) }),
	gauge("frontier_age_seconds", "Age of the timestamp up to which every write has been sealed. It grows while nothing is written.",
		func(v *view.View) float64 { return failpoint.Wall().Sub(v.Frontier.Time()).Seconds() }),
	gauge("unerased_age_seconds", "Age of the oldest change that compaction has yet to fold into every region.", func(v *view.View) float64 {
		if earliest := v.EarliestChange(); earliest != 0 {
			return failpoint.Wall().Sub(earliest.Time()).Seconds()
		}
		return 0
	}),
	gauge("lone_regions", "Regions with only one copy.", func(v *view.View) (n int) {
		for _, r := range v.Regions {
			if len(r.Owners) == 1 {
				n++
			}
		}
		return n
	}),
}

// viewCollector reads the views when scraped, so it costs nothing otherwise.
type viewCollector func() map[string]*view.View

func (viewCollector) Describe(out chan<- *prometheus.Desc) {
	for _, g := range viewGauges {
		out <- g.desc
	}
}

func (published viewCollector) Collect(out chan<- prometheus.Metric) {
	for name, v := range published() {
		for _, g := range viewGauges {
			out <- prometheus.MustNewConstMetric(g.desc, prometheus.GaugeValue, g.read(v), name)
		}
	}
}
