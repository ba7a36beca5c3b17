package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/gateway"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
	"github.com/parcelbright/tidewater/internal/wait"
)

// Describe returns a collection's definition, or an error that matches failure.NotFound.
func (c Client) Describe(ctx context.Context, name string) (def *catalog.Collection, err error) {
	err = c.call(ctx, "describe", name, &def, nil)
	return def, err
}

func (s *Server) describe(ctx context.Context, name string, out reply) error {
	def, err := s.Gateway.Describe(ctx, name)
	if err != nil {
		return err
	}
	return out.answer(def)
}

// Create makes an empty collection that is like another in all but its name and origin.
func (c Client) Create(ctx context.Context, name string, like catalog.Collection, origin *catalog.Origin) (def *catalog.Collection, err error) {
	like.Name, like.Origin = name, origin
	err = c.call(ctx, "create", like, &def, nil)
	return def, err
}

func (s *Server) create(ctx context.Context, def catalog.Collection, out reply) error {
	err := schema.CheckName("collection", def.Name)
	if err == nil {
		err = def.Schema.Check()
	}
	if err == nil && def.Origin != nil {
		err = s.markCopied(ctx, def.Origin.Root)
	}
	if err == nil {
		def.Copied = false
		err = s.Gateway.Create(ctx, def, len(def.Shards))
	}
	if err != nil {
		return err
	}
	return s.describe(ctx, def.Name, out)
}

// markCopied has the writes to a restore's root recorded from now on, if that collection still exists here.
func (s *Server) markCopied(ctx context.Context, root catalog.GlobalID) error {
	all, err := s.Gateway.List(ctx)
	for _, def := range all {
		if def.ID.In(s.ClusterID) == root && !def.Copied {
			err = s.Gateway.Alter(ctx, def.Name, func(newest *catalog.Collection) error {
				newest.Copied = newest.Copied || newest.ID == def.ID
				return nil
			})
		}
	}
	if errors.Is(err, failure.NotFound) {
		return nil
	}
	return err
}

type writeRequest struct {
	Collection catalog.ID
	Rows       []byte // if there are any
	Deletes    []byte // if there are any
	Restore    bool
	Retry      snapshot.Retry
}

const (
	// writePatience outlasts a failover, and a wait for a full backlog to be sealed.
	writePatience = time.Minute
	// pause separates two attempts, or two polls.
	pause = 100 * time.Millisecond
	// keysPerDelete keeps a request far below maxRequest, even with long keys.
	keysPerDelete = 512
)

// Write upserts rows, which must be valid. If def is that of a collection being
// restored, the write counts as the restore's own.
func (c Client) Write(ctx context.Context, def *catalog.Collection, rows *schema.Rows) error {
	return c.write(ctx, writeRequest{Collection: def.ID, Restore: def.Restoring(), Rows: codec.Marshal(rows)})
}

// Delete removes the rows that a restore wrote under some keys. It spares any that a client has written since.
func (c Client) Delete(ctx context.Context, def *catalog.Collection, keys []schema.Key) error {
	for batch := range slices.Chunk(keys, keysPerDelete) {
		var encoded codec.Writer
		schema.EncodeKeys(&encoded, batch)
		err := c.write(ctx, writeRequest{Collection: def.ID, Deletes: encoded.Buf})
		if err != nil {
			return err
		}
	}
	return nil
}

// write gives all its attempts one ID, so that none can apply after another and undo a delete.
func (c Client) write(ctx context.Context, request writeRequest) error {
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	request.Retry = snapshot.Retry{Expiry: hlc.At(time.Now().Add(writePatience))}
	rand.Read(request.Retry.ID[:])
	for {
		err := c.call(ctx, "write", request, nil, nil)
		passing := []failure.Code{failure.Overloaded, failure.Unavailable, failure.Unknown}
		if !slices.Contains(passing, failure.CodeOf(err)) || wait.Sleep(ctx, pause) != nil {
			return err
		}
	}
}

func (s *Server) write(ctx context.Context, r writeRequest, _ reply) error {
	m, def := gateway.Mutation{Retry: r.Retry, Restore: r.Restore}, s.State.Catalog().Get(r.Collection)
	if def == nil {
		return failure.NotFound.Errorf("the collection has been dropped")
	}
	if r.Deletes != nil {
		keys := codec.NewReader(r.Deletes)
		deletes := schema.DecodeKeys(keys)
		if keys.Finish() != nil {
			return failure.Invalid.Errorf("these are not keys")
		}
		return s.deleteRestored(ctx, def.ID, deletes)
	}
	if err := codec.Unmarshal(r.Rows, &m.Rows); err != nil || m.Rows.Dim() != def.Schema.Dim {
		return failure.Invalid.Errorf("these are not rows of collection %q", def.Name)
	}
	_, err := s.Gateway.Write(ctx, def.ID, m)
	return err
}
