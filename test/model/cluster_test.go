package model_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// open starts a session, on a connection of its own, creating the collection if need be.
func open[K client.Key](t *testing.T, nodes *local.Cluster, spec client.Spec) *client.Collection[K] {
	c, err := client.Dial(nodes.Gateways...)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	collection, err := client.Create[K](t.Context(), c, spec)
	must(t, err)
	return collection
}

func awaitReady(t *testing.T, nodes *local.Cluster) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(t, nodes.AwaitReady(ctx, nodes.Nodes...))
}

func setFailpoint(t *testing.T, n *local.Node, name, action string) {
	request, err := http.NewRequest(http.MethodPut, n.URL("/failpoints/"+name), strings.NewReader(action))
	must(t, err)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		t.Fatal(response.Status)
	}
}

// metric returns the sum of one series over some nodes.
func metric(t *testing.T, series string, nodes ...*local.Node) (sum float64) {
	for _, n := range nodes {
		values, err := localtest.Metrics(n)
		must(t, err)
		value, reported := values[series]
		if !reported {
			t.Fatalf("%s does not report %s", n.Name, series)
		}
		sum += value
	}
	return sum
}

// requireNoDuplicates checks that the merge's last guard never had to act.
func requireNoDuplicates(t *testing.T, gateways ...*local.Node) {
	if n := metric(t, "tidewater_merge_duplicates_total", gateways...); n != 0 {
		t.Fatalf("the gateways found %v rows twice", n)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
