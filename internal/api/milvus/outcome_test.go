package milvus

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// settledInsert makes one attempt at validInsert, and returns the error that its endpoint would report.
func settledInsert(ctx context.Context, s *server) error {
	c := newCall(ctx, s, "Insert")
	defer c.release()
	c.Request.Use(&s.budgets.Results)
	_, err := s.insert(c, validInsert(nil))
	return c.settle(err)
}

func requireOutcome(t *testing.T, what string, err error, want string) {
	t.Helper()
	if err == nil || statusOf(err, true).ExtraInfo["outcome"] != want {
		t.Errorf("%s gave %v, want the outcome %s", what, err, want)
	}
}

// Bug 2084.
func TestACallWithARetryIDIsRefusedOnlyAtItsFirstAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newStub(t)
		g.onWrite = func(gateway.Mutation) error { return failure.Unavailable }
		python, goSDK := sdkCall(t, s, sdkretry.Python), sdkCall(t, s, sdkretry.Go)
		id := []string{"client-request-id", newRetryID()}
		check := func(what string, ctx context.Context, want string) {
			t.Helper()
			requireOutcome(t, what, settledInsert(ctx, s), want)
			requireOutcome(t, what+", unread", newCall(ctx, s, "Insert").settle(failure.Overloaded), want)
		}
		check("pymilvus's first attempt", python(0, id...), "refused")
		check("Go's first attempt", goSDK(0, id...), "refused")
		check("a stub's first attempt", incoming(t, id...), "refused")
		time.Sleep(protocol.FirstBackoff)
		check("pymilvus's retry", python(0, id...), "unknown")
		check("Go's retry", goSDK(0, append(id, "x-retry-attempty", "1")...), "unknown")
		time.Sleep(time.Second)
		requireOutcome(t, "an application's retry", settledInsert(incoming(t, id...), s), "unknown")
	})
}

// Bug 2085.
func TestAConditionalWriteThatMeetsABanMayHaveApplied(t *testing.T) {
	g, s := newStub(t)
	g.onWrite = func(gateway.Mutation) error {
		return failure.Invalid.Errorf("%w", &shardclient.BannedError{Keys: []schema.Key{{Int: 1}}})
	}
	condition := []string{"client-request-id", "if_unchanged_since:7"}
	err := settledInsert(sdkCall(t, s, sdkretry.Python)(0, condition...), s)
	requireOutcome(t, "pymilvus", err, "unknown")
	if keys := statusOf(err, true).ExtraInfo[infoBannedKeys]; keys != "[1]" {
		t.Errorf("the banned keys are %q", keys)
	}
	requireOutcome(t, "Go's first attempt", settledInsert(sdkCall(t, s, sdkretry.Go)(0, condition...), s), "refused")
	requireOutcome(t, "a stub", settledInsert(incoming(t, condition...), s), "refused")
}

// changedStub fails the condition of every key.
type changedStub struct{ *stub }

func (changedStub) WriteIf(_ context.Context, _ catalog.ID, m gateway.Mutation, _ protocol.Condition) (hlc.Timestamp, []schema.Key, error) {
	return snapshotTime, m.Rows.Keys, nil
}

// Bug 2086. That SDK sends no identifier once it has a request ID.
func TestAConditionalWriteOfPymilvus24MayHaveChangedItsOwnKeys(t *testing.T) {
	g, s := newStub(t)
	s.gateway = changedStub{g}
	ctx := incoming(t, "user-agent", "grpc-python/1.60", "client_request_id", "if_unchanged_since:7")
	requireOutcome(t, "pymilvus 2.4", settledInsert(ctx, s), "unknown")
	requireOutcome(t, "a stub", settledInsert(incoming(t, "client-request-id", "if_unchanged_since:7"), s), "refused")
}
