package model_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// Writers fill a partition that stays, and others that are dropped under them, while log replicas are killed in turn.
func TestPartitionsAreDroppedUnderWritesAndCrashes(t *testing.T) {
	const rounds, batch, writesPerRound = 6, 8, 10
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, Env: []string{"TIDEWATER_SEAL=1000,50ms"}})
	spec := client.Spec{Name: "tenants", Dim: 2, Shards: 3, VectorType: client.BFloat16Vector, TTL: time.Hour, Fields: []client.Field{
		{Name: "owners", Type: client.Array, Element: client.VarChar, MaxCapacity: 1, MaxLength: 8}, {Name: "listed", Type: client.Timestamptz},
	}}
	admin, listed := open[int64](t, nodes, spec), time.Date(2026, 5, 1, 9, 30, 0, 0, time.UTC)
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	until := func(call func() error) {
		t.Helper()
		for err := call(); err != nil; err = call() {
			if wait.Sleep(ctx, 10*time.Millisecond) != nil {
				t.Fatal(err)
			}
		}
	}
	until(func() error { return admin.CreatePartition(ctx, "kept") })

	var round, nextKey, doomedWrites atomic.Int64
	var outcomes sync.Map // of the writes to "kept", by key
	doomed := func() string { return string(rune('a' + round.Load())) }
	for writer := range 4 {
		own := open[int64](t, nodes, spec)
		writers.Go(func() {
			for wait.Sleep(ctx, time.Millisecond) == nil {
				partition, rows := []string{"kept", doomed()}[writer%2], make([]client.Row[int64], batch)
				for i := range rows {
					rows[i] = client.Row[int64]{Key: nextKey.Add(1), Vector: []float32{float32(i), 0.1}, Fields: map[string]any{"owners": []string{partition}, "listed": listed}}
				}
				_, err := own.Partition(partition).Insert(t.Context(), rows...)
				if partition == "kept" {
					for _, row := range rows {
						outcomes.Store(row.Key, err)
					}
				} else if err == nil {
					doomedWrites.Add(1)
				}
			}
		})
	}
	query := func(level client.Level, filter string) (result client.Result[int64]) {
		until(func() (err error) {
			result, err = admin.Query(t.Context(), 0, client.Options{Level: level, Filter: filter, Fields: []string{"*"}})
			return err
		})
		return result
	}
	for i := range rounds {
		round.Store(int64(i))
		until(func() error { return admin.CreatePartition(ctx, doomed()) })
		for before := doomedWrites.Load(); doomedWrites.Load() < before+writesPerRound; {
			must(t, wait.Sleep(ctx, time.Millisecond))
		}
		victim := nodes.WithRole("stream")[i%3]
		if i%2 == 1 {
			victim.Kill()
		}
		until(func() error { return admin.DropPartition(ctx, doomed()) })
		if left := query(client.Bounded, `array_contains(owners, "`+doomed()+`")`).Hits; len(left) > 0 {
			t.Fatalf("promise 6: %d rows of partition %s show after its drop", len(left), doomed())
		}
		if !victim.Running() {
			must(t, nodes.Launch(victim))
			awaitReady(t, nodes)
		}
	}
	stop()
	writers.Wait()

	ctx, stop = context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	for _, hit := range query(client.Strong, "").Hits {
		outcome, kept := outcomes.LoadAndDelete(hit.Key)
		if err, _ := outcome.(error); !kept || errors.Is(err, client.ErrRefused) {
			t.Fatalf("row %v was dropped or refused: %v", hit, err)
		}
		if hit.Vector[1] != 0.10009765625 || !listed.Equal(hit.Fields["listed"].(time.Time)) || hit.Fields["owners"].([]string)[0] != "kept" {
			t.Fatalf("row %v has changed", hit)
		}
	}
	for key, outcome := range outcomes.Range {
		if outcome == nil {
			t.Fatalf("promise 1: row %d was acknowledged, and is gone", key)
		}
	}
}
