package auth

import (
	"cmp"
	"context"
	"net"
)

// Describe names a caller for a lasting record, by its token's name and its address. It reveals nothing of the token.
func (g *Guard) Describe(token, address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	switch {
	case g == nil:
		return address
	case token == "":
		return "no token at " + address
	}
	return cmp.Or(g.holderOf(token).name, "an unknown token") + " at " + address
}

type descriptionKey struct{}

// WithCaller returns a context that carries a result of Guard.Describe.
func WithCaller(ctx context.Context, description string) context.Context {
	return context.WithValue(ctx, descriptionKey{}, description)
}

// CallerOf returns what WithCaller was given, or "".
func CallerOf(ctx context.Context) string {
	description, _ := ctx.Value(descriptionKey{}).(string)
	return description
}
