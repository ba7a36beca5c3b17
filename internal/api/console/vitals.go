package console

import (
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// Vitals is what a node tells a console about itself.
type Vitals struct {
	protocol.Status
	// Values and Histograms hold some of its metrics, as "name" or "name:label".
	Values     map[string]float64  `json:"values"`
	Histograms map[string][]Bucket `json:"histograms"`
}

// Bucket says how many observations so far were at most some bound. The last
// bucket of a histogram repeats the highest bound, and counts them all.
type Bucket struct {
	Bound float64 `json:"bound"`
	Count uint64  `json:"count"`
}

// shown lists the metrics that the page uses.
var shown = []string{
	"process_cpu_seconds_total", "process_resident_memory_bytes",
	"tidewater_api_seconds", "tidewater_api_failures_total", "tidewater_snapshot_age_seconds", "tidewater_search_recall",
	"tidewater_stream_delete_wait_seconds", "tidewater_stream_tick_age_seconds", "tidewater_coordinator_misplaced_regions",
}

func vitals(status protocol.Status, metrics prometheus.Gatherer) (Vitals, error) {
	v := Vitals{Status: status, Values: map[string]float64{}, Histograms: map[string][]Bucket{}}
	families, err := metrics.Gather()
	for _, family := range families {
		if !slices.Contains(shown, family.GetName()) {
			continue
		}
		for _, m := range family.Metric {
			name := strings.TrimPrefix(family.GetName(), "tidewater_")
			if len(m.Label) == 1 { // Series with more labels are added up.
				name += ":" + m.Label[0].GetValue()
			}
			if name == "search_recall" { // The page shows the worst kind of search.
				if least, seen := v.Values[name]; !seen || m.GetGauge().GetValue() < least {
					v.Values[name] = m.GetGauge().GetValue()
				}
				continue
			}
			if m.Histogram == nil {
				v.Values[name] += m.GetCounter().GetValue() + m.GetGauge().GetValue()
				continue
			}
			var last Bucket
			for _, b := range m.Histogram.Bucket {
				last = Bucket{b.GetUpperBound(), b.GetCumulativeCount()}
				v.Histograms[name] = append(v.Histograms[name], last)
			}
			v.Histograms[name] = append(v.Histograms[name], Bucket{last.Bound, m.Histogram.GetSampleCount()})
		}
	}
	return v, err
}
