package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

func TestForceRecoverRevivesAShardWithOneReplicaLeft(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := localtest.Start(t, local.Options{Meta: 1, Query: 1, Index: 1, Gateways: 1})
	c, err := client.Dial(cluster.Gateways...)
	check(err)
	defer c.Close()
	rows, err := client.Create[int64](t.Context(), c, client.Spec{Name: "rows", Dim: 1, Shards: 1})
	check(err)
	insert := func(key int64) error {
		_, err := rows.Insert(t.Context(), client.Row[int64]{Key: key, Vector: []float32{1}})
		return err
	}
	check(insert(1))

	var survivor *local.Node
	for _, n := range cluster.WithRole("stream") {
		status, err := n.Status(t.Context())
		if check(err); len(status.LeaderOf) > 0 {
			survivor = n
		} else {
			n.Kill()
		}
	}
	if err := insert(2); !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("an insert without a majority gave %v", err)
	}

	run := func(args ...string) (string, error) {
		var out strings.Builder
		cmd := forceCommand()
		cmd.SetOut(&out)
		cmd.SetErr(&out)
		cmd.SetArgs(append(args, "rows/0", "--node", survivor.StatusURL))
		err := cmd.Execute()
		return out.String(), err
	}
	if out, err := run(); err == nil || !strings.Contains(out, "What may be lost") {
		t.Fatalf("without consent: %v\n%s", err, out)
	}
	if out, err := run("--accept-data-loss"); err != nil || !strings.Contains(out, "is kept") {
		t.Fatalf("with consent: %v\n%s", err, out)
	}
	check(insert(3))
	found, err := rows.Get(t.Context(), []int64{1, 3}, client.Options{Level: client.Strong})
	if check(err); len(found.Hits) != 2 {
		t.Errorf("found %v, want rows 1 and 3", found.Hits)
	}
}
