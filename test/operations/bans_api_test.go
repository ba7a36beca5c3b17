package operations

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// post makes a REST call about the collection "listings", and checks that the reply has each of some texts.
func (s *site) post(route, fields string, want ...string) {
	s.t.Helper()
	body := strings.NewReader(`{"collectionName": "listings", ` + fields + `}`)
	response, err := s.caller.HTTP().Post("https://"+s.Gateways[0]+"/v2/vectordb/"+route, "application/json", body)
	s.check(err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	s.check(err)
	for _, text := range want {
		if !strings.Contains(string(reply), text) {
			s.t.Fatalf("%s with %s gave %s, which lacks %s", route, fields, reply, text)
		}
	}
}

func TestBansThroughTheAPI(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, local.Options{Stream: 3, Query: 1, Index: 1}), t.Context()
	c := s.create("listings")
	s.fill(c, 8)

	id, err := c.Ban(ctx, "counterfeit", 0, 1)
	s.check(err)
	_, err = c.BanWhere(ctx, "a fraudulent seller", "id >= 6")
	s.check(err)
	if _, err := c.BanWhere(ctx, "a slip", `staus is null`); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("a ban by a misspelt field gave %v", err)
	}
	_, err = c.Insert(ctx, row(7, 1), row(0, 1), row(2, 1), row(1, 1), row(8, 1))
	if !errors.Is(err, client.ErrBanned) || !errors.Is(err, client.ErrRefused) || !slices.Equal(client.BannedKeys[int64](err), []int64{0, 1, 7}) {
		t.Fatalf("a batch with banned keys gave %v", err)
	}
	s.expect("listings", rows{2: 0, 3: 0, 4: 0, 5: 0})

	s.check(c.Unban(ctx, "appeal", id, 1))
	_, err = c.Insert(ctx, row(1, 2))
	s.check(err)
	bans, err := c.Bans(ctx, 0, 1, 2)
	if err != nil || len(bans) != 2 || bans[0].ID != id || bans[0].Reason != "counterfeit" || !strings.HasPrefix(bans[0].Caller, "token ") ||
		bans[0].Lifted != nil || bans[1].Key != 1 || bans[1].Lifted.Reason != "appeal" {
		t.Fatalf("the bans are %+v, with the error %v", bans, err)
	}
	var listed []int64
	for b, err := range c.AllBans(ctx) {
		s.check(err)
		listed = append(listed, b.Key)
	}
	slices.Sort(listed)
	if !slices.Equal(listed, []int64{0, 1, 6, 7}) {
		t.Fatalf("the keys with bans are %v", listed)
	}

	// A ban that arrives again after its lift spares the new row, and a lift that arrives again spares a new ban.
	s.post("bans/create", fmt.Sprintf(`"id": 1, "banId": %q, "reason": "counterfeit"`, id), "has been lifted")
	s.expect("listings", rows{1: 2, 2: 0, 3: 0, 4: 0, 5: 0})
	s.post("bans/create", `"id": 1, "reason": "stolen"`, `"banCount":1`)
	s.check(c.Unban(ctx, "appeal", id, 1))
	s.post("entities/upsert", `"data": [{"id": 1, "vector": [1, 2, 3, 4]}]`, `"code":1100`, `"outcome":"refused"`, `"bannedIds":[1]`)
	s.post("bans/lift", `"id": 1, "reason": "appeal"`, "banIds")
	s.post("bans/lift", `"id": 1, "banIds": ["00000000000000ff"], "reason": "appeal"`, "none of these keys")
	s.post("bans/create", `"id": 2`, "needs a reason")
	s.post("bans/create", `"id": 2, "filter": "id > 0", "reason": "both"`, "either")
	s.post("bans/list", `"limit": 1`, `"cursor"`)

	s.post("collections/alter_properties", `"properties": {"tidewater.deletes_are_bans": "yes"}`, "true or false")
	s.post("collections/alter_properties", `"properties": {"tidewater.deletes_are_bans": true}`, `"code":0`)
	s.post("collections/describe", `"dbName": ""`, "tidewater.deletes_are_bans")
	_, err = c.Delete(ctx, 2)
	s.check(err)
	_, err = c.DeleteWhere(ctx, "id < 4")
	s.check(err)
	s.post("collections/drop_properties", `"propertyKeys": ["tidewater.deletes_are_bans"]`, `"code":0`)
	_, err = c.Delete(ctx, 4)
	s.check(err)
	_, err = c.Insert(ctx, row(4, 3))
	s.check(err)
	s.expectBanned(c, 2, 3)
	s.expect("listings", rows{4: 3, 5: 0})
}

func TestCompareAndSet(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, local.Options{Stream: 3, Query: 1, Index: 1}), t.Context()
	c := s.create("listings")
	s.fill(c, 6)
	read, err := c.Get(ctx, []int64{1}, client.Options{})
	s.check(err)

	var editors sync.WaitGroup
	for range 4 {
		editors.Go(func() {
			for added := 0; added < 10; {
				old, err := c.Get(ctx, []int64{0}, client.Options{Level: client.Strong, Fields: []string{"vector"}})
				if err == nil {
					_, err = c.InsertIfUnchanged(ctx, old.Snapshot, row(0, old.Hits[0].Vector[0]+1))
				}
				if err == nil {
					added++
				} else if !errors.Is(err, client.ErrChanged) || !errors.Is(err, client.ErrRefused) {
					t.Error(err)
					return
				}
			}
		})
	}
	editors.Wait()
	_, err = c.Delete(ctx, 1)
	s.check(err)
	s.check(c.Flush(ctx)) // The first snapshot is now older than anything in the logs.
	s.check(c.Flush(ctx))

	_, err = c.InsertIfUnchanged(ctx, read.Snapshot, row(0, 1), row(1, 1), row(2, 1))
	if errors.Is(err, client.ErrRefused) || !slices.Equal(client.ChangedKeys[int64](err), []int64{0, 1}) {
		t.Fatalf("a write of two changed keys and an unchanged one gave %v", err)
	}
	_, err = c.DeleteIfUnchanged(ctx, read.Snapshot, 3)
	s.check(err)
	since := fmt.Sprintf(`, "if_unchanged_since": "%d"`, read.Snapshot)
	s.post("entities/delete", `"filter": "id < 5"`+since, `"outcome":"partial"`, `"changedIds":[0,2]`)
	s.post("entities/delete", `"filter": "id == 5", "if_unchanged_since": 0`, `"outcome":"refused"`)
	s.post("entities/delete", `"filter": "id == 5", "if_unchanged_since": 9223372036854775807`, `"changedIds":[5]`)
	s.post("entities/get", `"id": 5, "return_session_ts": true`, `"session_ts":"`)
	s.expect("listings", rows{0: 40, 2: 1, 5: 0})

	s.check(s.client.Drop(ctx, "listings"))
	if _, err := s.create("listings").InsertIfUnchanged(ctx, read.Snapshot, row(5, 1)); !errors.Is(err, client.ErrChanged) {
		t.Fatalf("an edit of a row that was dropped with its collection gave %v", err)
	}
}
