package audit

import (
	"cmp"
	"context"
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
)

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

// MaxReason is the length of a delete's longest reason, in bytes. Every shard that the call reaches logs a copy.
const MaxReason = 256

type (
	actionKey struct{}
	reasonKey struct{}
)

// WithAction names the action of a context's deletes. The first name stands, since one action may be made of another.
func WithAction(ctx context.Context, action Action) context.Context {
	if ctx.Value(actionKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, actionKey{}, action)
}

// WithReason gives the reason for a context's deletes.
func WithReason(ctx context.Context, reason string) (context.Context, error) {
	if reason == "" {
		return ctx, nil
	}
	if len(reason) > MaxReason || !utf8.ValidString(reason) {
		return nil, failure.Invalid.Errorf("a delete's reason has up to %d bytes of UTF-8", MaxReason)
	}
	return context.WithValue(ctx, reasonKey{}, reason), nil
}

// ReasonOf returns what WithReason was given, or "".
func ReasonOf(ctx context.Context) string {
	reason, _ := ctx.Value(reasonKey{}).(string)
	return reason
}

// CauseOf returns the Cause of a caller's deletes under a context. Without a caller, they are the cluster's own.
func CauseOf(ctx context.Context, caller string) Cause {
	action, _ := ctx.Value(actionKey{}).(Action)
	return NewCause(cmp.Or(action, Delete), cmp.Or(caller, "the cluster"), ReasonOf(ctx))
}
