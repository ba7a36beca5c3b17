package ops

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A gateway judges users by its cached catalog, under a lease: it must have confirmed that it had missed no revocation,
// at most accessLease before the call arrived. A revocation returns only when every lease from before it has ended.
// So it binds even a gateway that is paused or cut off, or that nobody knows of. See journal/api/operations-layer.md.
const (
	// accessLease is about how long a revocation takes. It leaves a second for a renewal, so that a busy gateway's calls never wait for one.
	accessLease, renewAfter = 1500 * time.Millisecond, 500 * time.Millisecond
	// leaseDrift allows for clocks whose rates differ by 3%, as the logs' leases do.
	leaseDrift = accessLease / 25
	// confirmTimeout outlasts a read of a store that does not answer, and then a barrier.
	confirmTimeout = 10 * time.Second
	// refreshSpacing bounds the reads of the store that refused calls can cause, to 20 a second.
	refreshSpacing = 50 * time.Millisecond
)

// Directory is what Users needs of a *gateway.Gateway.
type Directory interface {
	CachedCatalog() *catalog.Catalog
	Catalog(context.Context) *catalog.Catalog
	ConfirmAccess(context.Context) error
	RevokeAccess(ctx context.Context, edit func(*catalog.Catalog) error) error
}

// Users is one gateway's knowledge of the users and their rights. It is safe for concurrent use.
type Users struct {
	directory     Directory
	confirmations sharedRead
	refreshes     sharedRead
	passwords     hasher

	latest     atomic.Pointer[userTable]
	rebuilding sync.Mutex // serialises changes to latest
}

// userTable has the users of one catalog, by name. It is immutable.
type userTable struct {
	catalog *catalog.Catalog
	users   map[string]*user
	weights map[int]int // by the users' numbers
}

type user struct {
	*login
	id     uint64
	quota  catalog.Quota
	weight int
	rights func() *rights // works them out when first called
}

// NewUsers returns the users of a gateway's catalog.
func NewUsers(d Directory) *Users {
	u := &Users{directory: d, passwords: newHasher()}
	u.confirmations.read, u.confirmations.timeout = d.ConfirmAccess, confirmTimeout
	u.refreshes.read = func(ctx context.Context) error {
		d.Catalog(ctx) // If the store is down, the cached catalog stands.
		return nil
	}
	u.refreshes.timeout, u.refreshes.spacing = confirmTimeout, refreshSpacing
	u.latest.Store(&userTable{})
	return u
}

// table returns the users of a catalog that is no older than the cached one.
func (u *Users) table() *userTable {
	if t := u.latest.Load(); t.catalog == u.directory.CachedCatalog() {
		return t
	}
	u.rebuilding.Lock()
	defer u.rebuilding.Unlock()
	old, c := u.latest.Load(), u.directory.CachedCatalog()
	if old.catalog == c {
		return old
	}
	t := &userTable{catalog: c, users: make(map[string]*user, len(c.Access.Users)), weights: map[int]int{}}
	for _, stored := range c.Access.Users {
		next := &user{id: stored.ID, quota: stored.Quota, weight: max(stored.Weight, 1)}
		next.rights = sync.OnceValue(func() *rights { return newRights(c, stored.Roles) })
		if was := old.users[stored.Name]; was != nil && was.hash == stored.PasswordHash { // The hash has a random salt.
			next.login = was.login
		} else {
			next.login = newLogin(stored)
		}
		t.users[stored.Name], t.weights[next.holder.Number] = next, next.weight
	}
	u.latest.Store(t)
	return t
}

// current returns nil if there is no login, or its user has been dropped or has changed its password.
func (u *Users) current(l *login) *user {
	if l == nil {
		return nil
	}
	if known := u.table().users[l.name]; known != nil && known.login == l {
		return known
	}
	return nil
}

// rightsOf returns nil when current does.
func (u *Users) rightsOf(l *login) *rights {
	if known := u.current(l); known != nil {
		return known.rights()
	}
	return nil
}

// Weight is for admission.Limiter.
func (u *Users) Weight(number int) int {
	if number >= 0 { // It is a token's.
		return 1
	}
	return max(u.table().weights[number], 1)
}

// isConfirmedAt reports whether the lease covers a call that arrived at some time. It renews a lease that is getting old.
func (u *Users) isConfirmedAt(arrived time.Time) bool {
	age := u.confirmations.ageAt(arrived)
	if age > renewAfter && age <= accessLease {
		u.confirmations.start()
	}
	return age <= accessLease
}

// confirm waits until the lease covers a call.
func (u *Users) confirm(c *Call) error {
	if err := u.confirmations.await(c, c.Opened, accessLease); err != nil {
		return failure.Unavailable.Errorf("this gateway cannot confirm that its users' rights are current: %v", err)
	}
	return nil
}

// refresh tries to read every change that was made before a call arrived.
func (u *Users) refresh(c *Call) {
	_ = u.refreshes.await(c, c.Opened, 0) // It fails only if the caller has left.
}

// Revoke applies an edit that takes rights away, and returns when no gateway can admit a new call without it.
// It waits even if the edit changes nothing, since the call may repeat one that failed half way.
func (u *Users) Revoke(ctx context.Context, edit func(*catalog.Catalog) error) error {
	if err := u.directory.RevokeAccess(ctx, edit); err != nil {
		return err
	}
	if err := wait.Sleep(ctx, accessLease+leaseDrift); err != nil {
		return failure.Unknown.Errorf("the revocation is in the catalog, but some gateways may not have it yet; repeat it: %v", err)
	}
	return nil
}
