package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/ports/portstest"
)

const prometheusConfig = `
global: {scrape_interval: 2s, evaluation_interval: 2s}
rule_files: [%q]
scrape_configs:
  - job_name: tidewater
    scheme: https
    authorization: {credentials: %q}
    tls_config: {ca_file: %q}
    static_configs: [{targets: [%s]}]
`

// startPrometheus has a real Prometheus scrape every node. It returns a function that decodes the data of a reply from its API.
func (s *site) startPrometheus(program string) (ask func(path string, data any) error) {
	var targets []string
	for _, n := range s.Nodes {
		status, err := url.Parse(n.StatusURL)
		s.check(err)
		targets = append(targets, `"`+status.Host+`"`)
	}
	rules, err := filepath.Abs(rulesFile)
	s.check(err)
	address := portstest.Addr(s.t)
	server := exec.CommandContext(s.t.Context(), program, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=warn", "--web.listen-address="+address)
	server.Dir, server.Stderr = s.t.TempDir(), s.t.Output()
	config := fmt.Sprintf(prometheusConfig, rules, s.caller.Token, filepath.Join(s.Security, auth.CAFile), strings.Join(targets, ","))
	s.check(os.WriteFile(filepath.Join(server.Dir, "prometheus.yml"), []byte(config), 0o600))
	s.check(server.Start())
	s.t.Cleanup(func() { _ = server.Wait() })
	return func(path string, data any) error {
		response, err := http.Get("http://" + address + "/api/v1/" + path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		reply := struct {
			Data  any
			Error string
		}{Data: data}
		err = json.NewDecoder(response.Body).Decode(&reply)
		if reply.Error != "" {
			s.t.Fatalf("%s: %s", path, reply.Error)
		}
		return err
	}
}

func TestPrometheusAnswersEveryQueryOfTheDashboardAndTheAlerts(t *testing.T) {
	program, err := exec.LookPath("prometheus")
	if err != nil && os.Getenv("CI") != "" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip("needs Debian's package prometheus")
	}
	t.Parallel()
	s := start(t, small)
	ask := s.startPrometheus(program)
	listings := s.create("listings")
	s.fill(listings, 30_000)                                    // A smaller collection's recall is not sampled.
	_, _ = client.Open[int64](t.Context(), s.client, "missing") // Failures are exported once there is one.
	s.churn(listings, 30_000)

	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	text, err := os.ReadFile("../../deploy/grafana.json")
	s.check(err)
	s.check(json.Unmarshal(text, &dashboard))
	variables := strings.NewReplacer("$job", "tidewater", "$__rate_interval", "1m")
	s.until(patience, func() (left []string) {
		for _, panel := range dashboard.Panels {
			for _, target := range panel.Targets {
				var data struct {
					Result []struct {
						Metric map[string]string
						Value  [2]any
					}
				}
				err := ask("query?query="+url.QueryEscape(variables.Replace(target.Expr)), &data)
				drawn := false
				for _, series := range data.Result {
					legend := target.LegendFormat
					for label, value := range series.Metric {
						legend = strings.ReplaceAll(legend, "{{"+label+"}}", value)
					}
					drawn = drawn || series.Value[1] != "NaN" && !strings.Contains(legend, "{{")
				}
				if !drawn {
					left = append(left, fmt.Sprintf("%s has no line %q, but %v, %v", panel.Title, target.LegendFormat, data.Result, err))
				}
			}
		}
		return left
	})

	s.until(patience, func() (left []string) {
		var data struct {
			Groups []struct {
				Rules []struct{ Name, Health, LastError string }
			}
		}
		if err := ask("rules", &data); err != nil || len(data.Groups) == 0 {
			return []string{fmt.Sprint("no rules: ", err)}
		}
		for _, group := range data.Groups {
			for _, rule := range group.Rules {
				if rule.Health != "ok" {
					left = append(left, rule.Name+" "+rule.LastError)
				}
			}
		}
		return left
	})
}
