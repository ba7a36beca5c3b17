package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

const (
	// The first packet to a machine can take seconds, when a thousand are asked together.
	discoveryTimeout, discoveryAttempts = 8 * time.Second, 3
	// askingStep spreads requests to many nodes, which would otherwise make the load late.
	askingStep = 3 * time.Millisecond
)

// Discover returns the live nodes of the cluster in which one node serves its
// status at address. It takes each to have its machine's cores to itself,
// unless the node was given fewer. Only the gateways need answer.
func Discover(ctx context.Context, caller auth.Caller, address string) (Target, error) {
	target, scheme := Target{Caller: caller}, "http://"
	if caller.TLS != nil {
		scheme = "https://"
	}
	target.directories = []string{scheme + address + "/members"}
	var members []meta.Member
	if err := target.persist(ctx, target.directories[0], &members); err != nil {
		return Target{}, err
	}
	members = slices.DeleteFunc(members, func(m meta.Member) bool { return !m.Alive })
	gateways := slices.DeleteFunc(slices.Clone(members), func(m meta.Member) bool { return !m.Has(meta.GatewayRole) })
	statuses := make([]protocol.Status, len(gateways))
	askEach(len(gateways), func(i int) { _ = target.persist(ctx, gateways[i].StatusURL, &statuses[i]) })
	for _, status := range statuses {
		if status.API != "" {
			target.Addresses = append(target.Addresses, status.API)
		}
	}
	for _, m := range members {
		target.Cores, target.Processes = target.Cores+m.Cores, append(target.Processes, processOf(m))
		if m.Has(meta.MetaRole) {
			target.directories = append(target.directories, beside(m, "members"))
		}
	}
	return target, ctx.Err()
}

func beside(m meta.Member, page string) string {
	return strings.TrimSuffix(m.StatusURL, "status") + page
}

func processOf(m meta.Member) Process {
	return Process{Role: strings.Join(m.Roles, ","), MetricsURL: beside(m, "metrics") + "?only=" + strings.Join(metricsRead, ",")}
}

// newcomers returns the live nodes that are not among the target's, and their
// cores. Any that it fails to learn of are left for another time.
func (t Target) newcomers(ctx context.Context, turn int) (joined []Process, cores int) {
	var members []meta.Member
	if len(t.directories) == 0 || t.getJSON(ctx, t.directories[turn%len(t.directories)], &members) != nil {
		return nil, 0
	}
	known := make(map[Process]bool)
	for _, p := range t.Processes {
		known[p] = true
	}
	for _, m := range members {
		if m.Alive && !known[processOf(m)] {
			joined, cores = append(joined, processOf(m)), cores+m.Cores
		}
	}
	return joined, cores
}

// askEach calls ask with each number below n, a little apart, and waits for all.
func askEach(n int, ask func(i int)) {
	var askers sync.WaitGroup
	for i := range n {
		askers.Go(func() { ask(i) })
		time.Sleep(askingStep)
	}
	askers.Wait()
}

func (t Target) persist(ctx context.Context, url string, into any) (err error) {
	for range discoveryAttempts {
		limited, cancel := context.WithTimeout(ctx, discoveryTimeout)
		err = t.getJSON(limited, url, into)
		if cancel(); err == nil {
			break
		}
	}
	return err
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
	request.Header.Set("Accept-Encoding", "identity") // compressing would cost the node more than answering
	return t.Caller.HTTP().Do(request)
}
