package sdk_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// TestRetriesDoNotUndoLaterWrites has these SDKs' resent inserts, upserts and deletes.
func TestJavaAndBothGoSDKs(t *testing.T) {
	require(t, goSDK)
	gateways := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1}).Gateways
	for _, name := range []string{"java", "go", "go_2_4"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSeller(t, gateways, name, drivers[name])
			if name != "go" { // It has a suite of its own.
				s.ordinaryCalls(name + "_shop")
			}
			s.takeDownAwkwardKeys(name + "_keys")
		})
		for _, pair := range [][2]string{{"drop", "create"}, {"release", "load"}, {"drop_index", "create_index"}} {
			t.Run(name+"/resent "+pair[0]+" and "+pair[1], func(t *testing.T) {
				if testing.Short() {
					t.Skip("Java takes 3.6 s to give up each retry")
				}
				t.Parallel()
				newSeller(t, gateways, name+"_"+pair[0], drivers[name]).lostDefinitionReplies(pair[0], pair[1])
			})
		}
	}
	t.Run("java/repeated takedown", func(t *testing.T) {
		t.Parallel()
		testRepeatedJavaTakedown(t, gateways)
	})
	t.Run("java/retry IDs", func(t *testing.T) {
		t.Parallel()
		s := newSeller(t, gateways, "java_with_ids", javaWithRetryIDs)
		s.lostInsertReply("upsert", 1)
		s.lostAutoIDReply(2)
		s.lostDeleteReply("id in [3]", 3)
		s.lostDeleteReply("tag == 4", 4)
		s.lostUpsertRequest(5)
	})
}

var javaWithRetryIDs = append(slices.Clone(drivers["java"]), "retry-ids")

func (s *seller) ordinaryCalls(collection string) {
	for _, verb := range []string{"create", "create_index", "load"} {
		s.must(verb, collection, 0)
	}
	for key := range 3 {
		s.must("insert", collection, key)
		s.must("upsert", collection, key+3)
	}
	s.must("delete", collection, "tag == 2")
	reads := [][3]string{{"search", "tag in [2, 3]", "[3]"}, {"query", "id < 4", "[0 1 3]"}, {"iterate", "tag > 0", "[1 3 4 5]"}}
	if strings.HasPrefix(collection, "java") { // The older Go SDK has no search iterator.
		reads = append(reads, [3]string{"iterate_search", "tag > 0", "[1 3 4 5]"})
	}
	for _, read := range reads {
		s.send(read[0], collection, read[1])
		if got := strings.ReplaceAll(s.result(), ",", ""); got != read[2] {
			s.t.Errorf("%s %s: got %s, want %s", read[0], read[1], got, read[2])
		}
	}
	s.must("drop", collection, 0)
}

// takeDownAwkwardKeys checks keys that these SDKs paste into a filter unescaped. A takedown removes
// exactly its own row, or fails and removes none.
func (s *seller) takeDownAwkwardKeys(collection string) {
	harmless := []string{"plain", "men's coat"}
	keys := append([]string{`shop\\1`, `shop\1`, `shop\new`, `12" vinyl`, `say \"hi\"`, `say "hi"`, `end\`}, harmless...)
	s.createWithStringKeys(collection)
	s.listStrings(collection, keys...)
	for _, key := range keys {
		want := s.stringKeys(collection)
		s.send("delete_key", collection, key)
		result := s.result()
		if result == "ok" || slices.Contains(harmless, key) {
			want = slices.DeleteFunc(want, func(k string) bool { return k == key })
		}
		if got := s.stringKeys(collection); !slices.Equal(got, want) {
			s.t.Errorf("the takedown of %q ended with %s, and left %q; want %q", key, result, got, want)
		}
	}
}

// lostDefinitionReplies loses the reply to each of two calls that undo each other. An operator makes the other call before the SDK resends it.
func (s *seller) lostDefinitionReplies(removal, addition string) {
	operator := &seller{t: s.t, driver: startDriver(s.t, s.gateways[1], drivers["go"])}
	operator.must("create_index", s.name, 0)
	route := map[string]string{"drop": "collections/has", "release": "collections/get_load_state", "drop_index": "indexes/list"}[removal]
	state := func() string { return string(s.rest(route, s.name, `"dbName": ""`)) }
	for _, verbs := range [][2]string{{removal, addition}, {addition, removal}} {
		before := state()
		s.relay.hold(replies, s.name)
		s.send(verbs[0], s.name, 0)
		s.await("the "+verbs[0], func() bool {
			// The SDK may ask about the collection first. A reply that came before the change is to such a call.
			replied := len(s.relay.withheld(replies))
			if state() != before {
				return true
			}
			s.relay.deliver(replies, replied)
			return false
		})
		operator.must(verbs[1], s.name, 0)
		s.breakConnection()
		if after := state(); after != before {
			s.t.Errorf("a resent %s undid a later %s: %s became %s", verbs[0], verbs[1], before, after)
		}
		s.must(verbs[0], s.name, 0)
		if state() == before {
			s.t.Errorf("a new %s had no effect", verbs[0])
		}
	}
}

// Java cannot resend a delete that has ids, so it cannot answer a challenge. It does resend the same text as a filter.
func testRepeatedJavaTakedown(t *testing.T, gateways []string) {
	const collection = "java_relisted"
	s := newSeller(t, gateways, "java_repeats", drivers["java"])
	live := func() bool { return len(s.stringKeys(collection)) > 0 }
	s.createWithStringKeys(collection)
	s.listStrings(collection, "a")
	s.relay.hold(replies, collection)
	s.send("delete_as_written", collection, `id in ["a"]`)
	s.await("the takedown", func() bool { return !live() })
	s.listStrings(collection, "a")
	s.breakConnection()
	if !live() {
		t.Error("a resent delete erased a later listing")
	}

	s.send("delete_key", collection, "a")
	if result := s.result(); !strings.Contains(result, "retry ID") {
		t.Errorf("a takedown that looks like that retry ended with %s, want an error that names the retry ID", result)
	}
	s.driver = startDriver(t, s.relay.addr, javaWithRetryIDs)
	s.must("delete_key", collection, "a")
	if live() {
		t.Error("a takedown with a retry ID left its row")
	}
}

func (s *seller) createWithStringKeys(collection string) {
	s.rest("collections/create", collection, `"dimension": 2, "idType": "VarChar", "params": {"max_length": 64}`)
}

func (s *seller) listStrings(collection string, keys ...string) {
	for _, key := range keys {
		s.rest("entities/insert", collection, fmt.Sprintf(`"data": [{"id": %q, "vector": [1, 1]}]`, key))
	}
}

func (s *seller) stringKeys(collection string) (keys []string) {
	var rows []struct{ ID string }
	if err := json.Unmarshal(s.rest("entities/query", collection, `"filter": "id != ''", "consistencyLevel": "Strong"`), &rows); err != nil {
		s.t.Fatal(err)
	}
	for _, row := range rows {
		keys = append(keys, row.ID)
	}
	return keys
}
