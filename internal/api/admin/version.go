package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// ClusterVersion says how far an upgrade has got.
type ClusterVersion struct {
	Active compat.Version // zero until the catalog is first changed
	Nodes  []meta.Member
}

// Possible returns the newest version that every live node supports, or zero if none is listed.
func (v ClusterVersion) Possible() (possible compat.Version) {
	for _, m := range v.Nodes {
		if newest := m.Supports().Newest; m.Alive && (possible == 0 || newest < possible) {
			possible = newest
		}
	}
	return possible
}

// Behind names the live nodes that lack a version which another live node supports.
func (v ClusterVersion) Behind() (names []string) {
	var newest compat.Version
	for _, m := range v.Nodes {
		if m.Alive {
			newest = max(newest, m.Supports().Newest)
		}
	}
	for _, m := range v.Nodes {
		if m.Alive && m.Supports().Newest < newest {
			names = append(names, m.Name)
		}
	}
	return names
}

type versionRequest struct{ Raise bool }

// ClusterVersion returns the active version, and those that the nodes support.
func (c Client) ClusterVersion(ctx context.Context) (v ClusterVersion, err error) {
	err = c.call(ctx, "cluster-version", versionRequest{}, &v, nil)
	return v, err
}

// RaiseClusterVersion makes the live nodes' newest version active. It refuses unless they all support it.
func (c Client) RaiseClusterVersion(ctx context.Context) (v ClusterVersion, err error) {
	err = c.call(ctx, "cluster-version", versionRequest{Raise: true}, &v, nil)
	return v, err
}

func (s *Server) clusterVersion(ctx context.Context, r versionRequest, out reply) error {
	if r.Raise {
		if err := s.raiseClusterVersion(ctx); err != nil {
			return err
		}
	}
	if err := s.State.Refresh(ctx); err != nil {
		return err
	}
	return out.answer(ClusterVersion{s.State.Catalog().ClusterVersion, s.Members(ctx)})
}

var errAlreadyActive = errors.New("the version is already active")

// raiseClusterVersion may overlook an older node that is starting or cut off. That one exits when it reads the catalog.
func (s *Server) raiseClusterVersion(ctx context.Context) error {
	if !s.Meta.HasQuorum(ctx) {
		return failure.Unavailable.Errorf("etcd has no majority, so it is not known which nodes are running")
	}
	v := ClusterVersion{Nodes: append([]meta.Member{s.Meta.Self()}, s.Members(ctx)...)}
	if behind := v.Behind(); len(behind) > 0 {
		return failure.Invalid.Errorf("some nodes run an earlier release, such as %s; upgrade or stop them first", behind[0])
	}
	err := s.State.Update(ctx, func(c *catalog.Catalog) error {
		if c.Allows(v.Possible()) {
			return errAlreadyActive
		}
		c.ClusterVersion = v.Possible()
		return nil
	})
	if errors.Is(err, errAlreadyActive) {
		return nil
	}
	return err
}

// versionHeader has the newest cluster version that the caller's program supports. Unversioned releases send none.
const versionHeader = "Tidewater-Cluster-Version"

// definitionRoutes are those with which a backup, an export, a restore or an import gets or gives a collection's definition.
var definitionRoutes = []string{"describe", "snapshot", "create"}

// checkCaller refuses to let a program that is older than the cluster copy a collection. It would leave out what it does not know.
func (s *Server) checkCaller(route string, r *http.Request) error {
	if !slices.Contains(definitionRoutes, route) {
		return nil
	}
	newest, _ := strconv.Atoi(r.Header.Get(versionHeader))
	if active := max(s.State.Catalog().ClusterVersion, compat.Oldest); newest < int(active) {
		return failure.Invalid.Errorf("this program is too old for the cluster, which is at version %d; run the command with the release that the nodes run", active)
	}
	return nil
}
