package ops

import (
	"context"
	"errors"
	"math/bits"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// quietGateway is a Directory that hears of no change unless it reads the ledger.
type quietGateway struct {
	Layer
	ledger *catalog.Ledger
	cached atomic.Pointer[catalog.Catalog]
	cutOff atomic.Bool
	reads  atomic.Int64
	// delay is how long a read's answer takes to come back.
	delay time.Duration
}

func (g *quietGateway) CachedCatalog() *catalog.Catalog { return g.cached.Load() }

func (g *quietGateway) Catalog(ctx context.Context) *catalog.Catalog {
	_ = g.ConfirmAccess(ctx)
	return g.cached.Load()
}

func (g *quietGateway) ConfirmAccess(ctx context.Context) error {
	g.reads.Add(1)
	if g.cutOff.Load() {
		return failure.Unavailable
	}
	c, err := g.ledger.Latest(ctx)
	time.Sleep(g.delay)
	if err == nil && c.Version > g.cached.Load().Version {
		g.cached.Store(c)
	}
	return err
}

func (g *quietGateway) RevokeAccess(ctx context.Context, edit func(*catalog.Catalog) error) error {
	_, err := g.ledger.Update(ctx, edit)
	return err
}

func (g *quietGateway) admit(ctx context.Context, token string) error {
	return g.Admit(&Call{Context: ctx, Op: ClientOp("Search"), Opened: time.Now(), Peer: Address("10.0.0.1:9")}, token)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const annsToken = "ann:pass:word"

// withAnn returns a gateway of a cluster in which ann may search everything.
func withAnn(t testing.TB) *quietGateway {
	dir := t.TempDir()
	must(t, auth.Create(dir, nil))
	guard, err := auth.Open(dir)
	must(t, err)
	g := &quietGateway{ledger: catalog.NewLedger(blob.NewMemory())}
	g.cached.Store(&catalog.Catalog{})
	g.Layer = Layer{Guard: guard, Users: NewUsers(g)}
	hash, err := g.Users.HashPassword(t.Context(), "pass:word")
	must(t, err)
	_, err = g.ledger.Update(t.Context(), func(c *catalog.Catalog) error {
		return errors.Join(c.CreateUser("ann", hash), c.CreateRole("buyer"), c.GrantRole("ann", "buyer"), c.Grant("buyer", catalog.Grant{Privilege: "Search"}))
	})
	must(t, err)
	return g
}

func TestARevocationBindsAGatewayThatHearsNothing(t *testing.T) {
	revocations := map[string]func(*catalog.Catalog) error{
		"a privilege": func(c *catalog.Catalog) error { return c.Revoke("buyer", "Search", "*", "*") },
		"a role":      func(c *catalog.Catalog) error { return c.DropRole("buyer", true) },
		"a password":  func(c *catalog.Catalog) error { c.Access.Users[0].PasswordHash = "another"; return nil },
		"a user":      func(c *catalog.Catalog) error { c.DropUser("ann"); return nil },
	}
	for name, revoke := range revocations {
		for _, delay := range []time.Duration{0, accessLease - time.Millisecond, 2 * accessLease} {
			for _, cutOff := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					g := withAnn(t)
					g.delay = delay
					must(t, g.admit(t.Context(), annsToken))
					g.Users.confirmations.start() // This one just misses the revocation.
					synctest.Wait()
					g.cutOff.Store(cutOff)
					must(t, g.Users.Revoke(t.Context(), revoke))
					want := map[bool]failure.Code{false: failure.Denied, true: failure.Unavailable}[cutOff]
					if err := g.admit(t.Context(), annsToken); failure.CodeOf(err) != want {
						t.Errorf("after the revocation of %s, with reads of %v and cutOff=%v: %v", name, delay, cutOff, err)
					}
					time.Sleep(time.Minute) // for the last read
				})
			}
		}
	}
}

func TestABusyUserNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := withAnn(t)
		g.delay = 400 * time.Millisecond
		must(t, g.admit(t.Context(), annsToken))
		before := g.reads.Load()
		for range 1000 {
			time.Sleep(10 * time.Millisecond)
			must(t, g.AdmitAtOnce(&Call{Op: ClientOp("Search"), Opened: time.Now()}, annsToken))
		}
		if reads := g.reads.Load() - before; reads > 21 {
			t.Errorf("10 s of calls took %d reads", reads)
		}
		time.Sleep(time.Minute)
	})
}

func TestOnlyTheRightPasswordIsAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := withAnn(t)
		for range 2 { // The second time, it is remembered.
			for _, token := range []string{"", "ann", "ann:", "ann:pass", "ann:pass:word ", "bob:pass:word", ":pass:word"} {
				_, recognized := g.Recognize(token)
				if err := g.admit(t.Context(), token); !errors.Is(err, auth.ErrStranger) || recognized {
					t.Errorf("%q gave %v, and is recognized: %v", token, err, recognized)
				}
			}
			must(t, g.admit(t.Context(), annsToken))
		}
		time.Sleep(time.Minute)
	})
}

func TestStrangersCauseFewReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := withAnn(t)
		for range 1000 {
			go g.admit(t.Context(), "nobody:password")
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Minute)
		if reads := g.reads.Load(); reads > 22 {
			t.Errorf("a second of them took %d reads", reads)
		}
	})
}

func TestEveryPrivilegeHasItsName(t *testing.T) {
	if len(privilegeNames) != bits.OnesCount64(uint64(ofCluster)) {
		t.Errorf("there are %d names", len(privilegeNames))
	}
}

// checkUser does all that the layer does for a user's search.
func checkUser(tb testing.TB) func() {
	g := withAnn(tb)
	must(tb, g.admit(tb.Context(), annsToken))
	g.Users.confirmations.succeeded.Store(new(time.Now().Add(time.Hour)))
	c, def := &Call{Op: ClientOp("Search"), Opened: time.Now()}, &catalog.Collection{ID: 1, Name: "items"}
	return func() {
		if g.AdmitAtOnce(c, annsToken) != nil || !g.Allows(c, def) || g.Permit(c, "items", def) != nil {
			tb.Fatal("refused")
		}
	}
}

func TestCheckingAUserAllocatesNothing(t *testing.T) {
	if n := testing.AllocsPerRun(100, checkUser(t)); n != 0 {
		t.Errorf("it takes %v allocations", n)
	}
}

func BenchmarkCheckingAUser(b *testing.B) {
	for check := checkUser(b); b.Loop(); {
		check()
	}
}

func TestAllGivesOnlyWhatHoldsInItsScope(t *testing.T) {
	for scope, want := range map[catalog.Scope][3]bool{{Collection: 1}: {true, false, false}, {Database: 1}: {true, true, false}, {}: {true, true, true}} {
		p := granted(catalog.Grant{Privilege: AllPrivileges, Scope: scope})
		if got := [3]bool{p&Unban != 0, p&DropCollection != 0, p&ManageOwnership != 0}; got != want || p&NoUser != 0 {
			t.Errorf("on %+v it gives %b", scope, p)
		}
	}
}
