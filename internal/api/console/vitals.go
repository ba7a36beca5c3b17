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
	// Version and Commit identify its program.
	Version string `json:"version"`
	Commit  string `json:"commit"`
	// Values and Histograms hold some of its metrics, as "name" or "name:label", or for those byCaller as "name:caller|collection|unit".
	Values     map[string]float64   `json:"values"`
	Histograms map[string]histogram `json:"-"`
}

// total adds up a metric over its labels.
func (v *Vitals) total(name string) (sum float64) {
	for series, value := range v.Values {
		if strings.HasPrefix(series, name+":") {
			sum += value
		}
	}
	return sum
}

// shown lists the metrics that the page uses.
var shown = []string{
	"process_cpu_seconds_total", "process_resident_memory_bytes", "process_start_time_seconds",
	"tidewater_api_seconds", "tidewater_api_failures_total", "tidewater_snapshot_age_seconds", "tidewater_search_recall",
	"tidewater_stream_delete_wait_seconds", "tidewater_stream_tick_age_seconds",
	"tidewater_coordinator_misplaced_regions", "tidewater_coordinator_unsealed_changes",
}

var byCaller = []string{"tidewater_api_used_total", "tidewater_api_quota_refusals_total"}

func readMetrics(metrics prometheus.Gatherer) (Vitals, error) {
	v := Vitals{Values: map[string]float64{}, Histograms: map[string]histogram{}}
	families, err := metrics.Gather()
	for _, family := range families {
		if !slices.Contains(shown, family.GetName()) && !slices.Contains(byCaller, family.GetName()) {
			continue
		}
		for _, m := range family.Metric {
			name := strings.TrimPrefix(family.GetName(), "tidewater_")
			if len(m.Label) == 1 { // Series with more labels are added up.
				name += ":" + m.Label[0].GetValue()
			}
			if slices.Contains(byCaller, family.GetName()) {
				name += ":" + m.Label[0].GetValue() + "|" + m.Label[1].GetValue() + "|" + m.Label[2].GetValue()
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
