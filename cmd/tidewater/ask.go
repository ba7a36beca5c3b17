package main

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/access"
	"github.com/parcelbright/tidewater/internal/local"
)

// nodeHelp describes a flag that is passed to locate.
const nodeHelp = "the status URL of any node, or the folder of a local cluster"

// locate returns a status URL as it is, and for a local cluster's folder its last
// gateway's. It also returns the credentials with which to call.
func locate(node string) (statusURL string, caller access.Caller, err error) {
	if data, err := os.ReadFile(filepath.Join(node, "cluster.json")); err == nil {
		var cluster local.Manifest
		if err := json.Unmarshal(data, &cluster); err != nil || len(cluster.Nodes) == 0 {
			return "", caller, errors.Join(errors.New("cluster.json lists no nodes"), err)
		}
		node = cluster.Nodes[len(cluster.Nodes)-1].StatusURL
	}
	caller, err = access.CallerFromEnv()
	return node, caller, err
}

// askNode makes a request of a node's status port, and decodes the reply.
func askNode(method, node, path string, answer any) error {
	node, caller, err := locate(node)
	if err != nil {
		return err
	}
	request, err := http.NewRequest(method, strings.TrimSuffix(node, "/status")+path, nil)
	if err != nil {
		return err
	}
	web := caller.HTTP()
	web.Timeout = 30 * time.Second
	reply, err := web.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(reply.Body)
		return errors.New(strings.TrimSpace(string(why)))
	}
	return json.NewDecoder(reply.Body).Decode(answer)
}
