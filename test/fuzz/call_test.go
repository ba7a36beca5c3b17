package fuzz

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

type (
	stub   = milvuspb.MilvusServiceClient
	object = map[string]any
)

// call is one request in both protocols. Either form may be missing.
type call struct {
	text string // for the log

	// grpc makes the call and keeps what it needs of the reply, which it returns
	// so that its status and timestamp can be read.
	grpc func(context.Context, stub) (reply any, err error)

	route string // under /v2/vectordb/
	body  object // the collection's name is added
	reply any    // what the JSON of a successful reply is decoded into, if anything
}

// outcome is how a call ended, and when it ran by the round's clock.
type outcome struct {
	sent, ended time.Duration
	timestamp   uint64 // of a write, or a read's snapshot; zero over REST
	rest        bool
	err         error
	text        string
}

func (o *outcome) String() string { return o.text }

// statusError is a failure that the server reported.
type statusError struct {
	code   int32
	reason string
}

func (e *statusError) Error() string { return fmt.Sprintf("code %d: %s", e.code, e.reason) }

// These codes are listed in docs/compatibility.md.
const (
	codeUnavailable  = 2
	codeUnknown      = 5
	codeOverloaded   = 8
	codeNoCollection = 100
	codeReleased     = 101
	codeNoIndex      = 700
)

// codeOf returns zero unless the server reported err.
func codeOf(err error) int32 {
	if status, ok := errors.AsType[*statusError](err); ok {
		return status.code
	}
	return 0
}

// isBusy reports whether a call was shed, or a Bounded read took longer than its bound.
func isBusy(err error) bool {
	code := codeOf(err)
	return code == codeOverloaded || code == codeUnavailable && strings.Contains(err.Error(), "max_staleness_ms")
}

// isDelayed reports whether a write was stopped because it may have been sent before a
// write that it would undo. That can happen to any write on a machine that is slow enough.
func isDelayed(err error) bool {
	return codeOf(err) != 0 && strings.Contains(err.Error(), "must not undo a later one")
}

// send makes a call through a random gateway and protocol. Like a stock client, it
// repeats a call that was refused only because the machine is busy.
func (c *caller) send(k call) *outcome {
	gateway, preferREST := c.IntN(len(c.round.stubs)), oneIn(c.Rand, 3)
	o := &outcome{sent: c.round.now(), rest: k.grpc == nil || k.route != "" && preferREST}
	ctx, cancel := context.WithTimeout(c.round.ctx, callTimeout)
	defer cancel()
	for {
		if o.rest {
			o.err = c.sendREST(ctx, c.round.cluster.Gateways[gateway], k)
		} else {
			o.timestamp, o.err = sendGRPC(ctx, c.round.stubs[gateway], k)
		}
		if !isBusy(o.err) || wait.Sleep(ctx, 50*time.Millisecond) != nil {
			break
		}
		c.round.count("retries", 1)
	}
	protocol := "gRPC"
	if o.rest {
		protocol = "REST"
	}
	c.token = max(c.token, o.timestamp)
	c.round.count("calls over "+protocol, 1)
	c.finish(o, fmt.Sprintf("gateway-%d %s %.600s", gateway+1, protocol, k.text))
	return o
}

// finish notes the end of a call, and logs it.
func (c *caller) finish(o *outcome, text string) {
	o.ended = c.round.now()
	result := "ok"
	if o.err != nil {
		result = o.err.Error()
	} else if o.timestamp != 0 {
		result = fmt.Sprint("ok at ", o.timestamp)
	}
	o.text = fmt.Sprintf("[%.4f %.4f] %s %s %s: %s", o.sent.Seconds(), o.ended.Seconds(), c.name, c.model.name, text, result)
	c.log.add(o.text)
}

// require makes a call that nothing can excuse from succeeding.
func (c *caller) require(k call) error { return c.send(k).failure() }

func (o *outcome) failure() error {
	if o.err != nil {
		return fmt.Errorf("unexpected error: %v", o)
	}
	return nil
}

func sendGRPC(ctx context.Context, s stub, k call) (timestamp uint64, err error) {
	reply, err := k.grpc(ctx, s)
	if err != nil {
		return 0, err
	}
	status, bare := reply.(*commonpb.Status)
	if !bare {
		status = reply.(interface{ GetStatus() *commonpb.Status }).GetStatus()
	}
	if status.GetCode() != 0 {
		return 0, &statusError{status.Code, status.Reason}
	}
	switch reply := reply.(type) {
	case *milvuspb.MutationResult:
		return reply.Timestamp, nil
	case interface{ GetSessionTs() uint64 }:
		return reply.GetSessionTs(), nil
	}
	return 0, nil
}

func (c *caller) sendREST(ctx context.Context, gateway string, k call) error {
	body := object{"collectionName": c.model.name}
	for name, value := range k.body {
		body[name] = value
	}
	if k.route == "collections/list" {
		clear(body)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+gateway+"/v2/vectordb/"+k.route, bytes.NewReader(encodeJSON(body)))
	if err != nil {
		return err
	}
	request.Header.Set("Request-Timeout", fmt.Sprint(callTimeout.Seconds()))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var text json.RawMessage
	var status struct {
		Code    int32
		Message string
	}
	if err := errors.Join(json.NewDecoder(response.Body).Decode(&text), json.Unmarshal(text, &status)); err != nil {
		return fmt.Errorf("HTTP %s: %w", response.Status, err)
	}
	if status.Code != 0 {
		return &statusError{status.Code, status.Message}
	}
	if k.reply == nil {
		return nil
	}
	return json.Unmarshal(text, k.reply)
}

// data is the usual shape of a REST reply.
type data[T any] struct{ Data T }

func pairs(values object) (list []*commonpb.KeyValuePair) {
	for key, value := range values {
		list = append(list, &commonpb.KeyValuePair{Key: key, Value: fmt.Sprint(value)})
	}
	return list
}

// read makes a read, and has check called later if it succeeds. It is given each of
// the settings that the collection may have had, and must accept one.
func (c *caller) read(k call, check func(*outcome, settings) error) *outcome {
	o, m := c.send(k), c.model
	if c.background && m.backlogged() {
		// In a large collection a check takes longer than a read. The reads go on, so
		// that they race the worker's calls, but only their status is checked.
		check = func(*outcome, settings) error { return nil }
		c.round.count("reads checked by status alone", 1)
	}
	m.expect(func() error { return m.explain(o, true, check) })
	return o
}

// write makes a write, and has apply called later to enter it in the model, unless it
// was refused. Apply must allow for a call whose outcome is unknown.
func (c *caller) write(k call, kind writeKind, apply func(*outcome) error) *outcome {
	m := c.model
	m.writing.RLock()
	defer m.writing.RUnlock()
	o := c.send(k)
	if isDelayed(o.err) && o.ended-o.sent < 100*time.Millisecond {
		c.round.count(promptYetDelayed, 1)
	} else if isDelayed(o.err) {
		c.round.count("slow writes stopped as delayed", 1)
	}
	m.enqueue(o, kind, apply)
	m.expect(func() error { return m.explain(o, false, func(*outcome, settings) error { return nil }) })
	return o
}

// alter makes a call that changes the collection's settings. Only the worker may.
//
// The fuzzer's calls have no send time. So for a second after a gateway has paused, it refuses
// to drop or release what has changed since the pause began. Such a call is made again after that
// second. The model keeps the old settings meanwhile, so the refusal must have changed nothing.
func (c *caller) alter(k call, change func(*settings)) error {
	const maxRefusals, afterPause = 5, 1500 * time.Millisecond
	o := c.send(k)
	for refusals := 1; isDelayed(o.err) && refusals < maxRefusals; refusals++ {
		c.round.count(promptYetDelayed, 1)
		time.Sleep(afterPause)
		o = c.send(k)
	}
	next := c.model.settings().clone()
	change(&next)
	c.model.changes = append(c.model.changes, settingsChange{next, o})
	return o.failure()
}

// poll repeats a call until it reports that some work is done.
func (c *caller) poll(k call, done func() bool) error {
	for began, pause := time.Now(), 10*time.Millisecond; time.Since(began) < callTimeout; pause = min(2*pause, time.Second) {
		if err := c.require(k); err != nil || done() {
			return err
		}
		time.Sleep(pause)
	}
	return fmt.Errorf("%s is still not done after %v", k.text, callTimeout)
}
