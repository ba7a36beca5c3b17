package auth

import (
	"context"
	"net"
)

// At names a caller for a lasting record, by its token's name and its address. It reveals nothing of the token.
func (h Holder) At(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	if h.Name == "" {
		return address
	}
	return h.Name + " at " + address
}

type descriptionKey struct{}

// WithCaller returns a context that carries a result of Holder.At.
func WithCaller(ctx context.Context, description string) context.Context {
	return context.WithValue(ctx, descriptionKey{}, description)
}

// CallerOf returns what WithCaller was given, or "".
func CallerOf(ctx context.Context) string {
	description, _ := ctx.Value(descriptionKey{}).(string)
	return description
}
