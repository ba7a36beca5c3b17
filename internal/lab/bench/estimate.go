package bench

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// The metrics in which gateways estimate their own recall.
const recallMetric, nprobeMetric = "tidewater_search_recall", "tidewater_search_nprobe"

// Estimate is what the gateways said of a kind of search as the window ended.
type Estimate struct {
	// Recall and NProbe are means over the gateways.
	Recall float64 `json:"recall"`
	NProbe float64 `json:"nprobe"`
	// Truth is the measured recall that Recall should match. The metric cannot tell
	// apart kinds that have the same labels, so this is the mean of those kinds,
	// weighted by their traffic.
	Truth float64 `json:"truth"`
}

// A gauge is one line of a gateway's metrics. Its name includes its labels.
type gauge struct {
	Name  string
	Value float64
}

// readEstimates returns the recall metrics of every gateway that answers.
func (t Target) readEstimates(ctx context.Context) []gauge {
	gateways := slices.DeleteFunc(slices.Clone(t.Processes), func(p Process) bool { return !strings.Contains(p.Role, meta.GatewayRole) })
	found := make([][]gauge, len(gateways))
	askEach(len(gateways), func(i int) {
		url, _, _ := strings.Cut(gateways[i].MetricsURL, "?")
		metrics, _ := t.readMetrics(ctx, url+"?only="+recallMetric+","+nprobeMetric) // one that fails is left out
		for name, value := range metrics {
			found[i] = append(found[i], gauge{name, value})
		}
	})
	return slices.Concat(found...)
}

// labelsOf returns the labels of a kind's series, in the order that Prometheus writes them.
func (c Config) labelsOf(kind workload.Kind) string {
	limit := 1 << (bits.Len(uint(kind.K)) - 1)
	return fmt.Sprintf(`{collection=%q,filter=%q,limit="%d",metric="%v",target=%q}`, c.Collection,
		c.Catalogue.shape(kind.SampleFilter()), limit, c.Catalogue.Metric, strconv.FormatFloat(c.askedRecall(), 'g', -1, 32))
}

// addEstimates sets the Estimate of each report whose kind has a series.
func (c Config) addEstimates(reports []KindReport, all []gauge) {
	for i, kind := range workload.Kinds {
		labels := c.labelsOf(kind)
		recall, ok := meanOf(all, recallMetric+labels)
		if !ok || kind.Grouping().Set { // A grouped search is several others, with labels of their own.
			continue
		}
		var sum, shares float64
		for j, other := range workload.Kinds {
			if c.labelsOf(other) == labels && !other.Grouping().Set && reports[j].Window.Recall.Samples > 0 {
				sum, shares = sum+other.Share*reports[j].Window.Recall.Mean, shares+other.Share
			}
		}
		nprobe, _ := meanOf(all, nprobeMetric+labels)
		reports[i].Estimate = &Estimate{Recall: recall, NProbe: nprobe, Truth: ratio(sum, shares)}
	}
}

func meanOf(all []gauge, name string) (mean float64, ok bool) {
	var sum, count float64
	for _, s := range all {
		if s.Name == name {
			sum, count = sum+s.Value, count+1
		}
	}
	return ratio(sum, count), count > 0
}
