package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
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
	if origin != nil {
		v, err := c.ClusterVersion(ctx)
		if err != nil {
			return nil, err
		}
		like.Origin = new(*origin)
		like.Origin.Nonce = rand.Text()
		like.Origin = originAt(*like.Origin, cmp.Or(v.Active, v.Possible())) // An older gateway refuses fields that it does not know.
	}
	create := func(ctx context.Context) error { return c.call(ctx, "create", like, &def, nil) }
	if nonceOf(&like) == "" {
		err = create(ctx)
	} else {
		err = persist(ctx, create)
	}
	return def, err
}

// nonceOf returns the nonce of the restore that is filling a collection, if there is one.
func nonceOf(def *catalog.Collection) string {
	if def == nil || !def.Restoring() {
		return ""
	}
	return def.Origin.Nonce
}

// originAt returns an origin without the fields that need a later version than the active one.
func originAt(o catalog.Origin, active compat.Version) *catalog.Origin {
	if active < compat.Fenced {
		o.LapsedSuccessor, o.Beside, o.GivenTTL = "", 0, catalog.GivenTTL{}
	}
	if active >= compat.Stamped { // Until then a gateway may be one that checks a switch by these, and not by the name's takedowns.
		o.LapsedSuccessor, o.Beside = "", 0
	}
	if active < compat.Attributed {
		o.Nonce = ""
	}
	return &o
}

func (s *Server) create(ctx context.Context, def catalog.Collection, out reply) error {
	if current := s.State.Catalog(); def.Origin != nil && current.Version > 0 {
		def.Origin = originAt(*def.Origin, current.ClusterVersion)
	}
	err := catalog.CheckName(def.Name)
	if err == nil {
		err = def.Schema.Check()
	}
	if err == nil {
		err = s.Gateway.Create(ctx, def, len(def.Shards))
	}
	if errors.Is(err, failure.Exists) && nonceOf(&def) != "" {
		if existing, unknown := s.Gateway.Describe(ctx, def.Name); unknown != nil || nonceOf(existing) == nonceOf(&def) {
			err = unknown
		}
	}
	if err == nil {
		err = failpoint.Hit("restore/created")
	}
	if err != nil {
		return err
	}
	if created := s.State.Catalog().Named(def.Name); created != nil {
		s.awaitLogs(ctx, created.ID)
	}
	return s.describe(ctx, def.Name, out)
}

// awaitLogs gives a new collection's logs time to elect their leaders, which takes several syncs. Not every
// later step of a restore can be repeated. If the logs do not come up, the next step reports that.
func (s *Server) awaitLogs(ctx context.Context, id catalog.ID) {
	_ = persist(ctx, func(ctx context.Context) error {
		c, err := s.Gateway.AwaitOpen(ctx, id)
		if err == nil {
			_, err = c.Logs.Acquire(ctx, shardclient.Freshness{Level: shardclient.Strong})
		}
		return s.Gateway.Explain(id, err)
	})
}

type writeRequest struct {
	Collection catalog.ID
	Rows       []byte // if there are any
	Deletes    []byte // if there are any
	Restore    bool
	SkipBanned bool
	Retry      shardclient.Retry
	// Began is when an import first tried to send these rows. Commands of earlier builds leave it out.
	Began *clockReading
	// Seen, unless zero, is how far the command has read the deletes. Any later one stops the rows, however recent Began is.
	Seen hlc.Timestamp
	// AsOf, unless zero, is that of protocol.GuardFlags. The answer is then a LeftOut.
	AsOf hlc.Timestamp
	// KeepPartitions says that the rows name no partition, so each stays in that of the row which it replaces.
	KeepPartitions bool
	importedAs
}

const (
	// writePatience outlasts a failover, and a wait for a full backlog to be sealed.
	writePatience = time.Minute
	// pause separates two attempts, or two polls.
	pause = 100 * time.Millisecond
	// closeWait is how soon the end of a connection follows its request, if the command has given up.
	closeWait = 25 * time.Millisecond
	// keysPerDelete keeps a request far below maxRequest, even with long keys.
	keysPerDelete = 512
)

// Write upserts rows, which must be valid. If def is that of a collection being
// restored, the write counts as the restore's own. Any other fails if it is held
// up and one of its keys is deleted meanwhile, and some of its rows may then have applied.
// It leaves out the rows whose keys are banned, and returns the key of each.
func (c Client) Write(ctx context.Context, def *catalog.Collection, rows *schema.Rows) (banned []schema.Key, err error) {
	err = c.write(ctx, writeRequest{Collection: def.ID, Restore: def.Restoring(), SkipBanned: true, Rows: codec.Marshal(rows)}, time.Now(), &banned)
	return banned, err
}

// Delete removes the rows that a restore wrote under some keys. It spares any that a client has written since.
func (c Client) Delete(ctx context.Context, def *catalog.Collection, keys []schema.Key) error {
	for batch := range slices.Chunk(keys, keysPerDelete) {
		var encoded codec.Writer
		schema.EncodeKeys(&encoded, batch)
		err := c.write(ctx, writeRequest{Collection: def.ID, Deletes: encoded.Buf}, time.Now(), nil)
		if err != nil {
			return err
		}
	}
	return nil
}

// write gives all its attempts one ID, so that none can apply after another and undo a delete.
func (c Client) write(ctx context.Context, request writeRequest, began time.Time, answer any) error {
	request.Retry = newRetry()
	return persist(ctx, func(ctx context.Context) (err error) {
		if request.Rows != nil && !request.Restore {
			request.Began, err = c.readingAt(ctx, began)
		}
		if err == nil {
			err = c.call(ctx, "write", request, answer, nil)
		}
		return err
	})
}

func newRetry() shardclient.Retry {
	retry := shardclient.Retry{Expiry: hlc.At(time.Now().Add(writePatience))}
	rand.Read(retry.ID[:])
	return retry
}

func (s *Server) write(ctx context.Context, r writeRequest, out reply) error {
	m, def := gateway.Mutation{Restore: r.Restore, SkipBanned: r.SkipBanned}, s.State.Catalog().Get(r.Collection)
	if def == nil {
		return failure.NotFound.Errorf("the collection has been dropped")
	}
	ctx = gateway.Decoded(ctx, "", def)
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
	write := func(retry shardclient.Retry) error {
		m.Retry = retry
		return r.under(ctx, def, func(ctx context.Context) error {
			_, skipped, err := s.Gateway.WriteImported(ctx, def.ID, m, r.KeepPartitions)
			switch {
			case err != nil || len(skipped) == 0:
				return err
			case r.AsOf != 0:
				return s.answerSkipped(ctx, def.ID, skipped, out)
			}
			return out.answer(skipped)
		})
	}
	if r.Restore {
		// No client can write until every batch has applied, and from then on its ID stops a late copy.
		return write(r.Retry)
	}
	if s.State.Catalog().Allows(compat.Attributed) {
		r.Retry.Seen = r.Seen
	}
	if r.AsOf != 0 {
		if err := s.Gateway.DeleteDroppedPartitions(ctx, def); err != nil {
			return err
		}
		r.Retry.AsOf = r.AsOf
	}
	return r.writeImported(ctx, write)
}

// writeImported gives a batch of an import the guard of any other upsert that may have been held up. It never
// follows a delete that overtook it, and it replaces a newer row only if its command is still waiting.
func (r writeRequest) writeImported(ctx context.Context, write func(shardclient.Retry) error) (err error) {
	retry := r.Retry
	if r.Began == nil {
		retry.Sent = retry.Expiry.Add(-writePatience) // by the command's own clock
		err = write(retry)
	} else if retry.Earliest, err = r.Began.moment(); err == nil {
		heldUp := time.Since(retry.Earliest) > protocol.RaceWindow
		retry.Strict = r.Seen != 0
		late := retry
		late.Late = true
		err = write(late)
		if r.AsOf != 0 {
			retry.Earliest = time.Time{} // The leaders skip whatever has been taken down meanwhile.
		}
		if errors.Is(err, shardclient.ErrSuperseded) && wait.Sleep(ctx, closeWait) == nil {
			err = write(retry)
		}
		if errors.Is(err, shardclient.ErrSuperseded) && retry.Strict && !heldUp {
			return errBatchRaced
		}
	}
	if errors.Is(err, shardclient.ErrSuperseded) && r.AsOf != 0 {
		return gateway.ErrTakedownsLost
	}
	if errors.Is(err, shardclient.ErrSuperseded) {
		return errBatchOvertaken
	}
	return err
}

// errBatchOvertaken has a code that stops the command, since another attempt would meet the same delete.
var errBatchOvertaken = failure.Invalid.Errorf("a batch was held up, and one of its rows may have been deleted meanwhile, so only part of " +
	"it may have been written")
