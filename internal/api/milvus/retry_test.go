package milvus

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const day = 24 * time.Hour

// connectAt returns the identifier of an SDK whose clock has some reading.
func connectAt(ctx context.Context, callers *sdkretry.Tracker, kind sdkretry.SDK, clock time.Time) int64 {
	ctx = metadata.NewIncomingContext(ctx, metadata.Pairs("client-request-unixmsec", strconv.FormatInt(clock.UnixMilli(), 10)))
	return callers.Connect(ctx, map[sdkretry.SDK]string{sdkretry.Python: "Python", sdkretry.Node: "nodejs", sdkretry.Go: "GoMilvusClient"}[kind], "", "")
}

// sdkCall returns the context of an attempt by an SDK whose clock has been measured. It was sent some time ago.
func sdkCall(t *testing.T, s *server, kind sdkretry.SDK) func(delay time.Duration, pairs ...string) context.Context {
	ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{}})
	identifier := strconv.FormatInt(connectAt(ctx, &s.callers, kind, time.Now()), 10)
	return func(delay time.Duration, pairs ...string) context.Context {
		sent := strconv.FormatInt(time.Now().Add(-delay).UnixMilli(), 10)
		return metadata.NewIncomingContext(ctx, metadata.Pairs(append(pairs, "identifier", identifier, "client-request-unixmsec", sent)...))
	}
}

// conflicting makes a stub's shards supersede every write that may be resent or late.
func conflicting(m gateway.Mutation) error {
	if !m.Retry.ResentSince.IsZero() || m.Retry.Late {
		return failure.Invalid.Errorf("%w", shardclient.ErrSuperseded)
	}
	return nil
}

func pymilvusResends(err error) bool {
	return errors.Is(err, errSentBack) || err != nil && statusOf(err, true).Code == milvusCodes[failure.Overloaded].code
}

// playPymilvus makes a call that has already lost some attempts, and sleeps for longer than it must.
func playPymilvus(t *testing.T, s *server, lost int, delay time.Duration) error {
	attempt := sdkCall(t, s, sdkretry.Python)
	for failures := lost + 1; ; failures++ {
		err := settledInsert(attempt(0), s)
		if !pymilvusResends(err) {
			return err
		}
		time.Sleep(protocol.Backoff(failures) + delay)
	}
}

func TestBackoffTellsARetryFromANewCall(t *testing.T) {
	for name, c := range map[string]struct {
		lost    int           // attempts that the gateway never saw
		delay   time.Duration // added to each sleep
		applied bool
	}{
		"a new call":            {0, 0, true},
		"a new call, very slow": {0, time.Second, true},
		"a retry":               {1, 0, false},
		"a retry, slow":         {1, 100 * time.Millisecond, false},
		"a tenth retry":         {10, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newStub(t)
			g.onWrite = conflicting
			err := playPymilvus(t, s, c.lost, c.delay)
			if c.applied && err != nil || !c.applied && failure.CodeOf(err) != failure.Unknown {
				t.Errorf("%s ended with %v", name, err)
			}
		})
	}
}

// Bug 155. Each attempt takes 3 s to upload, which is no part of its sleep.
func TestTheUploadOfABatchDoesNotCountAsItsSleep(t *testing.T) {
	for lost := range 3 {
		synctest.Test(t, func(t *testing.T) {
			g, s := newStub(t)
			g.onWrite = conflicting
			attempt, err := sdkCall(t, s, sdkretry.Python), errSentBack
			for failures := lost + 1; pymilvusResends(err); failures++ {
				c := newCall(t.Context(), s, "Insert")
				defer c.limit(attempt(0), maxCallTime)()
				c.Request.Use(&s.budgets.Results)
				time.Sleep(3 * time.Second)
				_, err = s.insert(c, validInsert(nil))
				c.release()
				time.Sleep(protocol.Backoff(failures))
			}
			if (err == nil) != (lost == 0) {
				t.Errorf("a call that had lost %d attempts ended with %v", lost, err)
			}
		})
	}
}

// Bug 154.
func TestAGoRetryIsDatedByItsClientsConnect(t *testing.T) {
	for _, age := range []time.Duration{0, 23 * time.Hour, 400 * day} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newStub(t)
			var since hlc.Timestamp
			g.onWrite = func(m gateway.Mutation) error { since = m.Retry.GapsSince; return nil }
			attempt, connected := sdkCall(t, s, sdkretry.Go), time.Now()
			time.Sleep(age)
			_, err := s.insert(attempt(0, "x-retry-attempty", "1"), validInsert(nil))
			if early := connected.Sub(since.Time()); err != nil || early <= 0 || early > day+time.Hour {
				t.Errorf("after %v, gaps count from %v before the Connect: %v", age, early, err)
			}
			ofInsert := since
			_, err = s.delete(attempt(0, "x-retry-attempty", "1"), &milvuspb.DeleteRequest{CollectionName: "items", Expr: "id in [1]"})
			if err != nil || since != ofInsert {
				t.Errorf("for a delete, gaps count from %v: %v", since, err)
			}
			if _, err := s.insert(attempt(0), validInsert(nil)); err != nil || since != 0 {
				t.Errorf("for a first attempt, gaps count from %v: %v", since, err)
			}
		})
	}
}

// Bug 32. Two threads resend the same write. The second is first seen while the first sleeps between two later rounds.
func TestARetryDoesNotPassForATwinThatIsAsleep(t *testing.T) {
	for _, kind := range []string{"insert", "rate-limited insert", "delete"} {
		t.Run(kind, func(t *testing.T) {
			for gap := 5 * time.Millisecond; gap < 4*time.Second; gap += gap / 2 {
				synctest.Test(t, func(t *testing.T) { resendTwice(t, kind, gap) })
			}
		})
	}
}

// resendTwice plays two retries of the same write, and fails if either applies.
func resendTwice(t *testing.T, kind string, gap time.Duration) {
	g, s := newStub(t)
	attempt, limitEnds := sdkCall(t, s, sdkretry.Python), time.Now().Add(gap+time.Second)
	g.onWrite = func(m gateway.Mutation) error {
		if kind == "rate-limited insert" && time.Now().Before(limitEnds) {
			return failure.Overloaded
		}
		err := conflicting(m)
		if err == nil && !m.Confirm {
			t.Errorf("with a gap of %v, a resent %s applied", gap, kind)
		}
		return err
	}
	sentBack := func() bool {
		if kind == "delete" {
			_, err := s.delete(attempt(0), &milvuspb.DeleteRequest{CollectionName: "items", Expr: "id in [1]"})
			return errors.Is(err, errSentBack)
		}
		_, err := s.insert(attempt(0), validInsert(nil))
		return pymilvusResends(err)
	}
	resend := func() {
		for failures := 2; sentBack(); failures++ {
			time.Sleep(protocol.Backoff(failures))
		}
	}
	var first sync.WaitGroup
	first.Go(resend)
	time.Sleep(gap)
	resend()
	first.Wait()
}

func TestANewCallThatMetOverloadCanStillShowThatItIsNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newStub(t)
		writes := 0
		g.onWrite = func(m gateway.Mutation) error {
			if writes++; writes <= 3 {
				return failure.Overloaded
			}
			return conflicting(m)
		}
		if err := playPymilvus(t, s, 0, 0); err != nil {
			t.Error(err)
		}
	})
}

func TestOnlyACallWithNoOtherAttemptIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, s := newStub(t)
		g.onWrite = func(gateway.Mutation) error { return failure.Unavailable }
		insert := func(ctx context.Context) error { return settledInsert(ctx, s) }
		for name, c := range map[string]struct {
			err  error
			want string
		}{
			"a new pymilvus call":      {playPymilvus(t, s, 0, 0), "refused"},
			"a pymilvus retry":         {playPymilvus(t, s, 1, 0), "unknown"},
			"a new Go call":            {insert(sdkCall(t, s, sdkretry.Go)(0)), "refused"},
			"a Go retry":               {insert(sdkCall(t, s, sdkretry.Go)(0, "x-retry-attempty", "1")), "unknown"},
			"a new Node call":          {insert(sdkCall(t, s, sdkretry.Node)(0)), "refused"},
			"a Node retry":             {insert(sdkCall(t, s, sdkretry.Node)(20 * time.Millisecond)), "unknown"},
			"an unread pymilvus write": {newCall(sdkCall(t, s, sdkretry.Python)(0), s, "Insert").settle(failure.Overloaded), "unknown"},
			"any other client's":       {insert(t.Context()), "refused"},
		} {
			if got := statusOf(c.err, true).ExtraInfo["outcome"]; got != c.want {
				t.Errorf("%s: the outcome is %s, want %s: %v", name, got, c.want, c.err)
			}
		}
	})
}

// The link has been slow for so long that the client's clock seems slow instead.
func TestALateAttemptAppliesOnlyIfItsSDKSendsItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 1500 * time.Millisecond
		g, s := newStub(t)
		attempt := sdkCall(t, s, sdkretry.Go)
		for range 3 {
			s.insert(attempt(delay), validInsert(nil))
			time.Sleep(sdkretry.StepAfter)
		}
		g.onWrite = conflicting
		if _, err := s.insert(attempt(delay), validInsert(nil)); !errors.Is(err, errResend) {
			t.Errorf("the late attempt ended with %v", err)
		}
		time.Sleep(goBackoff)
		if _, err := s.insert(attempt(delay, "x-retry-attempty", "1"), validInsert(nil)); err != nil {
			t.Errorf("the attempt that came back ended with %v", err)
		}
	})
}

// Bug 251. Its attempts are identical, so one that was held up longer would pass for the answer to a challenge.
func TestALateNodeAttemptThatConflictsNeverApplies(t *testing.T) {
	for _, lateBefore := range []int{0, 3} {
		synctest.Test(t, func(t *testing.T) {
			const delay = 1500 * time.Millisecond
			g, s := newStub(t)
			attempt := sdkCall(t, s, sdkretry.Node)
			for range lateBefore {
				s.insert(attempt(delay), validInsert(nil))
				time.Sleep(sdkretry.StepAfter)
			}
			g.onWrite = conflicting
			call := attempt(delay)
			for i := range 4 {
				if _, err := s.insert(call, validInsert(nil)); !errors.Is(err, failure.Unknown) {
					t.Errorf("after %d late calls, attempt %d ended with %v", lateBefore, i, err)
				}
				time.Sleep(400 * time.Millisecond)
			}
		})
	}
}

func TestARetryThatIsHeldUpMayBeOlderByAsMuch(t *testing.T) {
	_, s := newStub(t)
	ctx, cancel := context.WithTimeout(sdkCall(t, s, sdkretry.Python)(time.Minute), time.Minute)
	defer cancel()
	call, _ := s.beginWrite(ctx)
	if age := time.Since(call.WorstCase().ResentSince); age < 2*time.Minute {
		t.Errorf("its call is taken to be at most %v old", age)
	}
}

// unreadable is a gateway whose query nodes are all down.
type unreadable struct{ *stub }

func (unreadable) Read(context.Context, catalog.ID, gateway.Query) (gateway.Answer, error) {
	return gateway.Answer{}, failure.Unavailable
}

func TestAResentDeleteIsNotRepeatedIfItsRowsCannotBeRead(t *testing.T) {
	g, s := newStub(t)
	s.gateway = unreadable{g}
	g.onWrite = func(m gateway.Mutation) error {
		if m.Retry.ResentSince.IsZero() {
			t.Error("the delete was repeated, though its key may have been inserted again")
		}
		return shardclient.ErrSuperseded
	}
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("x-retry-attempty", "1"))
	_, err := s.delete(ctx, &milvuspb.DeleteRequest{CollectionName: g.catalog.Collections[0].Name, Expr: "id in [1]"})
	if !errors.Is(err, failure.Unknown) {
		t.Errorf("the delete ended with %v, want an unknown outcome", err)
	}
}

func TestAResentDeleteWhoseRowsAreGoneDeletesNothing(t *testing.T) {
	g, s := newStub(t)
	g.onWrite = func(m gateway.Mutation) error {
		err := conflicting(m)
		if err == nil && len(m.Deletes) > 0 {
			t.Error("the delete was repeated, though its key may have been inserted since the read")
		}
		return err
	}
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("x-retry-attempty", "1"))
	result, err := s.delete(ctx, &milvuspb.DeleteRequest{CollectionName: g.catalog.Collections[0].Name, Expr: "id in [1]"})
	if err != nil || result.DeleteCnt != 1 {
		t.Errorf("the delete ended with %v, %v", result, err)
	}
}

func TestAClearedCallMayRepeatAnotherUnlessPartOfItHasApplied(t *testing.T) {
	for _, conflict := range []failure.Code{failure.Invalid, failure.Unknown} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newStub(t)
			var last shardclient.Retry
			g.onWrite = func(m gateway.Mutation) error {
				last = m.Retry
				if conflicting(m) != nil {
					return conflict.Errorf("%w", shardclient.ErrSuperseded)
				}
				return nil
			}
			if err := playPymilvus(t, s, 0, 0); err != nil || last.New != (conflict == failure.Invalid) {
				t.Errorf("after the outcome %q, the new call is guarded as %+v: %v", conflict, last, err)
			}
		})
	}
}

// Bug 148. One shard applied its part, and another had a conflict. The first must not be asked to apply it again.
func TestAPromptCallFinishesItsPartialWriteUnderTheSameName(t *testing.T) {
	for delay, same := range map[time.Duration]bool{0: true, time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newStub(t)
			var names [][16]byte
			g.onWrite = func(m gateway.Mutation) error {
				names = append(names, m.Retry.Name)
				if conflicting(m) != nil {
					return failure.Unknown.Errorf("%w", shardclient.ErrSuperseded)
				}
				return nil
			}
			err := playPymilvus(t, s, 0, delay)
			if err != nil || names[0] == [16]byte{} || (names[0] == names[len(names)-1]) != same {
				t.Errorf("with a delay of %v, the writes were named %x: %v", delay, names, err)
			}
		})
	}
}

// A proxy holds up two requests for equally long, which looks like a clock that was set back.
func TestANodeRequestThatIsAsLateAsTheLastIsStillLate(t *testing.T) {
	for delay, counts := range map[time.Duration]bool{350 * time.Millisecond: true, time.Hour: true, 25 * time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newStub(t)
			attempt := sdkCall(t, s, sdkretry.Node)
			s.insert(attempt(delay), validInsert(nil))
			time.Sleep(2 * sdkretry.StepAfter)
			var age time.Duration
			g.onWrite = func(m gateway.Mutation) error {
				age = time.Since(m.Retry.Earliest)
				return conflicting(m)
			}
			call := attempt(delay)
			for range 2 { // The first attempt is challenged. The second follows the SDK's sleep, with the same send time.
				s.insert(call, validInsert(nil))
				time.Sleep(20 * time.Millisecond)
			}
			if (age >= delay) != counts {
				t.Errorf("a request that is %v late is guarded for %v", delay, age)
			}
		})
	}
}

// Bug 133. The reply to this attempt can be lost too, and the next must find that the call has ended.
func TestALateDeleteByFilterThatMatchesNothingIsRecorded(t *testing.T) {
	g, s := newStub(t)
	ctx := sdkCall(t, s, sdkretry.Go)(time.Second, "x-retry-attempty", "1")
	_, err := s.delete(ctx, &milvuspb.DeleteRequest{CollectionName: g.catalog.Collections[0].Name, Expr: "n == 1"})
	if err != nil || g.mutation.Retry.Fingerprint == 0 {
		t.Errorf("the delete ended with %v, and last wrote %+v", err, g.mutation)
	}
}

// slowScans is a gateway whose reads take a second.
type slowScans struct{ *stub }

func (g slowScans) Read(ctx context.Context, id catalog.ID, q gateway.Query) (gateway.Answer, error) {
	time.Sleep(time.Second)
	return g.stub.Read(ctx, id, q)
}

// Bug 146. Once a retry has ended, its caller may insert rows that match, and the first attempt's scan may find them.
func TestADeleteByFilterStopsOnceItsRetryHasEnded(t *testing.T) {
	for _, retryEnded := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newStub(t)
			s.gateway, g.hits = slowScans{g}, oneHit("{}")
			ended, deleted := time.Now().Add(time.Second/2), false
			g.onWrite = func(m gateway.Mutation) error {
				if retryEnded && m.Retry.DryRun && m.Retry.Unkeyed && m.Retry.Fingerprint != 0 && m.Retry.Earliest.Before(ended) {
					return failure.Invalid.Errorf("%w", shardclient.ErrSuperseded)
				}
				deleted = deleted || len(m.Deletes) > 0
				return nil
			}
			_, err := s.delete(sdkCall(t, s, sdkretry.Go)(0), &milvuspb.DeleteRequest{CollectionName: g.catalog.Collections[0].Name, Expr: "n == 1"})
			if deleted == retryEnded || (err != nil) != retryEnded {
				t.Errorf("its retry had ended: %v; the row was deleted: %v; the error is %v", retryEnded, deleted, err)
			}
		})
	}
}

// Bug 284. The client connected through another gateway, so only its identifier says how wrong its clock is.
func TestAGatewayThatHasNotSeenANodeClientKnowsTheAgeOfItsCall(t *testing.T) {
	for _, skew := range []time.Duration{0, -time.Hour, time.Hour, -400 * day} {
		for _, age := range []time.Duration{50 * time.Millisecond, time.Hour, 6 * day} {
			synctest.Test(t, func(t *testing.T) {
				var elsewhere sdkretry.Tracker
				ctx, sent := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{}}), time.Now().Add(skew)
				identifier := connectAt(ctx, &elsewhere, sdkretry.Node, sent)
				time.Sleep(age)
				g, s := newStub(t)
				_, err := s.insert(metadata.NewIncomingContext(ctx, metadata.Pairs(
					"identifier", strconv.FormatInt(identifier, 10), "client-request-unixmsec", strconv.FormatInt(sent.UnixMilli(), 10),
				)), validInsert(nil))
				if since := g.mutation.Retry.ResentSince; err != nil || since.IsZero() != (age < time.Second) || !since.IsZero() && time.Since(since) != age {
					t.Errorf("with a clock that is off by %v, a call that is %v old is guarded from %v: %v", skew, age, since, err)
				}
			})
		}
	}
}
