package milvus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// collection is a definition with its declared schema decoded. It is immutable.
type collection struct {
	*catalog.Collection
	// Name is what the call calls the collection, which may be an alias. fullName is that with its database.
	Name, fullName string
	declared       *schemapb.CollectionSchema
	level          commonpb.ConsistencyLevel
	created        hlc.Timestamp

	fields   []field // as declared, and then the dynamic field
	key      *field
	vector   *field // the one that places rows, or nil if they are placed by key
	searched *field // by a search that names no field; nil if it must name one

	// These are set only while it is being altered. See touch.
	recordsTouches bool
	touchedIn      uint64

	// These are set only in one call's own copy. See scope.go.
	scope   *filter.Expr        // the partitions that a read may see, or nil for all
	target  []catalog.Partition // the one that a write names, or nil
	lenient bool                // rows are decoded only to be hashed, so no value is checked
}

// field says where one of a client's fields is in a row.
type field struct {
	schema.Field // its Type is not set for the vector that places rows
	*scorer      // nil unless it is a vector field
	dataType     schemapb.DataType
	attr         int          // its position in Schema.Attrs, or -1
	fallback     schema.Value // its default value, or null
}

func (f *field) dynamic() bool { return f.Name == schema.DynamicField }

// collection returns the definition for a call that goes on to the logs, which find out if it is stale.
func (s *server) collection(ctx context.Context, name string) (*collection, error) {
	if callOf(ctx).mustNotWait() {
		return s.lookUp(ctx, name, knownCollection)
	}
	return s.lookUp(ctx, name, Gateway.Collection)
}

// described returns the definition for a call that is answered from the definition alone.
func (s *server) described(ctx context.Context, name string) (*collection, error) {
	if callOf(ctx).mustNotWait() {
		return nil, ops.ErrMustWait
	}
	return s.lookUp(ctx, name, Gateway.Describe)
}

func (s *server) lookUp(ctx context.Context, name string, find func(Gateway, context.Context, string) (*catalog.Collection, error)) (*collection, error) {
	if err := schema.CheckName("collection", name); err != nil {
		return nil, err
	}
	full := fullName(ctx, name)
	def, err := find(s.gateway, ctx, full)
	if err := s.permit(ctx, name, def, err); err != nil {
		return nil, err
	}
	if errors.Is(err, failure.NotFound) {
		if full != name {
			if _, err := s.collectionsInDatabase(ctx); err != nil {
				return nil, err
			}
		}
		// Older clients go by these words.
		return nil, failure.NotFound.With(fmt.Sprintf("can't find collection: collection not found[collection=%s]", name))
	} else if err != nil {
		return nil, err
	}
	c, err := s.collections.get(def, newCollection)
	if err != nil || def.Name == full {
		return c, err
	}
	aliased := *c
	aliased.Name, aliased.fullName = name, full
	return &aliased, nil
}

// permit fails unless a call may be told the result of looking up a name.
func (s *server) permit(ctx context.Context, name string, def *catalog.Collection, lookUpErr error) error {
	call := ops.From(ctx)
	if call == nil || call.Principal.User() == "" {
		return nil
	}
	if lookUpErr != nil && !errors.Is(lookUpErr, failure.NotFound) { // The error may describe the collection.
		def = s.gateway.CachedCatalog().Resolve(call.FullName(name))
	}
	if callOf(ctx).mustNotWait() && !s.layer.Allows(call, def) {
		return ops.ErrMustWait // It may have been granted since this catalog.
	}
	return s.layer.Permit(call, name, def)
}

func (s *server) collectionByID(ctx context.Context, id int64) (*collection, error) {
	all, err := s.collectionsInDatabase(ctx)
	if err != nil {
		return nil, err
	}
	for _, def := range all {
		if def.ID == catalog.ID(id) {
			return s.collections.get(def, newCollection)
		}
	}
	return nil, failure.NotFound.Errorf("no collection has the ID %d", id)
}

// readable returns a collection that has not been released.
func (s *server) readable(ctx context.Context, name string) (*collection, error) {
	c, err := s.collection(ctx, name)
	if err == nil && c.Released {
		c, err = s.described(ctx, name) // This refusal never reaches the logs, so it needs a current definition.
	}
	for err == nil && c.TTLIsEnding() {
		if callOf(ctx).mustNotWait() {
			return nil, ops.ErrMustWait
		}
		err = s.gateway.AwaitTTL(ctx, c.ID)
		if err == nil {
			c, err = s.collection(ctx, name)
		}
	}
	if err == nil && c.Released {
		return nil, c.errNotLoaded()
	}
	return c, err
}

func (c *collection) errNotLoaded() error {
	return coded{invalid("collection not loaded[collection=%s]", c.Name), notLoaded}
}

// resolved returns c as the layer of operations takes it.
func (s *server) resolved(c *collection) ops.Collection {
	return ops.Collection{Collection: c.Collection, CalledBy: c.fullName, Gateway: s.gateway}
}

// read answers a query that was built from c, unless c turns out to have been replaced.
func (s *server) read(ctx context.Context, c *collection, q gateway.Query) (gateway.Answer, error) {
	call := ops.From(ctx)
	if anyMayRunLong(q.Requests) {
		if err := call.BeginScan(); err != nil {
			return gateway.Answer{}, err
		}
	}
	q.Reserve = call.ReserveResult
	return s.readLive(ctx, c, q)
}

// readCurrent fails if c is no longer its collection's definition.
func (s *server) readCurrent(ctx context.Context, c *collection, q gateway.Query) (gateway.Answer, error) {
	call := callOf(ctx)
	call.beginRead(c, &q)
	answer, err := s.gateway.Read(ctx, c.ID, q)
	call.endRead(&answer)
	return answer, cmp.Or(err, c.checkEpoch(&answer))
}

// checkEpoch fails if c had been replaced by the time of an answer.
func (c *collection) checkEpoch(answer *gateway.Answer) error {
	if answer.Epoch > c.Epoch {
		return ops.ErrRedefined
	}
	return nil
}

func anyMayRunLong(requests []read.Request) bool {
	for i := range requests {
		if mayRunLong(&requests[i]) {
			return true
		}
	}
	return false
}

// mayRunLong reports whether a read is anything but an approximate search, a search for a few terms, or a get.
func mayRunLong(r *read.Request) bool {
	_, byKey, _ := r.Filter.Keys()
	return r.Filter.Costly() || !r.Approximate() && !byKey && !r.Field.Quick()
}

func isDropped(err error) bool {
	return errors.Is(err, shardclient.ErrDropped) || errors.Is(err, gateway.ErrDropped)
}

// maxDrops is how often one call starts again because its collection was dropped.
const maxDrops = 4

// withCurrentDefinition runs a read, and runs it again if its collection was changed, or was dropped
// and perhaps created anew. The gateway has been told of the change by then, so the next lookup finds it.
// A read that is overtaken by one change after another goes on until its caller's deadline.
func withCurrentDefinition[Reply any](ctx context.Context, read func() (Reply, error)) (Reply, error) {
	call := ops.From(ctx)
	mark := call.Mark()
	for drops := 0; ; call.Rewind(mark) {
		reply, err := read()
		if isDropped(err) && drops < maxDrops {
			drops++
		} else if !errors.Is(err, ops.ErrRedefined) || ctx.Err() != nil {
			return reply, err
		}
	}
}

// explainDrop keeps a write to c from being refused as "not found" when a new collection has c's name,
// since the sender of a delete would conclude that its rows are gone. Unlike a read, the write is not
// run again, because it may have been meant for the old collection.
func (s *server) explainDrop(ctx context.Context, c *collection, err error) error {
	if errors.Is(err, shardclient.ErrDropped) && !errors.Is(err, failure.Unknown) {
		// The logs have told of the drop before the catalog has. If the name is now free, or is about to be, a retry is of no use.
		current, lookupErr := s.described(ctx, c.Name)
		if errors.Is(lookupErr, failure.NotFound) {
			return lookupErr
		}
		if lookupErr == nil && current.Dropping() {
			err = gateway.ErrDropped
		}
	}
	if !errors.Is(err, gateway.ErrDropped) {
		return err
	}
	current, lookupErr := s.collection(ctx, c.Name)
	if lookupErr != nil {
		return lookupErr
	}
	if current.ID != c.ID {
		return failure.Unavailable.Errorf("collection %q has been dropped and created again; repeat the call if it is meant for the new one", c.Name)
	}
	return err
}

func newCollection(def *catalog.Collection) (*collection, error) {
	created, _ := strconv.ParseUint(def.Notes[catalog.NoteCreated], 10, 64)
	c := &collection{
		Collection: def, Name: localName(def.Name), fullName: def.Name, declared: &schemapb.CollectionSchema{}, created: hlc.Timestamp(created),
		level: commonpb.ConsistencyLevel(commonpb.ConsistencyLevel_value[def.Consistency]),
	}
	err := protojson.Unmarshal([]byte(def.Declared), c.declared)
	c.declared.Name = c.Name // which differs if it was renamed, or restored under another name
	showProperties(c.declared, def.Properties)
	if err = errors.Join(err, c.placeFields()); err != nil {
		return nil, failure.Unavailable.Errorf("the catalog's definition of collection %q is damaged: %v", def.Name, err)
	}
	return c, nil
}

func (c *collection) placeFields() error {
	s := &c.Schema
	for _, declared := range c.declared.Fields {
		f := field{Field: schema.Field{ID: s.VectorID, Name: declared.Name, Dim: s.Dim, Precision: s.Precision}, dataType: declared.DataType, attr: s.Attr(declared.Name)}
		if f.attr >= 0 {
			f.Field = s.Attrs[f.attr]
			f.fallback, _ = defaultOf(declared, f.Field, s) // checked at creation
		} else if declared.IsPrimaryKey {
			f.Field = s.Key
		}
		c.fields = append(c.fields, f)
	}
	if dynamic := s.DynamicAttr(); dynamic >= 0 {
		c.fields = append(c.fields, field{Field: s.Attrs[dynamic], dataType: schemapb.DataType_JSON, attr: dynamic})
	}
	c.key, c.vector = c.field(s.Key.Name), c.field(s.Vector)
	if c.key == nil || c.vector == nil && !s.PlacedByKey() {
		return errors.New("the key or the vector is missing")
	}
	return c.placeScorers()
}

// field returns the field with that name, or nil.
func (c *collection) field(name string) *field {
	for i := range c.fields {
		if c.fields[i].Name == name {
			return &c.fields[i]
		}
	}
	return nil
}

func (c *collection) createdMillis() uint64 { return uint64(c.created.Time().UnixMilli()) }

// alter makes a change that clients can observe, and returns when no gateway can answer without it.
// It raises the epoch even if edit changes nothing, since the call may repeat one that failed half way.
func (s *server) alter(ctx context.Context, name string, edit func(*collection) error) error {
	return s.editDefinition(ctx, name, func(c *collection) error {
		ttl := c.Properties.TTL
		c.Epoch++
		c.dateRemovals()
		c.recordsTouches = s.gateway.Allows(compat.Fenced)
		c.touch()
		metrics, before, released := c.metricsByField(), c.Schema, c.releasedPartitions()
		// 9c5d3a5 would take a collection with these notes for another than the one that it exported.
		if err := edit(c); err != nil || !s.gateway.Allows(compat.Fenced) {
			return err
		}
		now := hlc.At(failpoint.Wall())
		for name, metric := range c.metricsByField() {
			if was, existed := metrics[name]; existed && metric != was {
				c.NoteRedefined(name, now)
			}
		}
		if c.Schema.Timezone != before.Timezone {
			c.NoteRedefined(zoneSubject, now)
		}
		changed := func(p catalog.Partition) bool { return released[p.ID] != (p.Released && !c.Released) }
		if slices.ContainsFunc(c.Partitions, changed) {
			c.NoteRedefined(loadedSubject, now)
		}
		if c.Properties.TTL != ttl {
			c.NoteRedefined(schema.WrittenField, hlc.At(s.gateway.ExpiryTime(c.Collection)))
		}
		for _, added := range c.Schema.Attrs[len(before.Attrs):] {
			if added.Hidden() {
				continue
			}
			c.touch(catalog.FieldPart(added.Name))
			if before.Dynamic {
				c.NoteRedefined(added.Name, now)
			}
		}
		return nil
	})
}

// editDefinition edits the newest definition of a collection, whose Indexes and LastRemovals edit may change in place.
func (s *server) editDefinition(ctx context.Context, name string, edit func(*collection) error) error {
	if _, err := s.collection(ctx, name); err != nil {
		return err
	}
	return s.gateway.Alter(ctx, fullName(ctx, name), func(def *catalog.Collection) error {
		if err := s.layer.Permit(ops.From(ctx), name, def); err != nil { // The name may have passed to another since.
			return err
		}
		def.Indexes, def.LastRemovals = maps.Collect(maps.All(def.Indexes)), maps.Collect(maps.All(def.LastRemovals)) // copies, never nil
		c, err := newCollection(def)
		if err != nil {
			return err
		}
		return edit(c)
	})
}
