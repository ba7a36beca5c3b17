// Package portstest gives a test ports on which it will listen later, or again. Port 0
// will do only for a listener that stays open: any outgoing connection may get it next.
package portstest

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/net/ports"
)

// Take returns the first of n consecutive ports, which are the test's until it ends.
func Take(t testing.TB, n int) int {
	var claimed ports.Claims
	t.Cleanup(claimed.Release)
	return claimed.Take(n, func(int) bool { return false })
}

// Addr returns a loopback address that is the test's until it ends.
func Addr(t testing.TB) string { return ports.Loopback(Take(t, 1)) }
