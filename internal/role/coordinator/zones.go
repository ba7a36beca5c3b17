package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
)

// zoneRisks lists what the loss of one zone would stop. Only the coordinator reports that,
// so that an operator is told once.
func (s *Server) zoneRisks() []planner.ZoneRisk {
	if s.node.Meta.Coordinator() != s.node.Net.Self() {
		return nil
	}
	d := planner.Deployment{Members: s.node.Meta.Members(), Catalog: s.node.State.Catalog(), Views: s.published(), EmbeddedEtcd: s.embeddedEtcd}
	s.mu.Lock()
	d.Voters = s.voters
	s.mu.Unlock()
	return d.ZoneRisks()
}

var zoneRisksDesc = prometheus.NewDesc("tidewater_coordinator_zone_risks",
	"Shards, regions and roles that would not survive the loss of one zone, and nodes that lack a zone.", []string{"kind"}, nil)

// riskCollector examines the placement when scraped, so it costs nothing otherwise.
type riskCollector func() []planner.ZoneRisk

func (riskCollector) Describe(out chan<- *prometheus.Desc) { out <- zoneRisksDesc }

func (risks riskCollector) Collect(out chan<- prometheus.Metric) {
	counts := map[string]int{planner.ShardsAtRisk: 0, planner.RegionsAtRisk: 0, planner.RolesAtRisk: 0, planner.UnzonedNodes: 0}
	for _, risk := range risks() {
		counts[risk.Kind] += risk.Count
	}
	for kind, count := range counts {
		out <- prometheus.MustNewConstMetric(zoneRisksDesc, prometheus.GaugeValue, float64(count), kind)
	}
}
