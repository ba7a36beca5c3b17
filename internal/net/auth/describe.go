package auth

import (
	"context"
	"fmt"
	"net"
)

// DescribeCaller names a caller for a lasting record, by its address and the number that Guard.Identify gave its token.
// That is the token's place in the file of tokens, so it reveals nothing of the token.
func DescribeCaller(token int, address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	if token == 0 {
		return address
	}
	return fmt.Sprintf("token %d at %s", token, address)
}

type descriptionKey struct{}

// WithCaller returns a context that carries a result of DescribeCaller.
func WithCaller(ctx context.Context, description string) context.Context {
	return context.WithValue(ctx, descriptionKey{}, description)
}

// CallerOf returns what WithCaller was given, or "".
func CallerOf(ctx context.Context) string {
	description, _ := ctx.Value(descriptionKey{}).(string)
	return description
}
