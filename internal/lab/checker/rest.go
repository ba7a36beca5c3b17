package checker

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/parcelbright/tidewater/internal/net/auth"
)

// rest turns calls into requests of a gateway's REST API.
type rest struct {
	web                    *http.Client
	url, token, collection string
}

func newREST(address, collection string, caller auth.Caller) rest {
	scheme := "http://"
	if caller.TLS != nil {
		scheme = "https://"
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: caller.TLS}}
	return rest{web, scheme + address + "/v2/vectordb/", caller.Token, collection}
}

type object = map[string]any

// restLimit is the greatest limit allowed, which is more than any read here covers.
const restLimit = 16384

// request returns a call's route and body. A bound goes only with a search.
func (c *Call) request() (route string, body object) {
	switch c.Kind {
	case Insert:
		var rows []object
		for _, key := range c.Keys {
			rows = append(rows, object{"id": key, "version": c.Version, "vector": vectorOf(key, c.Version)})
		}
		return []string{"entities/upsert", "entities/insert"}[c.Version%2], object{"data": rows}
	case Edit:
		var rows []object
		for _, key := range c.Keys {
			rows = append(rows, object{"id": key, c.Field: c.Version})
		}
		return "entities/upsert", object{"data": rows, "partialUpdate": true}
	case Delete:
		return "entities/delete", object{"filter": c.filter()}
	case Ban:
		return "bans/create", object{"id": c.Keys, "banId": fmt.Sprintf("%016x", c.Keys[0]), "reason": "a check"}
	case Lift:
		return "bans/lift", object{"id": c.Keys, "banIds": []string{fmt.Sprintf("%016x", c.Keys[0])}, "reason": "a check"}
	}
	body = object{"filter": c.filter(), "consistencyLevel": levels[c.Level].String(), "outputFields": []string{"id", "version"}}
	if c.Field == allFields {
		body["outputFields"] = append([]string{"id", "version"}, editedFields[:]...)
	}
	switch c.Kind {
	case Count:
		body["outputFields"] = []string{"count(*)"}
	case Get:
		body["limit"] = restLimit
	default:
		params := object{"params": json.RawMessage(c.params())}
		if c.Bound != 0 {
			params["max_staleness_ms"] = c.Bound.Milliseconds()
		}
		body["data"], body["limit"], body["searchParams"] = []vector{vectorOf(c.Near.Key, c.Near.Version)}, c.K, params
		return "entities/search", body
	}
	return "entities/query", body
}

type restReply struct {
	Code             int
	Message, Outcome string
	Data             json.RawMessage
}

// call makes one attempt at a call, and puts the reply in c.
func (r rest) call(ctx context.Context, c *Call) {
	if c.K == 0 {
		c.Bound = 0 // a query has no place for one, so it gets the default
	}
	reply, err := r.post(ctx, c)
	if err == nil && reply.Code != 0 {
		err = fmt.Errorf("code %d: %s", reply.Code, reply.Message)
	}
	if err == nil && c.isRead() {
		err = c.takeRows(reply.Data)
	}
	if err == nil && c.Kind == Edit {
		err = json.Unmarshal(reply.Data, &struct{ UpsertIDs *[]int64 }{&c.Written})
	}
	switch {
	case err == nil:
		c.Outcome = OK
	case c.isRead() || reply.Outcome == "refused":
		c.Outcome, c.Error = Refused, err.Error()
	default:
		c.Outcome, c.Error = Unknown, err.Error()
	}
}

func (r rest) post(ctx context.Context, c *Call) (restReply, error) {
	route, body := c.request()
	return r.postBody(ctx, route, body)
}

func (r rest) postBody(ctx context.Context, route string, body map[string]any) (reply restReply, err error) {
	body["collectionName"] = r.collection
	text, err := json.Marshal(body)
	if err != nil {
		return reply, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url+route, bytes.NewReader(text))
	if err != nil {
		return reply, err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	response, err := r.web.Do(request)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	if text, err = io.ReadAll(response.Body); err == nil {
		err = json.Unmarshal(text, &reply)
	}
	return reply, err
}

func (c *Call) takeRows(data json.RawMessage) error {
	var rows []struct {
		ID, Version        int64
		Price, Stock, Rank int64
		Distance           float32
		Count              int64 `json:"count(*)"`
	}
	if err := json.Unmarshal(data, &rows); err != nil {
		return err
	}
	for _, row := range rows {
		if c.Count += row.Count; c.Kind != Count {
			c.Rows = append(c.Rows, Row{Key: row.ID, Version: row.Version, Score: row.Distance, Edited: [...]int64{row.Price, row.Stock, row.Rank}})
		}
	}
	return nil
}
