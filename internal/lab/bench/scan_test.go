package bench

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

func runToScan(metric vector.Metric, dim, rows, queries int) (r *run, samples []*exchange) {
	b := &Bench{part: Part{Count: 1}, source: workload.New(workload.Config{Seed: 1, Dim: dim}), ledger: newLedger(rows)}
	b.config.Catalogue.Metric = metric
	b.ledger.begin(0)
	for n := range uint64(queries) {
		samples = append(samples, &exchange{query: b.source.AppendQuery(nil, n, 0), k: 10})
	}
	samples[0].query = b.source.AppendRow(nil, 7)
	return &run{Bench: b, load: Load{K: 10}}, samples
}

func TestSketchesRuleOutNoNeighbour(t *testing.T) {
	const rows = 5000
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		for _, dim := range []int{2, 32, 128} {
			r, samples := runToScan(metric, dim, rows, 20)
			want := make([]nearest, len(samples))
			for n := range uint64(rows) {
				v := r.source.AppendRow(nil, n)
				for i, e := range samples {
					want[i].offer(metric.Distance(e.query, v), r.load.K)
				}
			}
			for i, found := range r.bruteForce(t.Context(), samples) {
				if !slices.Equal(found.Nearest, want[i]) {
					t.Errorf("%v in %d dimensions: found %v, not %v", metric, dim, found.Nearest, want[i])
				}
			}
		}
	}
}

func BenchmarkBruteForce(b *testing.B) {
	const rows = 2_000_000
	r, samples := runToScan(vector.L2, 128, rows, 1000)
	for b.Loop() {
		r.bruteForce(b.Context(), samples)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
}
