package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/access"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/protocol"
)

// discoveryTimeout is for all of Discover, which may have a thousand nodes to ask.
const discoveryTimeout = time.Minute

// Discover returns the live nodes of the cluster in which one node serves its
// status at address. It takes each to have its machine's cores to itself,
// unless the node was given fewer.
func Discover(ctx context.Context, caller access.Caller, address string) (Target, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	target, scheme := Target{Caller: caller}, "http://"
	if caller.TLS != nil {
		scheme = "https://"
	}
	var members []meta.Member
	if err := target.getJSON(ctx, scheme+address+"/members", &members); err != nil {
		return Target{}, err
	}
	statuses := make([]protocol.Status, len(members))
	var askers errgroup.Group
	askers.SetLimit(64)
	for i, m := range members {
		if m.Alive {
			askers.Go(func() error { return target.getJSON(ctx, m.StatusURL, &statuses[i]) })
		}
	}
	if err := askers.Wait(); err != nil {
		return Target{}, err
	}
	for i, m := range members {
		if !m.Alive {
			continue
		}
		target.Cores += statuses[i].Cores
		target.Processes = append(target.Processes, Process{
			Role: strings.Join(m.Roles, ","), MetricsURL: strings.TrimSuffix(m.StatusURL, "status") + "metrics",
		})
		if api := statuses[i].API; api != "" {
			target.Addresses = append(target.Addresses, api)
		}
	}
	return target, nil
}

func (t Target) getJSON(ctx context.Context, url string, into any) error {
	response, err := t.get(ctx, url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(into); err != nil {
		return fmt.Errorf("reading %s: %w", url, err)
	}
	return nil
}

func (t Target) get(ctx context.Context, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return t.Caller.HTTP().Do(request)
}
