package query

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	readSeconds                             *prometheus.HistogramVec
	waitSeconds, fetches, refused, failures *prometheus.CounterVec
	loadedRows, loadSeconds, applySeconds   prometheus.Counter
	borrowed, parcels, evictedViews         prometheus.Counter
	storeFetches, restoredRows              prometheus.Counter
	rows, regions, memory, view, keptViews  *prometheus.GaugeVec
	lackingVectors                          *prometheus.GaugeVec
}

func newMetrics(reg prometheus.Registerer) *metrics {
	const prefix = "tidewater_query_"
	factory := promauto.With(reg)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	gauges := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + name, Help: help}, append([]string{"collection"}, labels...))
	}
	m := &metrics{
		readSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "read_seconds", Help: "Time taken to answer a read, after its wait.",
			Buckets: prometheus.ExponentialBuckets(50e-6, 3, 12),
		}, []string{"queue"}),
		waitSeconds:    counters("read_wait_seconds_total", "Time that answered reads spent waiting.", "queue"),
		fetches:        counters("disk_reads_total", "Reads of vectors or their refinements from the local disk.", "queue"),
		storeFetches:   counters("store_vectors_total", "Vectors that reads took from the object store.").WithLabelValues(),
		refused:        counters("refused_total", "Reads that were not answered.", "reason"),
		failures:       counters("failures_total", "Failures to load a region, apply a delta, or read the local disk or the store.", "at"),
		loadedRows:     counters("loaded_rows_total", "Rows loaded from base files.").WithLabelValues(),
		restoredRows:   counters("restored_rows_total", "Rows loaded from images on the node's own disk, after a restart.").WithLabelValues(),
		loadSeconds:    counters("load_seconds_total", "Time spent loading base files.").WithLabelValues(),
		borrowed:       counters("borrowed_total", "Regions loaded from another owner.").WithLabelValues(),
		parcels:        counters("parcels_total", "Deltas received directly from an index node, instead of through the object store.").WithLabelValues(),
		applySeconds:   counters("apply_seconds_total", "Time spent applying deltas.").WithLabelValues(),
		rows:           gauges("rows", "Rows held, by their state at the newest published view.", "state"),
		regions:        gauges("regions", "Regions that the newest published view gives this node.", "state"),
		lackingVectors: gauges("regions_lacking_vectors", "Regions with vectors that are only in the object store."),
		memory:         gauges("memory_bytes", "Memory held by codes, keys, attributes and the key index."),
		keptViews:      gauges("kept_views", "Old views that are served only because a long read or an iterator needs them."),
		evictedViews:   counters("evicted_views_total", "Such views dropped early to bound memory.").WithLabelValues(),
		view:           gauges("view", "Number of the newest published view that this node has acted on."),
	}
	// An alert on a rate would miss the first failure if the series began with it.
	m.failures.WithLabelValues("store")
	m.failures.WithLabelValues("disk")
	return m
}

func (m *metrics) forget(collection string) {
	for _, g := range []*prometheus.GaugeVec{m.rows, m.regions, m.memory, m.view, m.keptViews, m.lackingVectors} {
		g.DeletePartialMatch(prometheus.Labels{"collection": collection})
	}
}

// meter is one queue's share of the metrics, looked up once.
type meter struct {
	wait, fetches prometheus.Counter
	work          prometheus.Observer
}

func (m *metrics) meter(queue string) meter {
	return meter{m.waitSeconds.WithLabelValues(queue), m.fetches.WithLabelValues(queue), m.readSeconds.WithLabelValues(queue)}
}

func (m meter) observe(wait, work time.Duration, fetches int) {
	m.fetches.Add(float64(fetches))
	m.wait.Add(wait.Seconds())
	m.work.Observe(work.Seconds())
}
