package security

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

const (
	grpcPath   = "/milvus.proto.milvus.MilvusService/"
	restPath   = "/v2/vectordb/"
	maxRequest = 64 << 20
)

// abused is a cluster on loopback, with an honest client of its collection "c".
type abused struct {
	*local.Cluster
	gateway *local.Node
	rows    *client.Collection[int64]
}

func TestNoCallerStopsTheOthers(t *testing.T) {
	a := &abused{Cluster: localtest.Start(t, local.Options{Meta: 1, Query: 1, Index: 1, Gateways: 1})}
	honest := must(client.Dial(a.Gateways...))
	defer honest.Close()
	a.gateway, a.rows = a.WithRole("gateway")[0], must(client.Create[int64](t.Context(), honest, client.Spec{Name: "c", Dim: 1}))

	t.Run("a foreign Host is refused", a.testHost)
	t.Run("unfinished headers are bounded", a.testHeaders)
	t.Run("decoding is bounded", a.testDecoding) // before anything else raises the gateway's peak
	t.Run("stalled requests block nobody", a.testStalls)
	t.Run("costly filters end with their callers", a.testCostlyFilters)
}

// requireService inserts a row, finds it, and deletes it along with many other keys.
func (a *abused) requireService(t *testing.T, keys int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := a.rows.Insert(ctx, client.Row[int64]{Key: -1, Vector: []float32{-1}}); err != nil {
		t.Fatal("insert: ", err)
	}
	if found, err := a.rows.Search(ctx, []float32{-1}, 1, client.Options{}); err != nil || len(found.Hits) != 1 {
		t.Fatal("search: ", found, err)
	}
	doomed := make([]int64, keys)
	for i := range doomed {
		doomed[i] = int64(-1 - i)
	}
	if _, err := a.rows.Delete(ctx, doomed...); err != nil {
		t.Fatal("delete: ", err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func awaitProblem(t *testing.T, n *local.Node, kind string) {
	t.Helper()
	eventually(t, n.Name+" reports "+kind, func() bool {
		status, _ := n.Status(t.Context())
		return slices.ContainsFunc(status.Problems, func(p protocol.Problem) bool { return p.Kind == kind })
	})
}

// requirePeak fails if a node's resident memory has ever reached some megabytes.
func requirePeak(t *testing.T, n *local.Node, limit int) {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
	if err != nil {
		t.Skip("needs Linux's /proc")
	}
	peak := must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))) >> 10
	t.Logf("%s has peaked at %d MB", n.Name, peak)
	if peak >= limit {
		t.Fatalf("that is over %d MB", limit)
	}
}

// post calls a gRPC method or a REST route on a connection of its own. It announces a
// request of some size, and sends whatever body yields.
func (a *abused) post(ctx context.Context, path string, size int, body io.Reader) (string, error) {
	transport := &http.Transport{DisableKeepAlives: true}
	if strings.HasPrefix(path, grpcPath) {
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
		body = io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32([]byte{0}, uint32(size))), body)
		size += 5
	}
	request := must(http.NewRequestWithContext(ctx, "POST", "http://"+a.Gateways[0]+path, body))
	request.ContentLength = int64(size)
	request.Header.Set("Content-Type", "application/grpc")
	response, err := transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	return string(reply), err
}

func (a *abused) testHost(t *testing.T) {
	meta := must(url.Parse(a.WithRole("meta")[0].StatusURL))
	etcd := fmt.Sprintf("http://%s:%d/", meta.Hostname(), must(strconv.Atoi(meta.Port()))+1)
	for _, target := range [][2]string{
		{"POST", "http://" + a.Gateways[0] + restPath + "collections/list"}, {"GET", a.gateway.StatusURL},
		{"GET", a.gateway.URL("/console/overview")}, {"POST", a.gateway.URL("/admin/v1/holdings")}, {"GET", etcd},
	} {
		for host, allowed := range map[string]bool{
			"localhost:1": true, "127.0.0.1": true, "[::1]:1": true,
			"evil.test:1": false, "localhost.evil.test": false, "127.0.0.1.evil.test:1": false, "0.0.0.0:1": false,
		} {
			request := must(http.NewRequestWithContext(t.Context(), target[0], target[1], nil))
			request.Host = host
			response := must(http.DefaultClient.Do(request))
			response.Body.Close()
			if allowed == (response.StatusCode == http.StatusForbidden) {
				t.Errorf("%s for the host %s: %s", target[1], host, response.Status)
			}
		}
	}
}

func (a *abused) testHeaders(t *testing.T) {
	node := a.WithRole("stream")[0]
	for _, size := range []int{900_000, 11_000} { // far over the limit, and just under it
		headers := []byte("GET /status HTTP/1.1\r\nHost: localhost\r\n")
		for i := 0; len(headers) < size; i++ {
			headers = fmt.Appendf(headers, "%x:\r\n", i)
		}
		for range 400 {
			conn := must(net.Dial("tcp", must(url.Parse(node.StatusURL)).Host))
			defer conn.Close()
			go conn.Write(headers)
		}
	}
	awaitProblem(t, node, "too_many_connections")
	requirePeak(t, node, 300)
}

func field(number protowire.Number, contents ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(contents...))
}

func (a *abused) testDecoding(t *testing.T) {
	if testing.Short() {
		t.Skip("sends a gigabyte")
	}
	fill := func(element string) []byte { return bytes.Repeat([]byte(element), (maxRequest-1024)/len(element)) }
	empties := func(number protowire.Number) []byte { return fill(string(field(number))) }
	collection := field(3, []byte("c"))
	template := func(array []byte) []byte {
		entry := field(13, field(1, []byte("a")), field(2, field(5, array)))
		return slices.Concat(collection, field(4, []byte("id in {a}")), entry)
	}
	topk := field(9, field(1, []byte("topk")), field(2, []byte("1")))
	json := func(before, element, after string) []byte {
		return slices.Concat([]byte(`{"collectionName":"c",`+before), fill(element), []byte(after+"}"))
	}
	for _, c := range []struct {
		path string
		body func() []byte
	}{
		{grpcPath + "Query", func() []byte { return template(field(5, empties(1))) }},
		{grpcPath + "Query", func() []byte { return template(field(2, field(1, fill("\x01")))) }},
		{grpcPath + "Query", func() []byte { return template(field(2, field(1, make([]byte, 19<<20)))) }},
		{grpcPath + "Query", func() []byte { return slices.Concat(collection, field(4, []byte("id in ["), fill("1,"), []byte("1]"))) }},
		{grpcPath + "Search", func() []byte { return slices.Concat(collection, topk, field(6, field(1, empties(3)))) }},
		{grpcPath + "Insert", func() []byte { return slices.Concat(collection, field(5, field(3, field(6, empties(1))))) }},
		{grpcPath + "ShowCollections", func() []byte { return empties(5) }},
		{restPath + "entities/search", func() []byte { return json(`"data":[[`, "0,", "0]]") }},
		{restPath + "entities/search", func() []byte { return json(`"data":[`, "[],", "[]]") }},
		{restPath + "entities/insert", func() []byte { return json(`"data":[{`, `"":0,`, `"":0}]`) }},
		{restPath + "entities/query", func() []byte { return json(`"outputFields":[`, `"",`, `""]`) }},
		{restPath + "entities/get", func() []byte { return json(`"id":[`, "1,", "1]") }},
	} {
		body := c.body()
		reply, err := a.post(t.Context(), c.path, len(body), bytes.NewReader(body))
		t.Logf("%s: %.160q", c.path, reply)
		if !strings.Contains(reply, "refused") || strings.Contains(reply, "malformed protobuf") {
			t.Errorf("it was not refused for its size: %v", err)
		}
		requirePeak(t, a.gateway, 1000)
	}
	a.requireService(t, 1)
}

// stall is the part of a request that never comes.
type stall struct {
	ctx     context.Context
	reached func()
}

func (s stall) Read([]byte) (int, error) {
	s.reached()
	<-s.ctx.Done()
	return 0, s.ctx.Err()
}

func (a *abused) testStalls(t *testing.T) {
	const announced = maxRequest - 16<<10 // so that four of them would fill a budget exactly
	for _, sent := range []int{0, announced - 1024} {
		if sent > 0 && testing.Short() {
			continue
		}
		body := make([]byte, sent)
		for _, path := range []string{
			grpcPath + "Search", grpcPath + "Insert", grpcPath + "Delete", grpcPath + "GetVersion", restPath + "entities/delete",
		} {
			ctx, leave := context.WithCancel(t.Context())
			for range 5 {
				settled := make(chan struct{})
				settle := sync.OnceFunc(func() { close(settled) })
				go func() {
					defer settle()
					a.post(ctx, path, announced, io.MultiReader(bytes.NewReader(body), stall{ctx, settle}))
				}()
				<-settled
			}
			a.requireService(t, 100_000)
			if sent > 0 && strings.HasSuffix(path, "Search") {
				awaitProblem(t, a.gateway, "api_memory_full")
			}
			leave()
		}
	}
}

func metric(n *local.Node, series string) float64 {
	response := must(http.Get(n.URL("/metrics")))
	defer response.Body.Close()
	_, rest, _ := strings.Cut(string(must(io.ReadAll(response.Body))), "\n"+series+" ")
	line, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(line, 64)
	return value
}

func (a *abused) testCostlyFilters(t *testing.T) {
	rows := make([]client.Row[int64], 20_000)
	for i := range rows {
		rows[i] = client.Row[int64]{Key: int64(i), Vector: []float32{float32(i)}, Fields: map[string]any{"title": "a used red bicycle"}}
	}
	must(a.rows.Insert(t.Context(), rows...))
	must(0, a.rows.Flush(t.Context()))
	must(a.rows.Insert(t.Context(), rows[:5000]...)) // so that the gateway has rows to scan too

	const callers = 12
	costly := client.Options{Filter: strings.Repeat(`title like "%z%" or `, 15_000) + "id < -9"}
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	for range callers {
		go a.rows.Search(ctx, []float32{0}, 10, costly)
	}
	query := a.WithRole("query")[0]
	eventually(t, "the searches are under way", func() bool {
		return metric(a.gateway, `tidewater_api_budget_bytes{budget="scans"}`) > callers*10e6
	})
	a.requireService(t, 1)
	requireScan := func() {
		counted, err := a.rows.Count(t.Context(), client.Options{Filter: `title like "%bicycle%"`})
		if err != nil || counted.Count != int64(len(rows)) {
			t.Errorf("a scan beside them counted %d: %v", counted.Count, err)
		}
	}
	requireScan()
	// These are more than any queue holds, and each is too small to count as costly.
	moderate := client.Options{Filter: strings.Repeat(`title like "%z%" or `, 25) + "id < -9"}
	for range 700 {
		go func() {
			for ctx.Err() == nil {
				a.rows.Count(ctx, moderate)
				time.Sleep(100 * time.Millisecond)
			}
		}()
	}
	eventually(t, "the query node refuses some", func() bool {
		return metric(query, `tidewater_query_refused_total{reason="overloaded"}`) > 0
	})
	requireScan()
	a.requireService(t, 1)

	leave()
	eventually(t, "the query node has dropped them", func() bool {
		return metric(query, `tidewater_query_refused_total{reason="cancelled"}`) > 0
	})
	eventually(t, "the gateway has dropped them", func() bool {
		return metric(a.gateway, `tidewater_api_budget_bytes{budget="scans"}`) == 0
	})
}
