package ops

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"strings"
	"sync/atomic"

	"golang.org/x/crypto/bcrypt"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A password's length is as in Milvus. Bcrypt reads no more.
const minPassword, maxPassword = 6, 72

// login is what a gateway remembers of one user's password, for as long as the user keeps it.
// Bcrypt takes tens of milliseconds, so it runs once, and later calls are compared with a quick digest.
type login struct {
	name, hash string
	holder     auth.Holder
	salt       [16]byte

	right, lastWrong atomic.Pointer[digest]
	// turn is held while a password is checked. A flood of wrong ones thus takes one place in the hasher's queue.
	turn chan struct{}
}

type digest [sha256.Size]byte

func newLogin(u catalog.User) *login {
	// Tokens have the positive numbers, and no token's name has this form.
	l := &login{name: u.Name, hash: u.PasswordHash, holder: auth.Holder{Name: "user " + u.Name, Number: -int(u.ID)}, turn: make(chan struct{}, 1)}
	rand.Read(l.salt[:])
	return l
}

func (l *login) principal() Principal { return Principal{l.holder, l} }

func (l *login) digestOf(password string) digest {
	buffer := make([]byte, 0, len(l.salt)+maxPassword)
	return sha256.Sum256(append(append(buffer, l.salt[:]...), password...))
}

func (d *digest) is(other digest) bool {
	return d != nil && subtle.ConstantTimeCompare(d[:], other[:]) == 1
}

// isLogin reports whether a token has the form "user:password".
func isLogin(token string) bool { return strings.Contains(token, ":") }

// remembered returns the user whose token this is, if it has been checked before, or else nil.
func (u *Users) remembered(token string) *user {
	name, password, _ := strings.Cut(token, ":")
	if known := u.table().users[name]; known != nil && known.right.Load().is(known.digestOf(password)) {
		return known
	}
	return nil
}

// logIn returns the login that a token proves, if any. It fails unless there is one, and the lease covers the call.
func (u *Users) logIn(c *Call, token string) (*login, error) {
	name, password, _ := strings.Cut(token, ":")
	l, err := u.check(c, name, password)
	if l == nil && err == nil {
		u.refresh(c)
		l, err = u.check(c, name, password)
	}
	switch {
	case err != nil:
		return nil, err
	case l == nil:
		return nil, auth.ErrStranger
	}
	return l, u.confirm(c)
}

// check returns a user's login if the cached catalog has that password for it, and otherwise nil.
func (u *Users) check(ctx context.Context, name, password string) (*login, error) {
	known := u.table().users[name]
	if known == nil || len(password) > maxPassword {
		return nil, nil
	}
	l, given := known.login, known.digestOf(password)
	if l.right.Load().is(given) {
		return l, nil
	}
	err := holding(ctx, l.turn, func() error {
		if l.right.Load().is(given) || l.lastWrong.Load().is(given) {
			return nil
		}
		// Bcrypt runs for a wrong password even if the right one is known, or guesses would be quick.
		matches, err := u.passwords.matches(ctx, l.hash, password)
		if matches {
			l.right.Store(&given)
		} else if err == nil {
			l.lastWrong.Store(&given)
		}
		return err
	})
	if err != nil || !l.right.Load().is(given) {
		return nil, err
	}
	return l, nil
}

// HashPassword returns what the catalog keeps of a new password.
func (u *Users) HashPassword(ctx context.Context, password string) (string, error) {
	if len(password) < minPassword || len(password) > maxPassword {
		return "", failure.Invalid.Errorf("a password must have %d to %d bytes", minPassword, maxPassword)
	}
	var hash []byte
	err := holding(ctx, u.passwords, func() (err error) {
		hash, err = bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
		return err
	})
	return string(hash), err
}

// CheckPassword fails unless a hash is that of a password.
func (u *Users) CheckPassword(ctx context.Context, hash, password string) error {
	matches, err := u.passwords.matches(ctx, hash, password)
	if err == nil && (!matches || len(password) > maxPassword) {
		return failure.Denied.Errorf("the old password is wrong")
	}
	return err
}

// hasher lets bcrypt take one core, however many callers there are.
type hasher chan struct{}

func newHasher() hasher { return make(hasher, 1) }

func (h hasher) matches(ctx context.Context, hash, password string) (matches bool, _ error) {
	err := holding(ctx, h, func() error {
		matches = bcrypt.CompareHashAndPassword([]byte(hash), []byte(password)) == nil
		return nil
	})
	return matches, err
}

// holding runs f with a semaphore.
func holding(ctx context.Context, semaphore chan struct{}, f func() error) error {
	select {
	case semaphore <- struct{}{}:
		defer func() { <-semaphore }()
		return f()
	case <-ctx.Done():
		return failure.Unavailable.Errorf("the call ended while it waited for its password to be checked: %v", ctx.Err())
	}
}
