package bench

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

func marketConfig(t *testing.T, planted bugs) Config {
	config := smallConfig(t, vector.L2, planted)
	config.Catalogue.Marketplace = true
	return config
}

// With so few rows, most filters pass fewer than k, which must not count as a fault.
func TestExactServerIsFlawlessInAMarketplace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reports := runInParts(t, marketConfig(t, bugs{}))
		for _, report := range reports {
			requireFlawless(t, report)
			if report.String() != reports[0].String() {
				t.Errorf("one part reports\n%v\nand another\n%v", reports[0], report)
			}
		}
		for _, kind := range reports[0].Kinds {
			answered := int(kind.Window.Latency.Count - kind.Window.Latency.Failed)
			if kind.Window.Recall.Samples != answered || answered > 0 && (kind.Window.Recall.Mean != 1 || kind.First.Recall.Mean != 1) {
				t.Errorf("an exact server was faulted: %+v", kind)
			}
		}
	})
}

func TestPlantedBugsAreCaughtInAMarketplace(t *testing.T) {
	for _, test := range []struct {
		name, condition string
		bugs
	}{
		{"filter ignored", "answers", bugs{ignoresFilters: true}},
		{"delete ignored", "takedowns", bugs{keepsDeleted: true}},
		{"short answer lacks a row", "answers", bugs{spoil: func(h []hit) []hit {
			if len(h) > 0 && len(h) < 10 {
				return h[1:]
			}
			return h
		}}},
		{"neighbours missed", "kinds", bugs{spoil: func(h []hit) []hit { return h[len(h)/10:] }}},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				load := shortLoad
				load.Duration *= 2
				report := runOnce(t, marketConfig(t, test.bugs), load)
				if verdictOf(report, test.condition) != Missed {
					t.Errorf("want %q missed:\n%v", test.condition, report)
				}
			})
		})
	}
}

func TestAKindMissesOnlyBeyondSamplingError(t *testing.T) {
	good := Recall{Samples: 100, Mean: 1}
	for _, test := range []struct {
		window, first Recall
		target        float64
		want          Verdict
	}{
		{good, Recall{100, 0.93, 0.01}, 0.95, Met},
		{good, Recall{100, 0.91, 0.01}, 0.95, Missed},
		{Recall{1000, 0.94, 0.003}, good, 0.95, Missed},
		{Recall{1000, 0.98, 0.001}, good, 0.99, Missed},
		{good, Recall{2, 0.9, 0}, 0.95, Unknown},
	} {
		kind := KindReport{Target: test.target, Window: KindPeriod{Recall: test.window}, First: KindPeriod{Recall: test.first}}
		got, detail := trial{Report: &Report{Kinds: []KindReport{kind}}}.kindRecall()
		if got != test.want {
			t.Errorf("%+v: %s (%s)", test, got, detail)
		}
	}
}

func TestEstimatesAreMatchedByTheirLabels(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		const line = `tidewater_search_recall{collection="c",filter=%q,limit="%d",metric="L2",target="%v"} %v` + "\n"
		fmt.Fprintf(w, line, "in(category)", 8, 0.99, 0.97)
		fmt.Fprintf(w, line, "and(le(?,price),lt(price,?))", 64, 0.99, 0.96)
		fmt.Fprintf(w, line, "", 8, 0.95, 0.5)
	}))
	defer gateway.Close()
	config := Config{Collection: "c", Catalogue: Catalogue{Marketplace: true, Metric: vector.L2}, SearchParams: map[string]string{"recall": "0.99"}}
	reports := make([]KindReport, len(workload.Kinds))
	named := func(name string) *KindReport {
		return &reports[slices.IndexFunc(workload.Kinds, func(k workload.Kind) bool { return k.Name == name })]
	}
	named("category").Window.Recall = Recall{Samples: 100, Mean: 1}
	named("other-category").Window.Recall = Recall{Samples: 100, Mean: 0.1}
	config.addEstimates(reports, Target{Processes: []Process{{Role: "gateway", MetricsURL: gateway.URL}}}.readEstimates(t.Context()))

	shared, wide := named("category").Estimate, named("price-10%-100").Estimate
	if shared == nil || shared.Recall != 0.97 || math.Abs(shared.Truth-0.8) > 1e-9 || wide == nil || wide.Recall != 0.96 {
		t.Errorf("the estimates are %+v and %+v", shared, wide)
	}
	if named("similar").Estimate != nil || named("price-10%").Estimate != nil {
		t.Error("a kind took the estimate of another target or limit")
	}
}
