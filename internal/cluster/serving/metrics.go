package serving

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/cluster"
)

type metrics struct {
	restarts                                          prometheus.Counter
	located, unlocated, keyedToQuery, keyedToGateways prometheus.Counter
	pins, pinnedBytes                                 prometheus.Gauge
	forwardedReads                                    prometheus.Counter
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

		forwardedReads: counter("tidewater_forwarded_reads_total", "Reads that a gateway without a read replica had another node answer whole."),
		restarts:       counter("tidewater_read_restarts_total", "Reads started again because no view could be served."),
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

// recallCollector exports what the samples show, for each kind of search in each collection.
type recallCollector struct{ host *Host }

var (
	kindLabels = []string{"collection", "metric", "filter", "limit", "target"}
	recallDesc = prometheus.NewDesc("tidewater_search_recall",
		"Measured recall of recent searches, by the shape of their filter, their limit rounded down to a power of two, and the recall asked for.", kindLabels, nil)
	nprobeDesc    = prometheus.NewDesc("tidewater_search_nprobe", "Mean number of cells that those searches probed.", kindLabels, nil)
	samplesDesc   = prometheus.NewDesc("tidewater_search_samples", "Answers whose recall has been checked. With under a few hundred, searches probe more cells.", kindLabels, nil)
	cautionDesc   = prometheus.NewDesc("tidewater_search_caution", "By how much searches divide the misses allowed, for the sake of queries that lie between clusters.", kindLabels, nil)
	blindSpotDesc = prometheus.NewDesc("tidewater_search_blind_spot", "Share of the true neighbours that five times the cells would not have found.", kindLabels, nil)
)

// Describe implements prometheus.Collector.
func (recallCollector) Describe(out chan<- *prometheus.Desc) {
	out <- recallDesc
	out <- nprobeDesc
	out <- samplesDesc
	out <- cautionDesc
	out <- blindSpotDesc
}

// Collect implements prometheus.Collector.
func (r recallCollector) Collect(out chan<- prometheus.Metric) {
	for _, c := range *r.host.open.Load() {
		for _, e := range c.reader.Estimates() {
			labels := []string{c.name, e.Metric, e.Filter, strconv.Itoa(e.Limit), strconv.FormatFloat(float64(e.Target), 'g', -1, 32)}
			out <- prometheus.MustNewConstMetric(recallDesc, prometheus.GaugeValue, e.Recall, labels...)
			out <- prometheus.MustNewConstMetric(nprobeDesc, prometheus.GaugeValue, e.NProbe, labels...)
			out <- prometheus.MustNewConstMetric(samplesDesc, prometheus.GaugeValue, float64(e.Samples), labels...)
			out <- prometheus.MustNewConstMetric(cautionDesc, prometheus.GaugeValue, e.Caution, labels...)
			out <- prometheus.MustNewConstMetric(blindSpotDesc, prometheus.GaugeValue, e.BlindSpot, labels...)
		}
	}
}
