package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

type causeKey struct{}

// WithCause returns a context whose deletes are recorded with a cause, unless it has one already.
func WithCause(ctx context.Context, cause schema.DeleteCause) context.Context {
	if ctx.Value(causeKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, causeKey{}, cause)
}

func (g *Gateway) causeOf(ctx context.Context) schema.DeleteCause {
	if cause, set := ctx.Value(causeKey{}).(schema.DeleteCause); set && g.State.Catalog().Allows(compat.Attributed) {
		return cause
	}
	return schema.Takedown
}
