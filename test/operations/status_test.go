package operations

import (
	"strings"
	"testing"
)

// Bug 856.
func TestStatusTellsASlowDiskFromAStalledShard(t *testing.T) {
	t.Parallel()
	options := small
	options.Env = []string{"TIDEWATER_FAILPOINTS=1"}
	s := start(t, options)
	c := s.create("a")
	s.fill(c, 10)
	stream := s.WithRole("stream")[0]

	s.setFailpoint(stream, "log/sync", "sleep 600ms")
	for key := range int64(3) {
		s.delete("a", key)
		for range 5 {
			s.run("status")
		}
	}

	s.setFailpoint(stream, "log/sync", "sleep 1m")
	s.until(patience, func() []string {
		if out, err := s.try("status"); err == nil || !strings.Contains(out, "shard a/0 is stalled") {
			return []string{"a report of the stall"}
		}
		return nil
	})
	stream.Kill() // It could not stop until its sync had ended.
}
