package ops

import (
	"errors"
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A token is judged once, by its level. A user is judged three times:
//
//  1. Admit refuses a user who has the operation's privilege nowhere, before the request is read.
//  2. Run refuses one who lacks it on what the request names, whether or not that exists.
//  3. Permit refuses one who lacks it on the collection that a name has resolved to, since names move.
//
// The first two read the catalog again before they refuse, so a grant holds at once on every gateway that can reach the store.

// ErrMustWait stops a step that may not block, so that a goroutine takes the call over. No client sees it.
var ErrMustWait = errors.New("the call must wait")

// Admit sets a call's principal, and fails unless that may make such a call at all.
// It comes before the request is read, so that a stranger takes no room in a budget.
func (l *Layer) Admit(c *Call, token string) error {
	err := l.AdmitAtOnce(c, token)
	if err != ErrMustWait {
		return err
	}
	login, err := l.Users.logIn(c, token)
	if login != nil {
		c.Principal = login.principal()
	}
	if err == nil {
		err = l.Users.judge(c, func(r *rights) bool { return r.anywhere&c.Op.Privilege != 0 }, func() string { return "" })
	}
	return l.reported(c, err)
}

// AdmitAtOnce is Admit for a caller that must not block. It fails with ErrMustWait unless the answer is at hand.
func (l *Layer) AdmitAtOnce(c *Call, token string) error {
	c.Principal = Principal{Holder: l.Guard.Identify(token)}
	if c.Principal.Known() || l.Users == nil || !isLogin(token) {
		return l.reported(c, c.Principal.Check(c.Op.Level))
	}
	if !l.Users.isConfirmedAt(c.Opened) { // This comes first, so that the user is read from what was confirmed.
		return ErrMustWait
	}
	u := l.Users.remembered(token)
	if u == nil || u.rights().anywhere&c.Op.Privilege == 0 {
		return ErrMustWait
	}
	c.Principal = u.principal()
	return nil
}

// Recognize returns the number that tells a caller from the others, and whether its token is known to be valid. It does not block.
func (l *Layer) Recognize(token string) (number int, valid bool) {
	h := l.Guard.Identify(token)
	if h.Level == 0 && l.Users != nil {
		if u := l.Users.remembered(token); u != nil {
			return u.principal().Number, true
		}
	}
	return h.Number, h.Level != 0
}

// authorize leaves a request that names no collection to its handler, which must use Permit or Allows on each that it finds.
func (l *Layer) authorize(c *Call) error {
	need := c.Op.Privilege
	if c.Principal.login == nil || need == AnyUser || c.Collection == "" && need&ofCollection != 0 {
		return nil
	}
	return l.reported(c, l.Users.judge(c, func(r *rights) bool {
		return r.on(c.DatabaseName(), r.catalog.Resolve(c.FullName(c.Collection)))&need != 0
	}, func() string { return c.describe(need, c.Collection) }))
}

// Permit fails unless a call may go on with the collection that one of its names has resolved to, which is nil if there is none.
// The refusal is the same in either case. It does not block.
func (l *Layer) Permit(c *Call, name string, def *catalog.Collection) error {
	if c == nil {
		return nil
	}
	return l.PermitFor(c, c.Op.Privilege, name, def)
}

// PermitFor is Permit for a privilege that a request needs beside its operation's.
func (l *Layer) PermitFor(c *Call, need Privilege, name string, def *catalog.Collection) error {
	if l.Has(c, need, def) {
		return nil
	}
	return l.reported(c, errLacks(c.Principal.login, need, c.describe(need, name)))
}

// Allows reports whether a listing, or a search by ID, may show a collection to a call.
func (l *Layer) Allows(c *Call, def *catalog.Collection) bool {
	if c == nil {
		return true
	}
	if c.Op.Privilege == AnyUser {
		return l.Has(c, Describe|ShowCollections, def)
	}
	return l.Has(c, c.Op.Privilege, def)
}

// Has reports whether an admitted call has a privilege on a collection or, if that is nil, on the whole of its database.
func (l *Layer) Has(c *Call, need Privilege, def *catalog.Collection) bool {
	if c == nil || c.Principal.login == nil {
		return true
	}
	database := c.DatabaseName()
	if def != nil {
		database, _ = catalog.SplitName(def.Name)
	}
	r := l.Users.rightsOf(c.Principal.login)
	return r != nil && r.on(database, def)&need != 0
}

// AllowsDatabase reports whether a listing may show a database to a call.
func (l *Layer) AllowsDatabase(c *Call, name string) bool {
	if c == nil || c.Principal.login == nil {
		return true
	}
	r := l.Users.rightsOf(c.Principal.login)
	return r != nil && (r.cluster&(ofDatabase|ListDatabases) != 0 || r.within[name])
}

// describe says where a call needs a privilege, in the caller's own words.
func (c *Call) describe(need Privilege, collection string) string {
	switch {
	case need&ofCollection != 0:
		return fmt.Sprintf(" on collection %.80q of database %.80q", collection, c.DatabaseName())
	case need&ofDatabase != 0:
		return fmt.Sprintf(" on every collection of database %.80q", c.DatabaseName())
	}
	return ""
}

func errLacks(l *login, need Privilege, where string) error {
	return failure.Denied.Errorf("user %q needs %v%s", l.name, need, where)
}

// reported counts a refusal among the rejected credentials.
func (l *Layer) reported(c *Call, err error) error {
	if err != nil && failure.CodeOf(err) == failure.Denied && l.Guard.Rejected != nil {
		l.Guard.Rejected(c.Caller(), c.Op.Name)
	}
	return err
}

// judge fails unless a user's rights pass a test, either as they are cached or as the store has them.
func (u *Users) judge(c *Call, passes func(*rights) bool, where func() string) error {
	login := c.Principal.login
	r := u.rightsOf(login)
	if r == nil || !passes(r) {
		u.refresh(c)
		r = u.rightsOf(login)
	}
	switch {
	case r == nil:
		return auth.ErrStranger
	case !passes(r):
		return errLacks(login, c.Op.Privilege, where())
	}
	return nil
}
