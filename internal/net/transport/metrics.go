package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type laneMetrics struct {
	frames, bytes, writes, refused, breaks, detours, detoured, held, shared prometheus.Counter
}

func newMetrics(reg prometheus.Registerer) (metrics [len(lanes)]laneMetrics) {
	for lane := range metrics {
		counter := func(name, help string) prometheus.Counter {
			return promauto.With(reg).NewCounter(prometheus.CounterOpts{
				Name: "tidewater_transport_" + name + "_total", Help: help,
				ConstLabels: prometheus.Labels{"lane": Lane(lane).String()},
			})
		}
		metrics[lane] = laneMetrics{
			frames:   counter("sent_frames", "Messages, calls and replies sent."),
			bytes:    counter("sent_bytes", "Bytes sent."),
			writes:   counter("writes", "Batches written to sockets."),
			refused:  counter("refused_frames", "Frames not sent, because a queue was full or the peer was down."),
			breaks:   counter("breaks", "Connections to peers that broke."),
			detours:  counter("detours", "Times that messages turned to a relay, because their path had stalled."),
			detoured: counter("detoured_frames", "Frames sent through a relay, including probes of its path."),
			held:     counter("held_batches", "Batches of calls and replies that a busy node kept for its next flush."),
			shared:   counter("shared_calls", "Calls that a busy node made on a connection that its peer had dialled."),
		}
	}
	return metrics
}

func (m *laneMetrics) wrote(frames, bytes int) {
	m.frames.Add(float64(frames))
	m.bytes.Add(float64(bytes))
	m.writes.Inc()
}
