package milvus

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestAMarkedRetryDropsOnlyWhatIsOlderThanItsCall(t *testing.T) {
	for name, c := range map[string]struct {
		age            time.Duration // of the catalog
		dropped        []string
		retry, stopped bool
	}{
		"a new call": {0, []string{"items"}, false, false},
		"a new call, if drops have been forgotten": {0, manyNames(), false, false},
		"a retry":                                      {time.Second, []string{"items"}, true, true},
		"a retry, however old the drop":                {2 * sdkretry.UnknownAge, []string{"items"}, true, true},
		"a retry, if the name was never dropped":       {time.Second, []string{"other"}, true, false},
		"a retry, if its drop may have been forgotten": {time.Second, manyNames(), true, true},
		"a retry, however old the forgotten drops":     {2 * sdkretry.UnknownAge, manyNames(), true, true},
	} {
		g, s := newStub(t)
		ctx := t.Context()
		g.seen = time.Now().Add(-c.age)
		for _, name := range c.dropped {
			g.catalog.RecordDrop(name, 0)
		}
		if c.retry {
			ctx = metadata.NewIncomingContext(ctx, metadata.Pairs("x-retry-attempty", "1"))
		}
		_, err := s.dropCollection(ctx, &milvuspb.DropCollectionRequest{CollectionName: "items"})
		if c.stopped && !errors.Is(err, failure.Unknown) || !c.stopped && err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// With no timeout, pymilvus resends a call however long its machine was suspended or its connection hung.
// With one, it does so if it is suspended in the sleep before the retry.
func TestAPymilvusDropWithNoTimeoutMayBeOfAnyAge(t *testing.T) {
	for name, c := range map[string]struct {
		dropped []string
		timeout time.Duration
		lost    int // attempts
		applied bool
	}{
		"a retry":                               {[]string{"items"}, 0, 1, false},
		"a retry whose drop is forgotten":       {manyNames(), 0, 1, false},
		"a retry, if nothing was dropped":       {nil, 0, 1, true},
		"a retry that stalled past its timeout": {[]string{"items"}, time.Minute, 1, false},
		"a new call with a timeout":             {[]string{"items"}, time.Minute, 0, true},
		"a new call":                            {[]string{"items"}, 0, 0, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, s := newStub(t)
			g.seen = time.Now().Add(-2 * sdkretry.UnknownAge)
			for _, name := range c.dropped {
				g.catalog.RecordDrop(name, 0)
			}
			attempt := sdkCall(t, s, sdkretry.Python)
			drop := func() error {
				ctx := attempt(0)
				if c.timeout > 0 {
					limited, cancel := context.WithTimeout(ctx, c.timeout)
					defer cancel()
					ctx = limited
				}
				_, err := s.dropCollection(ctx, &milvuspb.DropCollectionRequest{CollectionName: "items"})
				return err
			}
			err := drop()
			for failures := c.lost + 1; pymilvusResends(err); failures++ {
				time.Sleep(protocol.Backoff(failures))
				err = drop()
			}
			if (err == nil) != c.applied {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

// manyNames returns "items", and then more names than the catalog lists drops of.
func manyNames() []string {
	names := []string{"items"}
	for i := range 300 {
		names = append(names, fmt.Sprint("scratch", i))
	}
	return names
}

// Node gives the calls of one millisecond the same identifier and send time.
func TestOneNodeCallIsNotTakenForAnother(t *testing.T) {
	_, s := newStub(t)
	ctx, def := sdkCall(t, s, sdkretry.Node)(0), &collection{Collection: &catalog.Collection{LastRemovals: map[catalog.Removal]catalog.Drop{}}}
	for _, c := range []struct {
		request  string
		repeated bool
	}{{"drop index a", false}, {"drop index b", false}, {"drop index b", true}} {
		var verdict error
		err := s.guardRemoval(ctx, c.request, func(attempt removal) error {
			verdict = attempt.record(def, catalog.IndexDrop)
			return verdict
		})
		if err != nil || errors.Is(verdict, errAlreadyApplied) != c.repeated {
			t.Errorf("%s: %v, %v", c.request, verdict, err)
		}
	}
}

func TestARemovalWithARetryIDAppliesOnce(t *testing.T) {
	_, s := newStub(t)
	def := &collection{Collection: &catalog.Collection{LastRemovals: map[catalog.Removal]catalog.Drop{}}}
	for _, c := range []struct {
		id       int
		repeated bool
	}{{1, false}, {2, false}, {2, true}} {
		id := fmt.Sprintf("tidewater-retry:%032x:%d", c.id, time.Now().Add(time.Minute).UnixMilli())
		var verdict error
		err := s.guardRemoval(metadata.NewIncomingContext(t.Context(), metadata.Pairs("client-request-id", id)), "drop index a", func(attempt removal) error {
			verdict = attempt.record(def, catalog.IndexDrop)
			return verdict
		})
		if err != nil || errors.Is(verdict, errAlreadyApplied) != c.repeated {
			t.Errorf("ID %d: %v, %v", c.id, verdict, err)
		}
	}
}
