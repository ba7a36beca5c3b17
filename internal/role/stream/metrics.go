package stream

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

type metrics struct {
	elections, trims prometheus.Counter
	yields           prometheus.Counter
	suspicions       prometheus.Counter
	revocations      *prometheus.CounterVec
	deleteWait, sync prometheus.Histogram
}

func newMetrics(reg prometheus.Registerer, runners func() map[catalog.ShardID]*runner, diskFailed func() bool) *metrics {
	reg.MustRegister(shardCollector(runners))
	with := promauto.With(reg)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_stream_disk_failed", Help: "1 while writes to this node's log disk fail or hang.",
	}, func() float64 {
		if diskFailed() {
			return 1
		}
		return 0
	})
	return &metrics{
		elections: with.NewCounter(prometheus.CounterOpts{
			Name: "tidewater_stream_elections_total", Help: "Times that this node has begun to lead a shard.",
		}),
		suspicions: with.NewCounter(prometheus.CounterOpts{
			Name: "tidewater_stream_leader_stalls_total", Help: "Times that a replica on this node has found a busy leader silent, and called for an early election.",
		}),
		yields: with.NewCounter(prometheus.CounterOpts{
			Name: "tidewater_stream_slow_handovers_total", Help: "Times that this node has begun to hand a lead to a far faster replica.",
		}),
		trims: with.NewCounter(prometheus.CounterOpts{
			Name: "tidewater_stream_trims_total", Help: "Times that a shard's log has been trimmed.",
		}),
		revocations: with.NewCounterVec(prometheus.CounterOpts{
			Name: "tidewater_stream_revocations_total", Help: "Times that a gateway has lost its lease for holding up a delete.",
		}, []string{"gateway"}),
		deleteWait: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tidewater_stream_delete_wait_seconds", Help: "How long committed deletes waited for the gateways.",
			Buckets: prometheus.ExponentialBuckets(time.Millisecond.Seconds()/2, 2, 13),
		}),
		sync: with.NewHistogram(prometheus.HistogramOpts{
			Name: "tidewater_stream_sync_seconds", Help: "How long a batch of log entries took to write and sync.",
			Buckets: prometheus.ExponentialBuckets(time.Millisecond.Seconds()/2, 2, 13),
		}),
	}
}

// gauge is one measure of a replica.
type gauge struct {
	desc  *prometheus.Desc
	value func(report) float64
}

func newGauge(name, help string, value func(report) float64) gauge {
	return gauge{prometheus.NewDesc("tidewater_stream_"+name, help, []string{"shard"}, nil), value}
}

var gauges = []gauge{
	newGauge("backlog_bytes", "Writes in the growing segment.", func(r report) float64 { return float64(r.segment.Size()) }),
	newGauge("log_bytes", "Log entries held in memory.", func(r report) float64 { return float64(r.logBytes) }),
	newGauge("clock_offset_seconds", "How far a leader's timestamps are ahead of the wall clocks of its replicas.", func(r report) float64 {
		return r.clockOffset.Seconds()
	}),
	newGauge("refusing_inserts", "1 if this replica leads, and refuses inserts for lack of disk space or a full backlog.", func(r report) float64 {
		if r.refusal == shard.NotRefusing {
			return 0
		}
		return 1
	}),
	newGauge("slow", "1 if this replica has lately been far slower to reach the cluster than one of its peers.", func(r report) float64 {
		if r.slow {
			return 1
		}
		return 0
	}),
	newGauge("slow_gateways", "Gateways from which this leader withholds leases, because they keep holding up deletes.", func(r report) float64 {
		return float64(len(r.slowGateways))
	}),
	newGauge("banned_keys", "Keys that have ever been banned, each of which takes memory.", func(r report) float64 { return float64(r.bannedKeys) }),
	newGauge("lease_holders", "Gateways registered in the log.", func(r report) float64 { return float64(r.holders) }),
	newGauge("tick_age_seconds", "Age of the newest entry applied, or 0 if the shard is idle.", func(r report) float64 {
		if r.quiet {
			return 0
		}
		_, newest := r.segment.Bounds()
		return failpoint.Wall().Sub(newest.Time()).Seconds()
	}),
}

// shardCollector measures the replicas when it is asked.
type shardCollector func() map[catalog.ShardID]*runner

// Describe implements prometheus.Collector.
func (c shardCollector) Describe(descs chan<- *prometheus.Desc) {
	for _, g := range gauges {
		descs <- g.desc
	}
}

// Collect implements prometheus.Collector.
func (c shardCollector) Collect(out chan<- prometheus.Metric) {
	for _, r := range c() {
		if last := r.report(); last.segment != nil {
			for _, g := range gauges {
				out <- prometheus.MustNewConstMetric(g.desc, prometheus.GaugeValue, g.value(last), r.name)
			}
		}
	}
}
