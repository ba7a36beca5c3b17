package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/crypto/bcrypt"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// The layer of operations blocks, so it cannot run in a world. It has a simulation of its own, on Go's fake clock: three gateways'
// layers, a real catalog, and no logs. A seed decides every delay and fault, but not the order of goroutines that wake at one instant.

// layerGateway is an ops.Directory that learns of a change only by reading the store.
type layerGateway struct {
	ops.Layer
	ledger *catalog.Ledger
	cached atomic.Pointer[catalog.Catalog]
	cutOff atomic.Bool  // from the store and from the other gateways
	delay  atomic.Int64 // of the store's answers
}

func (g *layerGateway) CachedCatalog() *catalog.Catalog { return g.cached.Load() }

func (g *layerGateway) Catalog(ctx context.Context) *catalog.Catalog {
	_ = g.ConfirmAccess(ctx) // The cached one stands.
	return g.cached.Load()
}

func (g *layerGateway) ConfirmAccess(ctx context.Context) error {
	if g.cutOff.Load() {
		return failure.Unavailable
	}
	c, err := g.ledger.Latest(ctx)
	time.Sleep(time.Duration(g.delay.Load()))
	for old := g.cached.Load(); err == nil && c.Version > old.Version && !g.cached.CompareAndSwap(old, c); {
		old = g.cached.Load()
	}
	return err
}

func (g *layerGateway) RevokeAccess(ctx context.Context, edit func(*catalog.Catalog) error) error {
	_, err := g.ledger.Update(ctx, edit)
	return err
}

// call takes a user's call through the layer, as an entry point does.
func (g *layerGateway) call(ctx context.Context, user, op string, amount int) error {
	c := &ops.Call{Context: ctx, Op: ops.ClientOp(op), Opened: time.Now(), Peer: ops.Address("client"), Target: ops.Target{Collection: "items"}}
	defer c.Release()
	if err := g.Admit(c, user+":password"); err != nil {
		return err
	}
	return g.Run(c, nil, func(ctx context.Context) error {
		def := &catalog.Collection{ID: 1, Name: "items"}
		if err := g.Permit(c, "items", def); err != nil {
			return err
		}
		return g.Charge(ctx, def, catalog.SearchedVectors, amount) // A delete may read too.
	})
}

func TestOperations(t *testing.T) {
	dir := t.TempDir()
	errCreate := auth.Create(dir, nil)
	guard, errOpen := auth.Open(dir)
	hash, errHash := bcrypt.GenerateFromPassword([]byte("password"), bcrypt.MinCost)
	if err := errors.Join(errCreate, errOpen, errHash); err != nil {
		t.Fatal(err)
	}
	seeds := max(*seedCount/10, 1)
	if testing.Short() {
		seeds = min(seeds, 2)
	}
	for i := range seeds {
		synctest.Test(t, func(t *testing.T) { simulateLayer(t, *firstSeed+i, guard, string(hash)) })
	}
}

// simulateLayer has ann's role granted and revoked, and bob exceed his quota, while gateways are slow or cut off.
func simulateLayer(t *testing.T, seed uint64, guard *auth.Guard, hash string) {
	const length, quota, vectors = time.Minute, 100, 8
	start, ledger := time.Now(), catalog.NewLedger(blob.NewMemory())
	fail := func(format string, args ...any) {
		t.Errorf("seed %d at %v: %s", seed, time.Since(start), fmt.Sprintf(format, args...))
	}
	first, err := ledger.Update(t.Context(), func(c *catalog.Catalog) error {
		err := errors.Join(c.CreateUser("ann", hash), c.CreateUser("bob", hash), c.GrantRole("bob", catalog.AdminRole))
		c.Access.Users[1].Quota.SearchedVectors = quota
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), length)
	defer stop()
	var actors sync.WaitGroup
	var streams uint64
	// repeat runs a step again and again, after pauses of up to some time, with random numbers of its own.
	repeat := func(longest time.Duration, step func(*rand.Rand)) {
		streams++
		random := rand.New(rand.NewPCG(seed, streams))
		actors.Go(func() {
			for wait.Sleep(ctx, time.Duration(random.Int64N(int64(longest)))) == nil {
				step(random)
			}
		})
	}

	var pool admission.DemandPool
	var revocations atomic.Int64 // odd from the end of a revocation until the next grant begins
	var served, barred, searched atomic.Int64
	gateways := make([]*layerGateway, 3)
	for i := range gateways {
		g := &layerGateway{ledger: ledger}
		g.cached.Store(first)
		g.Layer, gateways[i] = ops.Layer{Guard: guard, Users: ops.NewUsers(g), Meter: ops.NewMeter(g)}, g
		actors.Go(func() {
			g.Meter.Run(ctx, func(_ context.Context, own protocol.Demand) (protocol.Demand, error) {
				if g.cutOff.Load() {
					return protocol.Demand{}, failure.Unavailable
				}
				return pool.Exchange(protocol.DemandReport{From: transport.Addr(fmt.Sprint(i)), Demand: own}, time.Now()), nil
			})
		})
		repeat(3*time.Second, func(random *rand.Rand) {
			g.cutOff.Store(random.IntN(4) == 0)
			g.delay.Store(random.Int64N(int64([]time.Duration{time.Millisecond, 100 * time.Millisecond, 2 * time.Second}[random.IntN(3)])))
		})
		repeat(100*time.Millisecond, func(*rand.Rand) {
			before := revocations.Load()
			err := g.call(ctx, "ann", "Search", 1)
			switch revoked := before%2 == 1 && revocations.Load() == before; {
			case revoked && err == nil:
				fail("gateway %d served a call that was sent after a revocation had returned", i)
			case revoked:
				barred.Add(1)
			case err == nil:
				served.Add(1)
			}
		})
		repeat(50*time.Millisecond, func(*rand.Rand) {
			if g.call(ctx, "bob", "Search", vectors) == nil {
				searched.Add(vectors)
			}
			if err := g.call(ctx, "bob", "Delete", vectors); errors.Is(err, failure.Overloaded) {
				fail("a takedown was refused: %v", err)
			}
		})
	}
	repeat(4*time.Second, func(random *rand.Rand) {
		if revocations.Load()%2 == 1 {
			revocations.Add(1)
		}
		_, _ = ledger.Update(ctx, func(c *catalog.Catalog) error { return c.GrantRole("ann", catalog.AdminRole) }) // It fails only as the run ends.
		time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second))))
		if gateways[random.IntN(len(gateways))].Users.Revoke(ctx, func(c *catalog.Catalog) error { return c.RevokeRole("ann", catalog.AdminRole) }) == nil {
			revocations.Add(1)
		}
	})
	actors.Wait()
	time.Sleep(time.Minute) // for the last reads of the store

	if rate := float64(searched.Load()) / length.Seconds(); rate < 0.6*quota || rate > 1.3*quota {
		fail("a quota of %d a second let in %.0f", quota, rate)
	}
	if served.Load() == 0 || barred.Load() == 0 {
		fail("%d calls were served, and %d made after a revocation", served.Load(), barred.Load())
	}
}
