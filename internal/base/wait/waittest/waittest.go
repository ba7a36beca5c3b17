// Package waittest lets a test wait on a condition instead of a guess at its time.
package waittest

import (
	"testing"
	"time"
)

// patience is far longer than anything should take, even on a busy machine.
const patience = time.Minute

// Until returns once done does, and ends the test if that never comes. It looks often at
// first, and then seldom enough to leave a slow machine to the work.
func Until(t testing.TB, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(min(time.Millisecond+time.Since(began)/100, 20*time.Millisecond)) {
		if time.Since(began) > patience {
			t.Fatal("gave up waiting for", what)
		}
	}
}
