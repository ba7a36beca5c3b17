package protocol

import (
	"os"
	"time"
)

// IdleAfter returns how long a collection goes unused before a read replica stops following its logs.
// A shard that no replica follows quiesces after a third as long again. See docs/design/idle-collections.md.
func IdleAfter() time.Duration {
	// TIDEWATER_IDLE_AFTER saves a test two minutes. It is unset because the first call to an idle collection must wait for
	// a barrier, and a short time makes logs trim often. Set it only in tests. See journal/log/idle-collections.md.
	if after, err := time.ParseDuration(os.Getenv("TIDEWATER_IDLE_AFTER")); err == nil {
		return after
	}
	return 90 * time.Second
}
