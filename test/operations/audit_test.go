package operations

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

// audit runs the command of that name, which must give a complete answer.
func (s *site) audit(collection string, key any) (found admin.KeyAudit) {
	s.t.Helper()
	s.check(json.Unmarshal([]byte(s.run("audit", collection, fmt.Sprint(key), "--json")), &found))
	return found
}

// expectTakedowns takes each takedown as "action, caller, reason".
func (s *site) expectTakedowns(collection string, key any, want ...string) []admin.Takedown {
	s.t.Helper()
	var got []string
	takedowns := s.audit(collection, key).Takedowns
	for _, x := range takedowns {
		got = append(got, fmt.Sprintf("%s, %s, %s", x.Action, strings.TrimSuffix(x.Caller, " at 127.0.0.1"), x.Reason))
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("key %v of %s has the takedowns %q, not %q", key, collection, got, want)
	}
	return takedowns
}

// setTokens replaces every token but the operator's.
func (s *site) setTokens(lines string) {
	s.check(os.WriteFile(filepath.Join(s.Security, "tokens"), []byte("admin "+s.caller.Token+" operator\n"+lines), 0o600))
}

const moderatorToken = "the-moderators-own-token"

// addModerator gives the running cluster a named token, and returns a client that has it.
func (s *site) addModerator() *client.Client {
	s.setTokens("write " + moderatorToken + " moderation\n")
	c, err := client.DialTLS(s.caller.TLS, moderatorToken, s.Gateways...)
	s.check(err)
	s.t.Cleanup(func() { c.Close() })
	s.eventually("the new token works", func() bool { _, err := c.Databases(s.t.Context()); return err == nil })
	return c
}

func second[T any](_ T, err error) error { return err }

func TestTheAuditLogProvesEveryKindOfTakedown(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, local.Options{Stream: 1, Query: 1, Index: 1, ReadReplica: "remote"}), t.Context()
	moderator := s.addModerator()
	auctions, err := client.Create[int64](ctx, s.client, client.Spec{Name: "auctions", Dim: 4, TTL: time.Second})
	s.check(err)
	s.check(second(auctions.Insert(ctx, row(1, 0))))
	own, err := client.Create[string](ctx, s.client, client.Spec{Name: "listings", Dim: 4, Shards: 2})
	s.check(err)
	insert := func(c *client.Collection[string], keys ...string) {
		for _, key := range keys {
			s.check(second(c.Insert(ctx, client.Row[string]{Key: "secret " + key, Vector: row(0, 0).Vector, Fields: map[string]any{"seller": "secret " + key}})))
		}
	}
	insert(own, "key", "filter", "ban", "truncate")
	s.check(own.CreatePartition(ctx, "shoes"))
	insert(own.Partition("shoes"), "partition")
	s.check(own.Flush(ctx))

	c, err := client.Open[string](ctx, moderator, "listings")
	s.check(err)
	at, err := c.Delete(client.WithReason(client.WithReason(ctx, "replaced"), "contrefaçon"), "secret key")
	s.check(err)
	if got := s.expectTakedowns("listings", "secret key", "delete, moderation, contrefaçon")[0]; uint64(got.Timestamp) != uint64(at) {
		t.Errorf("the delete's timestamp was %d, not %d", at, got.Timestamp)
	}
	s.check(second(c.DeleteWhere(ctx, `seller == "secret filter"`)))
	s.expectTakedowns("listings", "secret filter", "delete by filter, moderation, ")
	s.check(second(c.Ban(ctx, "case 17", "secret ban")))
	s.run("unban", "listings", "secret ban", "--reason", "appeal upheld")
	s.expectTakedowns("listings", "secret ban", "ban, moderation, case 17")
	s.mentions(s.run("audit", "listings", "secret ban"), "Taken down by ban", `by operator at 127.0.0.1: "appeal upheld"`)
	s.check(own.DropPartition(client.WithReason(ctx, "偽物\n🚲"), "shoes"))
	s.expectTakedowns("listings", "secret partition", "drop of a partition, operator, 偽物\n🚲")
	s.expectTakedowns("listings", "secret truncate")
	s.check(s.client.Truncate(ctx, "listings"))
	s.expectTakedowns("listings", "secret truncate", "truncate, operator, ")
	s.refuses("no record of one", "audit", "lstings", "secret key")

	s.check(own.Compact(ctx))
	inStore := func(text string) []string {
		return slices.DeleteFunc(s.holding([]byte(text)), func(file string) bool { return !strings.HasPrefix(file, "/store/") })
	}
	awaitErasure := func(collection, key string) {
		s.until(patience, func() []string {
			if s.audit(collection, key).Takedowns[0].Erased.IsZero() {
				return []string{key}
			}
			return nil
		})
		if files := inStore(key); len(files) > 0 {
			t.Fatalf("%q is said to be erased, but is in %v", key, files)
		}
	}
	awaitErasure("listings", "secret key")

	insert(own, "drop")
	s.check(own.Flush(ctx))
	if len(inStore("secret drop")) == 0 {
		t.Fatal("the search of the store finds nothing even now, so it proves nothing")
	}
	s.check(s.client.Rename(ctx, "listings", "old"))
	s.expectTakedowns("old", "secret key", "delete, moderation, contrefaçon")
	s.check(s.client.Drop(client.WithReason(ctx, "closed"), "old"))
	s.expectTakedowns("old", "secret drop", "drop of the collection, operator, closed")
	s.expectTakedowns("old", "secret key", "delete, moderation, contrefaçon", "drop of the collection, operator, closed")
	s.create("listings") // with integer keys
	s.expectTakedowns("listings", "secret key", "delete, moderation, contrefaçon")
	awaitErasure("old", "secret drop")
	if files := inStore("secret "); len(files) > 0 {
		t.Errorf("keys or filters outlive their collection in %v", files)
	}

	s.eventually("the purge of the expired row", func() bool { return len(s.audit("auctions", 1).Takedowns) > 0 })
	s.expectTakedowns("auctions", 1, "expiry, the cluster, ")

	s.run("horizon")
	s.run("horizon", "100h")
	actions := s.run("audit-log")
	s.mentions(actions, `operator at 127.0.0.1  CreateCollection "listings" on gateway-1: succeeded`, "DropPartition", "RenameCollection")
	if strings.Count(actions, "horizon") != 1 {
		t.Error("setting the horizon should be on record, and asking for it should not")
	}
}

func TestAnAcknowledgedDeleteKeepsItsRecordWhenEveryNodeIsKilled(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, local.Options{Query: 1, Index: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}}), t.Context()
	c := s.create("listings")
	for _, n := range s.WithRole("stream") {
		s.setFailpoint(n, "seal/before", "fail")
	}
	s.check(second(c.Insert(ctx, row(5, 0), row(299_999, 0), row(1<<40, 0))))
	keys := make([]int64, 300_000) // so that each shard's part is staged
	for i := range keys {
		keys[i] = int64(i)
	}
	s.check(second(c.Delete(client.WithReason(ctx, "many"), keys...)))
	s.check(second(c.Delete(client.WithReason(ctx, "one"), 5)))
	if files, _ := filepath.Glob(filepath.Join(s.Dir, "store/audit/*/deletes")); len(files) > 0 {
		t.Fatal("set-up: the deletes have been sealed")
	}
	for _, n := range s.Nodes {
		n.Kill()
	}
	s.check(os.RemoveAll(s.WithRole("stream")[0].Dir))
	s.launch(s.Nodes...)
	s.awaitReady(s.Nodes...)
	s.eventually("the deletes are sealed", func() bool { return c.Flush(ctx) == nil })
	s.expectTakedowns("listings", 5, "delete, token 3, many", "delete, token 3, one")
	s.expectTakedowns("listings", len(keys)-1, "delete, token 3, many")
	s.expectTakedowns("listings", len(keys))

	// No seal ever has the last deletes before a drop.
	for _, n := range s.WithRole("stream") {
		s.setFailpoint(n, "seal/before", "fail")
	}
	s.check(second(c.Delete(ctx, 1<<40)))
	s.drop("listings")
	s.expectTakedowns("listings", 1<<40, "delete, token 3, ", "drop of the collection, token 3, ")
}

func TestTheAuditLogExpires(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out the shortest retention")
	}
	t.Parallel()
	s := start(t, local.Options{Stream: 1, Query: 1, Index: 1, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	c := s.create("listings")
	s.mentions(s.run("audit-log", "retention"), "2160h")
	s.run("audit-log", "retention", "10s")
	s.check(second(c.Insert(t.Context(), row(1, 0))))
	began := time.Now()
	s.check(second(c.Delete(t.Context(), 1)))
	s.check(c.Flush(t.Context()))
	s.setFailpoint(s.WithRole("meta")[0], "clock", "shift 8760h")
	s.until(patience, func() (left []string) {
		for _, x := range s.audit("listings", 1).Takedowns {
			left = append(left, string(x.Action))
		}
		return left
	})
	if kept := time.Since(began); kept < 10*time.Second { // A stall can only lengthen it.
		t.Errorf("the record was kept for only %v", kept)
	}
}

func TestTokensAndCertificatesChangeWithoutARestart(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Stream: 1, Query: 1, Index: 1})
	moderator := s.addModerator()
	c := s.create("listings")
	stop := s.churn(c, 100)
	if moderator.Drop(t.Context(), "listings") == nil {
		t.Fatal("a write token dropped a collection")
	}
	s.setTokens("")
	s.eventually("the revoked token fails on its open connection", func() bool { return second(moderator.Databases(t.Context())) != nil })

	s.check(auth.Create(s.Security, nil))
	renewed, err := auth.Open(s.Security)
	s.check(err)
	addresses := slices.Clone(s.Gateways)
	for _, n := range s.Nodes {
		addresses = append(addresses, n.Addr, strings.TrimSuffix(strings.TrimPrefix(n.StatusURL, "https://"), "/status"))
	}
	for _, address := range addresses {
		s.eventually(address+" shows the new certificate", func() bool {
			conn, err := tls.Dial("tcp", address, renewed.Peer())
			if err != nil {
				return false
			}
			defer conn.Close()
			return conn.ConnectionState().PeerCertificates[0].Equal(renewed.NodeCertificate().Leaf)
		})
	}
	stop()

	gateway := s.WithRole("gateway")[0]
	s.restartWith(gateway.Argv[0], gateway) // A node stores its counts once a minute, and as it stops.
	s.mentions(s.run("audit-log", "--rejected"), "moderation at 127.0.0.1  DropCollection on gateway-1: rejected", "an unknown token at 127.0.0.1  ListDatabases")
	if files := s.holding([]byte(moderatorToken), []byte(s.caller.Token)); len(files) > 0 {
		t.Errorf("tokens are in %v", files)
	}
}

func TestAnAliasKeepsTheTakedownsThatWereUnsealedAtItsSwitch(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, local.Options{Stream: 1, Query: 1, Index: 1, Env: []string{"TIDEWATER_SEAL=100000,1m"}}), t.Context()
	s.check(second(s.create("v1").Insert(ctx, row(7, 0))))
	s.create("v2")
	s.check(s.client.CreateAlias(ctx, "listings", "v1"))
	s.delete("listings", 7)
	s.eventually("the alias is switched", func() bool { return s.client.AlterAlias(ctx, "listings", "v2") == nil })
	if found := s.audit("listings", 7).Takedowns; len(found) != 1 {
		t.Errorf("the key has the takedowns %+v", found)
	}
}
