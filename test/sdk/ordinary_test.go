package sdk_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// Nothing here is a retry, though most calls repeat an earlier one to the byte.
func TestOrdinaryWorkSucceedsDirectlyAndBehindAProxy(t *testing.T) {
	require(t, python, nodeSDK, goSDK)
	gateways := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1}).Gateways
	for route, address := range map[string]string{"direct": gateways[0], "proxy": startRoundRobin(t, gateways)} {
		for name, argv := range drivers {
			t.Run(route+"/"+name, func(t *testing.T) {
				s := &seller{t: t, gateways: gateways, name: route + "_" + name, auto: route + "_" + name + "_auto"}
				s.createCollections()
				s.driver = startDriver(t, address, argv)
				s.must("insert", s.name, 0)
				s.workOrdinarily(s.must)
			})
		}
		t.Run(route+"/rest", func(t *testing.T) {
			s := &seller{t: t, gateways: gateways, name: route + "_rest", auto: route + "_rest_auto"}
			s.createCollections()
			s.workOrdinarily(func(verb, collection string, argument any) {
				options := fmt.Sprintf(`"data": [{"id": %v, "vector": [1, 1], "tag": %[1]v}]`, argument)
				switch verb {
				case "delete":
					options = fmt.Sprintf(`"filter": %q`, argument)
				case "auto":
					verb, options = "insert", fmt.Sprintf(`"data": [{"vector": [1, 1], "tag": %v}]`, argument)
				}
				if _, err := post(address, "entities/"+verb, collection, options); err != nil {
					t.Fatal(err)
				}
			})
		})
	}
}

// workOrdinarily relists a key, updates it in turn with another client, and repeats takedowns by key and by filter.
func (s *seller) workOrdinarily(must func(verb, collection string, argument any)) {
	var calls int
	var took time.Duration
	call := func(verb, collection string, argument any) {
		began := time.Now()
		must(verb, collection, argument)
		calls, took = calls+1, took+time.Since(began)
	}
	for round := 1; round <= 2; round++ {
		for _, filter := range []string{"id in [1]", "tag == 1"} {
			call("upsert", s.name, 1)
			s.list(1)
			call("upsert", s.name, 1)
			s.expect(s.name, 1, 1, "a relisting")
			call("delete", s.name, filter)
			s.expect(s.name, 1, 0, "a takedown")
		}
		call("delete", s.name, "id in [1]")
		call("auto", s.auto, 1)
		s.expect(s.auto, 1, round, "an insert with auto IDs")
	}
	s.t.Logf("%d calls took a mean of %v", calls, (took / time.Duration(calls)).Round(100*time.Microsecond))
}

// startRoundRobin starts an HTTP proxy that sends each call to the next gateway, and returns its address.
func startRoundRobin(t *testing.T, gateways []string) string {
	var both, http2 http.Protocols
	both.SetHTTP1(true)
	both.SetUnencryptedHTTP2(true)
	http2.SetUnencryptedHTTP2(true)
	var turn atomic.Uint32
	rewrite := func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", gateways[turn.Add(1)%uint32(len(gateways))]
	}
	byVersion := map[int]http.Handler{}
	for version, transport := range map[int]*http.Transport{1: {}, 2: {Protocols: &http2}} {
		byVersion[version] = &httputil.ReverseProxy{Rewrite: rewrite, Transport: transport}
		t.Cleanup(transport.CloseIdleConnections)
	}
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 2 {
			// The Node SDK does not end the stream of a retry, and ReverseProxy would wait for that before it ends the reply.
			var prefix [5]byte
			io.ReadFull(r.Body, prefix[:])
			message := io.LimitReader(r.Body, int64(binary.BigEndian.Uint32(prefix[1:])))
			r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(prefix[:]), message))
		}
		byVersion[r.ProtoMajor].ServeHTTP(w, r)
	}))
	proxy.Config.Protocols = &both
	proxy.Start()
	t.Cleanup(proxy.Close)
	return proxy.Listener.Addr().String()
}
