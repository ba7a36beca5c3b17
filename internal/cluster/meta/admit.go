package meta

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/auth"
)

const (
	standingPath = "/tidewater/standing"
	admitPath    = "/tidewater/admit"

	// joinLimit bounds one attempt to found or join. It must outlast the waits
	// that a starting etcd makes for a member that is paused.
	joinLimit = 30 * time.Second
)

// standing is what members tell each other about themselves.
type standing struct {
	Addr       string `json:"addr"`
	Cluster    string `json:"cluster"`    // empty from a version that did not say
	Generation uint64 `json:"generation"` // 0 while seeking
	Leads      bool   `json:"leads"`
}

func (s *Server) serveStanding(w http.ResponseWriter, _ *http.Request) {
	generation, voter := s.state()
	own := standing{Addr: s.Addr, Cluster: s.Cluster, Generation: generation}
	if voter != nil {
		own.Leads = voter.leads()
	}
	json.NewEncoder(w).Encode(own)
}

// survey returns the standing of each other member that answers.
func (s *Server) survey(ctx context.Context) []standing {
	ctx, cancel := context.WithTimeout(ctx, heartbeat)
	defer cancel()
	others := make([]standing, len(s.Members))
	var asking sync.WaitGroup
	for i, addr := range s.Members {
		if addr == s.Addr {
			continue
		}
		asking.Go(func() {
			if reply, err := s.ask(ctx, http.MethodGet, addr, standingPath, &others[i]); err == nil {
				reply.Close()
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(others, func(other standing) bool { return other.Addr == "" })
}

func peerClient(guard *auth.Guard) *http.Client {
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: guard.Peer()}}
}

// AskCluster asks embedded etcd members for the ID of their cluster. It returns expected as soon as
// one of them names that. Otherwise it returns what another has named, or "" if none answers.
func AskCluster(ctx context.Context, guard *auth.Guard, members []string, expected string) (cluster string) {
	ctx, cancel := context.WithTimeout(ctx, heartbeat)
	defer cancel()
	asker := &Server{ServerConfig: ServerConfig{Guard: guard}, peers: peerClient(guard)}
	answers := make(chan string, len(members))
	for _, addr := range members {
		go func() {
			var other standing
			if reply, err := asker.ask(ctx, http.MethodGet, addr, standingPath, &other); err == nil {
				reply.Close()
			}
			answers <- other.Cluster
		}()
	}
	for range members {
		if cluster = cmp.Or(<-answers, cluster); cluster != "" && cluster == expected {
			break
		}
	}
	return cluster
}

// ask decodes the first JSON value of a member's reply, and leaves the reply open.
func (s *Server) ask(ctx context.Context, method, addr, path string, answer any) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.Guard.Scheme()+"://"+addr+path, nil)
	if err != nil {
		return nil, err
	}
	reply, err := s.peers.Do(request)
	if err != nil {
		return nil, err
	}
	body := io.LimitReader(reply.Body, 1<<16)
	if reply.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(body)
		err = fmt.Errorf("%s refused: %s", addr, strings.TrimSpace(string(reason)))
	} else if err = json.NewDecoder(body).Decode(answer); err == nil {
		return reply.Body, nil
	}
	reply.Body.Close()
	return nil, err
}

// join has the leader admit this member, and returns once it votes.
func (s *Server) join(ctx context.Context, leader string) (*etcd, error) {
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	peerURL, err := s.peerURL()
	if err != nil {
		return nil, err
	}
	var cluster string
	query := url.Values{"member": {s.Addr}, "peer": {peerURL.String()}}
	admission, err := s.ask(ctx, http.MethodPost, leader, admitPath+"?"+query.Encode(), &cluster)
	if err != nil {
		return nil, err
	}
	defer admission.Close()
	// The leader ends its reply when it has promoted us or has given up.
	go func() {
		io.Copy(io.Discard, admission)
		if wait.Sleep(ctx, heartbeat) == nil {
			cancel()
		}
	}()
	return s.startEtcd(ctx, peerURL, cluster, "")
}

// serveAdmit replaces a member's last incarnation by a learner, sends the
// member list that it needs to start, and promotes it once it has caught up.
// Admitting one at a time keeps that list true while it is in use.
func (s *Server) serveAdmit(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), joinLimit)
	defer cancel()
	select {
	case s.admitting <- struct{}{}:
		defer func() { <-s.admitting }()
	case <-ctx.Done():
		return
	}
	_, voter := s.state()
	name := r.FormValue("member")
	peerURLs, err := types.NewURLs([]string{r.FormValue("peer")})
	if err != nil || voter == nil || name == s.Addr || !slices.Contains(s.Members, name) {
		http.Error(w, "not serving, or "+name+" is not a fellow member", http.StatusConflict)
		return
	}
	now := time.Now()
	learner := membership.NewMemberAsLearner(name, peerURLs, now.String(), &now)
	cluster, err := voter.replace(ctx, learner)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	json.NewEncoder(w).Encode(cluster)
	http.NewResponseController(w).Flush()
	voter.promote(ctx, learner.ID)
}
