package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

func TestForcingALaggingReplicaKeepsSealedAndUnsealedBans(t *testing.T) {
	s, ctx := startLagging(t, true), t.Context()
	indexer := s.WithRole("index")[0]
	s.launch(indexer)
	id, err := s.c.Ban(ctx, "sealed", 2, 8)
	s.check(err)
	s.check(s.c.Flush(ctx))
	s.WithRole("meta")[0].Kill() // No seal is even begun from now on.
	_, err = s.c.Ban(ctx, "only in the logs and the gateway", 3)
	s.check(err)
	s.check(s.c.Unban(ctx, "appeal", id, 8))
	s.leader.Kill()
	s.complete.Kill()
	s.launch(s.WithRole("meta")[0], s.lagging, s.spare())
	s.run("force-recover", "--accept-data-loss")
	s.expectBanned(s.c, 2, 3)
	_, err = s.c.Insert(ctx, row(8, 1))
	s.check(err)
	s.expect("listings", rows{4: 0, 8: 1})
}

func TestAShardWithUnreadableBansTakesDeletesButNoRows(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a write to time out")
	}
	t.Parallel()
	s, ctx := start(t, local.Options{Stream: 3, Query: 1, Index: 1}), t.Context()
	_, err := s.create("listings").Ban(ctx, "counterfeit", 1)
	s.check(err)
	s.check(s.client.Drop(ctx, "listings"))
	files, err := filepath.Glob(filepath.Join(s.Dir, "store", "bans", "listings", "*.[ab]"))
	s.check(err)
	good, err := os.ReadFile(files[0])
	s.check(err)
	for _, file := range files {
		s.check(os.Truncate(file, 20))
	}

	c, err := client.Create[int64](ctx, s.client, client.Spec{Name: "listings", Dim: 4, Shards: 1})
	s.check(err)
	if _, err := c.Insert(ctx, row(1, 1)); err == nil || !strings.Contains(err.Error(), "read its bans") {
		t.Fatalf("a write gave %v", err)
	}
	s.refuses("bans_unreadable", "status")
	_, err = c.Ban(ctx, "stolen", 2)
	s.check(err)

	s.check(os.WriteFile(files[1], good, 0o644))
	s.awaitReady(s.Nodes...)
	s.expectBanned(c, 1, 2)
}
