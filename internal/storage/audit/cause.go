package audit

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// Action is the kind of call that deleted a key.
type Action string

// The actions. Their texts are stored, and shown to people.
const (
	Delete         Action = "delete"
	DeleteByFilter Action = "delete by filter"
	Ban            Action = "ban"
	Truncate       Action = "truncate"
	DropPartition  Action = "drop of a partition"
	DropCollection Action = "drop of the collection"
	Expiry         Action = "expiry"
	Restore        Action = "restore"
	Recovery       Action = "force-recover"
	// Switch is that of a row in a successor whose original had been taken down.
	Switch Action = "switch of a name"
	// Returned is that of a delete which a replica hands over when it returns after a forced recovery.
	Returned Action = "delete from a replaced log"
	// Held is that of a row in a restored copy, which is taking a name under which its key was taken down.
	Held Action = "hold for a name's takedown"
)

// TheCluster is the caller of the deletes that nobody asked for.
const TheCluster = "the cluster"

// FindsRows reports whether the action deletes only the keys of rows that it has read.
func (a Action) FindsRows() bool {
	return a == DeleteByFilter || a == Truncate || a == DropPartition || a == Expiry || a == Held
}

// Cause says who deleted some keys, how and why. It travels with the delete, and only a look-up takes it apart.
type Cause string

// NewCause returns a Cause. Only the reason may have a line break.
func NewCause(action Action, caller, reason string) Cause {
	return Cause(string(action) + "\n" + caller + "\n" + reason)
}

// parts is the reverse of NewCause. The empty Cause, which earlier releases logged, is a plain delete.
func (c Cause) parts() (action Action, caller, reason string) {
	first, rest, _ := strings.Cut(string(c), "\n")
	caller, reason, _ = strings.Cut(rest, "\n")
	return cmp.Or(Action(first), Delete), caller, reason
}

// As returns c with another action.
func (c Cause) As(action Action) Cause {
	_, caller, reason := c.parts()
	return NewCause(action, caller, reason)
}

// MaxReason is the length of a delete's longest reason, in bytes, which is that of a ban's. Every shard that the call reaches logs a copy.
const MaxReason = 1024

type (
	actionKey struct{}
	reasonKey struct{}
	causeKey  struct{}
)

// WithCause gives a context's deletes a Cause, whoever its caller is. It is for a call that finishes the work of another.
func WithCause(ctx context.Context, cause Cause) context.Context {
	return context.WithValue(ctx, causeKey{}, cause)
}

// WithAction names the action of a context's deletes. The first name stands, since one action may be made of another.
func WithAction(ctx context.Context, action Action) context.Context {
	if ctx.Value(actionKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, actionKey{}, action)
}

// WithReason adds to the reasons for a context's deletes. A call may give one in several places, and none is left out.
func WithReason(ctx context.Context, reasons ...string) (context.Context, error) {
	all, _ := ctx.Value(reasonKey{}).([]string)
	for _, reason := range reasons {
		if reason != "" && !slices.Contains(all, reason) {
			all = append(slices.Clip(all), reason)
		}
	}
	if len(all) == 0 {
		return ctx, nil
	}
	ctx = context.WithValue(ctx, reasonKey{}, all)
	switch reason := ReasonOf(ctx); {
	case len(reason) > MaxReason:
		return nil, failure.Invalid.Errorf("a reason may have up to %d bytes, and this one has %d", MaxReason, len(reason))
	case !utf8.ValidString(reason):
		return nil, failure.Invalid.Errorf("the reason is not UTF-8; if your client cannot send that in a header, " +
			"percent-encode it, and send the request ID reason-encoded:TEXT")
	}
	return ctx, nil
}

// ReasonOf returns what WithReason was given, or "".
func ReasonOf(ctx context.Context) string {
	all, _ := ctx.Value(reasonKey{}).([]string)
	return strings.Join(all, "; ")
}

// CauseOf returns the Cause of a caller's deletes under a context. Without a caller, they are the cluster's own.
func CauseOf(ctx context.Context, caller string) Cause {
	if cause, given := ctx.Value(causeKey{}).(Cause); given {
		return cause
	}
	action, _ := ctx.Value(actionKey{}).(Action)
	return NewCause(cmp.Or(action, Delete), cmp.Or(caller, TheCluster), ReasonOf(ctx))
}
