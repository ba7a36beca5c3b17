package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/cluster"
)

type metrics struct {
	reasks, restarts, duplicates                      prometheus.Counter
	rounds                                            prometheus.Counter
	located, unlocated, keyedToQuery, keyedToGateways prometheus.Counter
	pins, pinnedBytes                                 prometheus.Gauge
	evictedViews                                      prometheus.Counter
	snapshotAge                                       prometheus.Histogram
}

func newMetrics(reg prometheus.Registerer) *metrics {
	auto := promauto.With(reg)
	counter := func(name, help string) prometheus.Counter {
		return auto.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	keyed := auto.NewCounterVec(prometheus.CounterOpts{
		Name: "tidewater_keyed_reads_total", Help: "Reads by key, by whether they asked the regions that the directory named, or all.",
	}, []string{"regions"})
	keyedCalls := auto.NewCounterVec(prometheus.CounterOpts{
		Name: "tidewater_keyed_read_calls_total", Help: "Calls made to other nodes to answer reads by key.",
	}, []string{"to"})
	return &metrics{
		located: keyed.WithLabelValues("named"), unlocated: keyed.WithLabelValues("all"),
		keyedToQuery: keyedCalls.WithLabelValues("query"), keyedToGateways: keyedCalls.WithLabelValues("gateway"),

		pins:         auto.NewGauge(prometheus.GaugeOpts{Name: "tidewater_iterator_pins", Help: "Views that are pinned for query iterators."}),
		pinnedBytes:  auto.NewGauge(prometheus.GaugeOpts{Name: "tidewater_iterator_pinned_bytes", Help: "Memory that those pins hold, roughly."}),
		evictedViews: counter("tidewater_read_evicted_views_total", "Views taken from long reads or from iterators in progress, to stay within the limits."),

		reasks:     counter("tidewater_read_reasks_total", "Reads asked again because too few rows were left."),
		rounds:     counter("tidewater_search_extra_rounds_total", "Rounds of probing that searches needed after their first."),
		restarts:   counter("tidewater_read_restarts_total", "Reads started again because no view could be served."),
		duplicates: counter("tidewater_merge_duplicates_total", "Rows that a merge found twice. Anything but zero is a bug."),
		snapshotAge: auto.NewHistogram(prometheus.HistogramOpts{
			Name: "tidewater_snapshot_age_seconds", Help: "Age of each read's snapshot when the read arrived.",
			Buckets: []float64{0.01, 0.05, 0.1, 0.25, 0.5, 1, 2, 5},
		}),
	}
}

// exportRestores lets an alert find a restore that was interrupted and forgotten.
func exportRestores(node cluster.Node) {
	promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_restoring_collections", Help: "Collections that refuse clients because their restore has not finished.",
	}, func() (n float64) {
		for _, def := range node.State.Catalog().Collections {
			if def.Restoring() {
				n++
			}
		}
		return n
	})
}
