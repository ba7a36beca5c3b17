package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// errNoRoute is matched by the error of a call that the node's release lacks.
var errNoRoute = errors.New("unknown call")

// membersTimeout ends a command whose node is paused.
const membersTimeout = 10 * time.Second

// Client talks to one node, or to any gateway.
type Client struct {
	web      *http.Client
	url      string
	gateways *gateways // nil unless AnyGateway made the client
}

// NewClient returns a client of the node with that status URL.
func NewClient(statusURL string, caller auth.Caller) Client {
	return Client{web: caller.HTTP()}.at(statusURL)
}

func (c Client) at(statusURL string) Client {
	c.gateways = nil
	c.url = strings.TrimSuffix(strings.TrimSuffix(statusURL, "/"), "/status")
	return c
}

// Of returns a client of another node.
func (c Client) Of(node meta.Member) Client { return c.at(node.StatusURL) }

// Members returns the cluster's nodes, dead ones too.
func (c Client) Members(ctx context.Context) (members []meta.Member, err error) {
	asking, cancel := context.WithTimeout(ctx, membersTimeout)
	defer cancel()
	err = c.Ask(asking, http.MethodGet, "/members", &members)
	if err != nil && asking.Err() != nil && ctx.Err() == nil {
		return nil, failure.Unavailable.Errorf("%w: %s said nothing for %v; name another with --node", ErrNodeLost, c.url, membersTimeout)
	}
	return members, err
}

// Find returns the first of the cluster's members that matches, and a client of it.
func (c Client) Find(ctx context.Context, what string, match func(meta.Member) bool) (meta.Member, Client, error) {
	members, err := c.Members(ctx)
	if i := slices.IndexFunc(members, match); i >= 0 {
		return members[i], c.Of(members[i]), nil
	}
	return meta.Member{}, c, cmp.Or(err, failure.NotFound.Errorf("there is no %s among %d nodes", what, len(members)))
}

// Ask makes a request that has no body, of any path on the status port, and
// decodes the JSON reply into answer.
func (c Client) Ask(ctx context.Context, method, path string, answer any) error {
	return c.send(ctx, method, path, nil, func(body io.Reader) error { return json.NewDecoder(body).Decode(answer) })
}

func (c Client) send(ctx context.Context, method, path string, body []byte, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set(versionHeader, fmt.Sprint(compat.Newest))
	if blob.WaitReporter(ctx) != nil {
		request.Header.Set(patientHeader, "1")
	}
	response, err := c.web.Do(request)
	if err != nil {
		return failure.Unavailable.Errorf("%w: %w", ErrNodeLost, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		if response.StatusCode == http.StatusNotFound && strings.HasPrefix(path, root) {
			return fmt.Errorf("%s: %w: %s", c.url, errNoRoute, bytes.TrimSpace(why))
		}
		return fmt.Errorf("%s: %s", c.url, bytes.TrimSpace(why))
	}
	return read(response.Body)
}

// callOnce puts the reply's answer in *answer, and shows visit each chunk of data.
func (c Client) callOnce(ctx context.Context, route string, request, answer any, visit func(chunk) error) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.send(ctx, http.MethodPost, root+version+"/"+route, body, func(body io.Reader) (err error) {
		for in := gob.NewDecoder(body); err == nil; {
			var next chunk
			switch err = in.Decode(&next); {
			case err != nil:
				return failure.Unknown.Errorf("%w: the reply of %s broke off: %w", ErrNodeLost, c.url, err)
			case next.Err != "":
				return next.Code.With(next.Err)
			case next.End:
				return nil
			case next.Waiting != "":
				if report := blob.WaitReporter(ctx); report != nil {
					report(fmt.Errorf("at the gateway, %s", next.Waiting))
				}
			case next.Answer:
				err = json.Unmarshal(next.Data, answer)
			case visit != nil:
				err = visit(next)
			}
		}
		return err
	})
}
