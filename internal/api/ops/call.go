package ops

import (
	"cmp"
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Call is one request, as every entry point decodes it. It is the context in which the request runs, so
// code that has only a context finds it with From.
//
// A nil *Call is the cluster's own work, in the default database. It has no limits.
type Call struct {
	context.Context
	Op        *Op
	Opened    time.Time // when its headers had arrived
	Peer      Peer
	Principal Principal // set by Layer.Admit
	Target
	// Reasons are those that the caller gives for its deletes, or for its action.
	Reasons []string

	account
}

// Peer is the other end of a call.
type Peer interface {
	// Address may allocate, so it is asked for only when a call is to be recorded.
	Address() string
}

// Address is a Peer whose address is at hand.
type Address string

// Address implements Peer.
func (a Address) Address() string { return string(a) }

// Principal is who makes a call: the holder of a token, or else a user, who has no level.
type Principal struct {
	auth.Holder
	login *login // nil unless it is a user
}

// Known reports whether the principal has shown valid credentials, even if they do not allow its call.
func (p Principal) Known() bool { return p.Level != 0 || p.login != nil }

// User returns the user's name, or "" for a token.
func (p Principal) User() string {
	if p.login == nil {
		return ""
	}
	return p.login.name
}

// Target is what a request names. Any part may be empty.
type Target struct {
	Database          string
	Collection, Alias string // within the database
}

type callKey struct{}

// Value implements context.Context.
func (c *Call) Value(key any) any {
	switch key.(type) {
	case callKey:
		return c
	case admission.ClaimKey:
		return &c.Claim
	}
	return c.Context.Value(key)
}

// From returns the call that a context belongs to, or nil.
func From(ctx context.Context) *Call {
	c, _ := ctx.Value(callKey{}).(*Call)
	return c
}

// Caller names the principal and its address, for a lasting record.
func (c *Call) Caller() string {
	if c == nil {
		return ""
	}
	return c.Principal.At(c.Peer.Address())
}

// DatabaseName returns the database in which the call's names are looked up.
func (c *Call) DatabaseName() string {
	if c == nil {
		return catalog.DefaultDatabase
	}
	return cmp.Or(c.Database, catalog.DefaultDatabase)
}

// FullName returns the name by which the catalog knows a collection or an alias of the call's database.
func (c *Call) FullName(name string) string { return catalog.JoinName(c.DatabaseName(), name) }
