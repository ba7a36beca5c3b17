package node

import (
	"context"
	"path/filepath"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/coordinator"
	"github.com/parcelbright/tidewater/internal/indexer"
	"github.com/parcelbright/tidewater/internal/stream"
)

// role is one of a node's jobs. Making one registers its message handlers.
type role interface {
	Run(context.Context) error
	Ready() bool
}

func (n *node) addRoles(p *parts, env cluster.Node) error {
	for _, name := range AllRoles {
		if !n.has(name) {
			continue
		}
		env.Dir, env.Log = filepath.Join(n.Dir, name), n.log.With("role", name)
		switch name {
		case cluster.Meta:
			p.roles = append(p.roles, coordinator.New(env))

		case cluster.Stream:
			server := stream.New(env)
			p.roles, p.stream = append(p.roles, server), server

		case cluster.Query:

		case cluster.Index:
			p.roles = append(p.roles, indexer.New(env))

		case cluster.Gateway:
		}
	}
	return nil
}
