// Package ops is the layer that every operation passes, whether it came by gRPC, by REST or on the status port.
// An entry point decodes its protocol into a Call. The layer admits it, charges it, authorizes it, records it and runs it.
//
// Invariant: no route is served without a rule in table.go, and nothing here knows a wire format or an SDK.
package ops

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/storage/audit"
)

// Layer is one port's way into the cluster. The zero value lets everybody do anything, and records nothing.
type Layer struct {
	Guard *auth.Guard
	Audit *audit.Recorder
	Users *Users // or nil, if the port takes only tokens
	Meter *Meter // or nil, if the port has no quotas
}

// Run authorizes and performs a call that has been admitted and decoded. Ctx is the call, or is derived from it.
// Describe returns an action's request for the audit log. It is nil if this request only asks for a setting.
func (l *Layer) Run(ctx context.Context, describe func() string, perform func(context.Context) error) error {
	c := From(ctx)
	if err := l.authorize(c); err != nil {
		return err
	}
	if !c.Op.Attributed() {
		return perform(ctx)
	}
	caller := c.Caller()
	ctx, err := audit.WithReason(auth.WithCaller(ctx, caller), c.Reasons...)
	if err != nil {
		return err
	}
	if !c.Op.Action || describe == nil || l.Audit == nil {
		return perform(ctx)
	}
	event := audit.Event{Caller: caller, Action: c.Op.Name, Reason: audit.ReasonOf(ctx), Detail: describe()}
	if c.Collection != "" {
		event.Collection = c.FullName(c.Collection)
	}
	if c.Alias != "" {
		event.Alias = c.FullName(c.Alias)
	}
	if c.Op.Command {
		return l.Audit.DoPatiently(ctx, event, func() error { return perform(ctx) })
	}
	return l.Audit.Do(ctx, event, func() error { return perform(ctx) })
}

// Attributed reports whether the gateway is told who is calling, and why. Reads and inserts are spared the cost.
func (op *Op) Attributed() bool { return op.Command || op.Changes && op.Kind != admission.Insert }

// Require serves next to the requests that are admitted to op. Their contexts are their calls.
func (l *Layer) Require(op *Op, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := &Call{Context: r.Context(), Op: op, Opened: time.Now(), Peer: Address(r.RemoteAddr)}
		switch err := l.Admit(c, auth.TokenOf(r)); {
		case err == nil:
			next.ServeHTTP(w, r.WithContext(c))
		case errors.Is(err, auth.ErrStranger):
			w.Header().Set("WWW-Authenticate", `Basic realm="Tidewater: any name, and a token as the password"`)
			http.Error(w, err.Error(), http.StatusUnauthorized)
		default:
			http.Error(w, err.Error(), http.StatusForbidden)
		}
	})
}
