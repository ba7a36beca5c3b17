package sdk_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// drivers are programs that make writes with one SDK each.
var drivers = map[string][]string{
	"pymilvus":       {python, "retry_driver.py", "client"},
	"pymilvus_orm":   {python, "retry_driver.py", "orm"},
	"pymilvus_async": {python, "retry_driver.py", "async"},
	"node":           {"node", "retry_driver.js", "0"},
	"node_slow":      {"node", "retry_driver.js", "-3600000"},
	"node_fast":      {"node", "retry_driver.js", "3600000"},
	"go":             {goSDK, "-test.run", "TestRetryDriver", "-drive"},
	"go_2_4":         {oldGo},
	"java":           {"java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", javaSDK + ":" + javaSDK + "/lib/*", "Driver"},
}

// Each SDK writes through a relay that loses or delays its traffic, while a moderator works over REST.
func TestRetriesDoNotUndoLaterWrites(t *testing.T) {
	require(t, python, nodeSDK, goSDK)
	if testing.Short() {
		t.Skip("pymilvus takes 3.6 s to give up each retry")
	}
	gateways := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1}).Gateways
	for name, argv := range drivers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSeller(t, gateways, name, argv)
			revived := s.delayedUpsert(1)
			t.Run("delayed_upsert", func(t *testing.T) {
				if revived && name == "go_2_4" {
					t.Skip("expected to fail while bug 40 is open: this SDK gives no send time, so nothing shows a delay")
				} else if revived {
					t.Error("a delayed upsert undid a takedown")
				}
			})
			s.lostInsertReply("insert", 2)
			s.lostInsertReply("upsert", 3)
			s.lostInsertReplyAndNoDelete(4)
			s.lostAutoIDReply(5)
			s.lostUpsertReplyAndALaterUpsert(12)
			if name != "pymilvus_async" { // It never resends a delete.
				s.lostDeleteReply("id in [6]", 6)
				s.lostDeleteReply("tag == 7", 7)
				s.lostDeleteReplyAndNoInsert(8)
				s.lostDeleteRequest(9)
			}
			s.lostUpsertRequest(10)
			// Nothing here is a retry, though each call repeats an earlier one to the byte.
			s.repeatOnPurpose(11)
			s.driver = startDriver(t, s.relay.addr, argv)
			s.repeatOnPurpose(11)
		})
	}
}

// The reply to a drop or a release is lost, and somebody undoes it before the SDK resends it.
func TestResentDropsAndReleasesSpareWhatCameSince(t *testing.T) {
	require(t, python, nodeSDK)
	if testing.Short() {
		t.Skip("pymilvus takes 3.6 s to give up each retry")
	}
	gateways := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1}).Gateways
	for _, name := range []string{"pymilvus", "node", "node_slow", "node_fast"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSeller(t, gateways, name, drivers[name])
			resend := func(verb string, meanwhile func()) {
				s.relay.hold(replies, s.name)
				s.send(verb, s.name, 0)
				s.await("the "+verb, func() bool {
					_, err := post(gateways[1], "entities/query", s.name, `"filter": "id == 0"`)
					return err != nil
				})
				meanwhile()
				s.list(1)
				s.breakConnection()
				s.expect(s.name, 1, 1, "a resent "+verb)
			}
			create := func() { s.rest("collections/create", s.name, `"dimension": 2`) }
			resend("release", func() { s.rest("collections/load", s.name, `"dbName": ""`) })
			resend("drop", create)
			for range 2 {
				s.must("drop", s.name, 0)
				create()
				s.expect(s.name, 1, 0, "a new drop")
				s.list(1)
			}
		})
	}
}

// Requests wait in the sockets of a stopped gateway while their keys are taken down.
func TestPausedGatewayDoesNotUndoDeletes(t *testing.T) {
	require(t, python, nodeSDK, goSDK)
	for _, layout := range []string{meta.LocalReplica, meta.RemoteReplica} {
		t.Run(layout, func(t *testing.T) { pauseGatewayDuringDeletes(t, layout) })
	}
}

func pauseGatewayDuringDeletes(t *testing.T, layout string) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, ReadReplica: layout})
	paused := nodes.WithRole(meta.GatewayRole)[0]
	var sellers []*seller
	for _, name := range []string{"pymilvus", "node_fast"} {
		sellers = append(sellers, newSeller(t, nodes.Gateways, name, drivers[name]))
	}
	s, overREST := sellers[0], make(chan struct{})
	paused.Pause()
	for _, s := range sellers {
		s.sendHeld("insert", 1)
		s.relay.release(requests)
	}
	s.relay.hold(requests, "entities/insert")
	go func() {
		defer close(overREST)
		post(s.relay.addr, "entities/insert", s.name, `"data": [{"id": 2, "vector": [1, 1], "tag": 2}]`)
	}()
	s.await("the REST request", func() bool { return bytes.Contains(s.relay.withheld(requests), []byte(`"tag": 2`)) })
	s.relay.release(requests)
	for _, s := range sellers {
		s.moderate("delete", `"filter": "id in [1, 2]"`)
	}
	paused.Signal(syscall.SIGCONT)

	<-overREST
	for _, s := range sellers {
		s.result()
		s.expect(s.name, 1, 0, "an insert that waited for a paused gateway")
	}
	s.expect(s.name, 2, 0, "a REST insert that waited for a paused gateway")
	// A request that is sent after the pause is not under suspicion.
	if _, err := post(nodes.Gateways[0], "entities/insert", s.name, `"data": [{"id": 2, "vector": [1, 1], "tag": 2}]`); err != nil {
		t.Error(err)
	}
}

// A proxy delivers a REST insert after its key has been taken down. It has no send time.
func TestHeldRESTInsertAppliesOnlyIfItsClientIsWaiting(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says how long a connection has been idle")
	}
	s := &seller{t: t, gateways: localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1}).Gateways, name: "c"}
	s.rest("collections/create", s.name, `"dimension": 2`)
	for key, waiting := range []bool{false, true} {
		conn, err := net.Dial("tcp", s.gateways[0])
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		time.Sleep(overtake)
		s.list(key)
		s.takeDown(s.name, key)
		body := fmt.Sprintf(`{"collectionName": "c", "data": [{"id": %d, "vector": [1, 1], "tag": %[1]d}]}`, key)
		fmt.Fprintf(conn, "POST /v2/vectordb/entities/insert HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		want := 1
		if !waiting {
			conn.(*net.TCPConn).CloseWrite()
			want = 0
		}
		if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
			t.Fatal(err)
		}
		s.expect(s.name, key, want, fmt.Sprintf("a held insert (its client is waiting: %v)", waiting))
	}
}

func (s *seller) lostInsertReply(verb string, key int) {
	s.sendMuted(verb, s.name, key)
	s.awaitRows(s.name, key, 1)
	s.takeDown(s.name, key)
	s.breakConnection()
	s.expect(s.name, key, 0, "a resent "+verb)
	s.must(verb, s.name, key)
	s.expect(s.name, key, 1, "a new "+verb)
}

func (s *seller) lostInsertReplyAndNoDelete(key int) {
	s.sendMuted("insert", s.name, key)
	s.awaitRows(s.name, key, 1)
	if result := s.breakConnection(); result != "ok" {
		s.t.Errorf("a harmless retry of an insert failed: %s", result)
	}
}

func (s *seller) lostUpsertReplyAndALaterUpsert(key int) {
	s.sendMuted("upsert", s.name, key)
	s.awaitRows(s.name, key, 1)
	s.moderate("upsert", fmt.Sprintf(`"data": [{"id": %d, "vector": [2, 2], "tag": %d}]`, key, key+100))
	s.breakConnection()
	s.expect(s.name, key+100, 1, "a later upsert and then a resent one")
}

func (s *seller) lostAutoIDReply(tag int) {
	s.sendMuted("auto", s.auto, tag)
	s.awaitRows(s.auto, tag, 1)
	s.takeDown(s.auto, tag)
	s.breakConnection()
	s.expect(s.auto, tag, 0, "a resent insert with auto IDs")
	s.must("auto", s.auto, tag)
	s.must("auto", s.auto, tag)
	s.expect(s.auto, tag, 2, "two new inserts with auto IDs")
}

func (s *seller) lostDeleteReply(filter string, key int) {
	s.list(key)
	s.sendMuted("delete", s.name, filter)
	s.await("the delete's reply", func() bool { return bytes.Contains(s.relay.withheld(replies), deletedOne) })
	s.list(key)
	s.breakConnection()
	s.expect(s.name, key, 1, "a resent delete of "+filter)
	s.must("delete", s.name, filter)
	s.expect(s.name, key, 0, "a new delete of "+filter)
}

// deletedOne is how a MutationResult encodes that it is acknowledged and deleted one row.
var deletedOne = []byte{5 << 3, 1, 7 << 3, 1}

func (s *seller) lostDeleteReplyAndNoInsert(key int) {
	s.list(key)
	s.sendMuted("delete", s.name, fmt.Sprintf("id in [%d]", key))
	s.awaitRows(s.name, key, 0)
	if result := s.breakConnection(); result != "ok" {
		s.t.Errorf("a harmless retry of a delete failed: %s", result)
	}
}

func (s *seller) lostDeleteRequest(key int) {
	s.list(key)
	s.sendHeld("delete", fmt.Sprintf("id in [%d]", key))
	if result := s.breakConnection(); result != "ok" {
		s.t.Errorf("a delete whose first attempt was lost failed: %s", result)
	}
	s.expect(s.name, key, 0, "a delete whose first attempt was lost")
}

// overtake is longer than the time within which a write and a delete count as concurrent.
const overtake = time.Second

func (s *seller) lostUpsertRequest(key int) {
	s.list(key)
	s.sendHeld("upsert", key)
	time.Sleep(overtake)
	s.takeDown(s.name, key)
	s.breakConnection()
	s.expect(s.name, key, 0, "an upsert whose first attempt was lost")
}

func (s *seller) delayedUpsert(key int) (revived bool) {
	s.list(key)
	s.sendHeld("upsert", key)
	time.Sleep(overtake)
	s.takeDown(s.name, key)
	s.relay.release(requests)
	s.result()
	return s.rows(s.name, key) != 0
}

func (s *seller) repeatOnPurpose(key int) {
	for range 2 {
		s.must("insert", s.name, key)
		s.expect(s.name, key, 1, "an insert")
		s.takeDown(s.name, key)
		s.must("insert", s.name, key)
		s.expect(s.name, key, 1, "an insert after a takedown")
		s.must("delete", s.name, fmt.Sprintf("id in [%d]", key))
		s.expect(s.name, key, 0, "a delete")
	}
}

// seller is one SDK behind a relay, with two collections of its own. A row's tag is its key.
type seller struct {
	t          *testing.T
	gateways   []string
	name, auto string // the collections
	relay      *relay
	moved      string // the gateway to which the relay turns when it next breaks
	*driver
}

func newSeller(t *testing.T, gateways []string, name string, argv []string) *seller {
	s := &seller{t: t, gateways: gateways, name: name, auto: name + "_auto", relay: newRelay(t, gateways[0]), moved: gateways[1]}
	s.driver = startDriver(t, s.relay.addr, argv)
	s.createCollections()
	s.must("insert", s.name, 0)
	return s
}

func (s *seller) createCollections() {
	for _, collection := range []string{s.name, s.auto} {
		s.rest("collections/create", collection, fmt.Sprintf(`"params": {"shardsNum": 2}, "schema": {"autoId": %v, "fields": [
			{"fieldName": "id", "dataType": "Int64", "isPrimary": true}, {"fieldName": "tag", "dataType": "Int64"},
			{"fieldName": "vector", "dataType": "FloatVector", "elementTypeParams": {"dim": 2}}]}`, collection == s.auto))
	}
}

// breakConnection makes the SDK retry its call, and returns the result.
func (s *seller) breakConnection() string {
	s.relay.breakAndSwitch(s.moved)
	if s.moved == s.gateways[0] {
		s.moved = s.gateways[1]
	} else {
		s.moved = s.gateways[0]
	}
	return s.result()
}

// sendHeld starts a call, and returns once the relay is withholding its request.
func (s *seller) sendHeld(verb string, argument any) {
	s.relay.hold(requests, marker(verb, argument))
	s.send(verb, s.name, argument)
	s.await("the request", func() bool { return len(s.relay.withheld(requests)) > 0 })
}

// sendMuted starts a call whose reply the relay will withhold.
func (s *seller) sendMuted(verb, collection string, argument any) {
	s.relay.hold(replies, marker(verb, argument))
	s.send(verb, collection, argument)
}

// marker returns text that is in a write's request, and not in the calls with which an SDK prepares for it.
func marker(verb string, argument any) string {
	if verb == "delete" {
		return fmt.Sprint(argument)
	}
	return "vector"
}

func (s *seller) must(verb, collection string, argument any) {
	s.t.Helper()
	s.send(verb, collection, argument)
	if result := s.result(); result != "ok" {
		s.t.Fatalf("%s %v: %s", verb, argument, result)
	}
}

func (s *seller) list(key int) {
	s.moderate("insert", fmt.Sprintf(`"data": [{"id": %d, "vector": [2, 2], "tag": %[1]d}]`, key))
}

func (s *seller) moderate(verb, options string) { s.rest("entities/"+verb, s.name, options) }

func (s *seller) takeDown(collection string, tag int) {
	s.rest("entities/delete", collection, fmt.Sprintf(`"filter": "tag in [%d, -1]"`, tag))
}

func (s *seller) rows(collection string, tag int) int {
	var rows []any
	json.Unmarshal(s.rest("entities/query", collection, fmt.Sprintf(`"filter": "tag == %d", "consistencyLevel": "Strong"`, tag)), &rows)
	return len(rows)
}

func (s *seller) expect(collection string, tag, want int, after string) {
	s.t.Helper()
	if got := s.rows(collection, tag); got != want {
		s.t.Errorf("after %s there are %d rows, want %d", after, got, want)
	}
}

func (s *seller) awaitRows(collection string, tag, want int) {
	s.await(fmt.Sprintf("%d rows with tag %d", want, tag), func() bool { return s.rows(collection, tag) == want })
}

func (s *seller) await(what string, condition func() bool) {
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timed out waiting for %s", what)
		}
	}
}

func (s *seller) rest(route, collection, options string) json.RawMessage {
	s.t.Helper()
	data, err := post(s.gateways[1], route, collection, options)
	if err != nil {
		s.t.Fatal(err)
	}
	return data
}

// post makes a REST call on a connection of its own.
func post(gateway, route, collection, options string) (json.RawMessage, error) {
	web := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: time.Minute}
	body := fmt.Sprintf(`{"collectionName": %q, %s}`, collection, options)
	response, err := web.Post("http://"+gateway+"/v2/vectordb/"+route, "application/json", strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var reply struct {
		Code    int
		Message string
		Data    json.RawMessage
	}
	err = json.NewDecoder(response.Body).Decode(&reply)
	if err == nil && reply.Code != 0 {
		err = fmt.Errorf("%s %s: %s", route, body, reply.Message)
	}
	return reply.Data, err
}

// driver is a running program that answers each line with "result: ", and "ok" or an error.
type driver struct {
	orders  io.Writer
	results *bufio.Scanner
}

func startDriver(t *testing.T, gateway string, argv []string) *driver {
	if argv[0] == goSDK && run(t, nil, goSDK, "-test.list", "TestRetryDriver") == "" {
		require(t, goSDK+" with TestRetryDriver")
	}
	switch argv[0] {
	case oldGo:
		require(t, oldGo)
	case "java":
		require(t, javaSDK+"/Driver.class")
	}
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "TIDEWATER_GATEWAYS="+gateway), t.Output()
	orders, _ := cmd.StdinPipe()
	results, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	return &driver{orders, bufio.NewScanner(results)}
}

func (d *driver) send(verb, collection string, argument any) {
	fmt.Fprintln(d.orders, verb, collection, argument)
}

func (d *driver) result() string {
	for d.results.Scan() { // The SDKs print their logs too.
		if result, ok := strings.CutPrefix(d.results.Text(), "result: "); ok {
			return result
		}
	}
	return "the driver has exited"
}
