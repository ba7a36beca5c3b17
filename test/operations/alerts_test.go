package operations

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
)

const rulesFile = "../../docs/alerts.yml"

func TestAlertsUseMetricsThatNodesExport(t *testing.T) {
	t.Parallel()
	s := start(t, small)
	listings := s.create("listings")
	s.fill(listings, 30_000)                                    // A smaller collection is searched exhaustively, and its recall is not sampled.
	_, _ = client.Open[int64](t.Context(), s.client, "missing") // failures are exported once there is one
	rules, err := os.ReadFile(rulesFile)
	s.check(err)
	s.until(patience, func() (missing []string) {
		_, _ = listings.Search(t.Context(), []float32{0, 1, 0, 1}, 10, client.Options{})
		exported := s.metrics()
		for _, use := range regexp.MustCompile(`(tidewater_\w+)(\{.*?\})?`).FindAllStringSubmatch(string(rules), -1) {
			series := regexp.MustCompile(`(?m)^` + use[1] + `[{ ].*`).FindString(exported)
			if series == "" {
				missing = append(missing, use[1])
			}
			for _, label := range regexp.MustCompile(`\w+=`).FindAllString(use[2], -1) {
				if !strings.Contains(series, label) {
					missing = append(missing, use[1]+" with "+label)
				}
			}
		}
		return missing
	})
}

func (s *site) metrics() string {
	var all strings.Builder
	for _, n := range s.Nodes {
		reply, err := s.caller.HTTP().Get(n.URL("/metrics"))
		s.check(err)
		_, err = io.Copy(&all, reply.Body)
		reply.Body.Close()
		s.check(err)
	}
	return all.String()
}

func TestEachPromiseHasAnAlertAndEachAlertARemedy(t *testing.T) {
	rules, _ := os.ReadFile(rulesFile)
	runbook, _ := os.ReadFile("../../docs/operate/alerts.md")
	for promise := 1; promise <= 10; promise++ {
		if !strings.Contains(string(rules), fmt.Sprintf(`promise: "%d"`, promise)) {
			t.Errorf("promise %d has no alert", promise)
		}
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		if !strings.Contains(string(runbook), "| "+alert[1]+" |") {
			t.Errorf("the runbook lacks %s", alert[1])
		}
	}
}

func TestPrometheusAcceptsTheRules(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs promtool, which is in Debian's package prometheus")
	}
	if out, err := exec.Command("promtool", "check", "rules", rulesFile).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
