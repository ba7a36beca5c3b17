package model_test

import (
	"context"
	"io/fs"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

func TestTextNodesAnswerInPlaceOfQueryNodes(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 2, Index: 1, Gateways: 1, Text: 2, Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	queryNodes, textNodes := nodes.WithRole("query"), nodes.WithRole("text")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	shop := newTextShop(t, nodes)
	shop.list(ctx, 0, 3000)
	must(t, shop.Flush(ctx))

	// expect compares a search by each field with brute force. It repeats one that fails, but accepts no wrong answer.
	expect := func(when string) {
		t.Helper()
		for n := range int64(4) {
			q := shop.query(n)
			for field, want := range map[*client.Target][]int64{
				new(client.ByText("words", q.title)):       shop.bestByWords(q, 10),
				new(client.ByVector("meaning", q.meaning)): shop.bestByMeaning(q, 10),
			} {
				got := keysOfHits(persist(ctx, func() (client.Result[int64], error) {
					return shop.SearchField(ctx, *field, 10, client.Options{Level: client.Session, Exact: true})
				}))
				if !reflect.DeepEqual(got, want) {
					t.Fatalf("%s, a search for %v found %v, want %v", when, *field, got, want)
				}
			}
		}
	}
	setQueryReads := func(action string) {
		for _, n := range queryNodes {
			setFailpoint(t, n, "query/read", action)
		}
	}

	setQueryReads("fail")
	expect("with the query nodes refusing every read")
	shop.takeDown(ctx, shop.bestByWords(shop.query(0), 5)...)
	shop.takeDown(ctx, shop.bestByMeaning(shop.query(1), 5)...)
	shop.list(ctx, 2900, 3200)
	expect("before the changes are sealed")
	must(t, shop.Flush(ctx))
	expect("after they are")
	for metric(t, `tidewater_query_rows{collection="shop",state="live"}`, textNodes...) != shop.liveRows() {
		must(t, wait.Sleep(ctx, 10*time.Millisecond))
	}
	expect("once the text nodes hold each live row once")

	setQueryReads("")
	for _, n := range textNodes {
		n.Signal(syscall.SIGSTOP)
	}
	shop.takeDown(ctx, shop.bestByWords(shop.query(2), 5)...)
	must(t, shop.Flush(ctx))
	expect("with the text nodes paused")
	for _, n := range textNodes {
		n.Signal(syscall.SIGCONT)
	}
	expect("as they wake up, a view behind")
	for _, n := range textNodes {
		n.Kill()
	}
	shop.takeDown(ctx, shop.bestByWords(shop.query(3), 5)...)
	expect("with the text nodes dead")

	for _, n := range textNodes {
		_ = filepath.WalkDir(filepath.Join(n.Dir, "text"), func(path string, _ fs.DirEntry, err error) error {
			if err == nil {
				t.Errorf("a text node has left %s, which nothing would erase", path)
			}
			return nil
		})
		must(t, nodes.Launch(n))
	}
	awaitReady(t, nodes)
	setQueryReads("fail")
	expect("from restarted text nodes alone")
	requireNoDuplicates(t, nodes.WithRole("gateway")...)
}
