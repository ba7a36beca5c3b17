package milvus

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file recognises a retry by what was sent, however its collection has been altered since the first attempt. It hashes the request
// as a neutral definition decodes it. For most collections that is their own, so their calls keep the hashes that earlier releases gave them.

// hasher decodes a request under some definition, and hashes it.
type hasher func(*collection) (uint64, error)

// neutral returns c without its time zone and its limits.
func (s *server) neutral(c *collection) *collection {
	n, def := *c, *c.Collection
	n.Collection, n.lenient = &def, true
	if s.gateway.Allows(compat.Fenced) {
		def.Schema.Timezone = ""
	}
	return &n
}

func (c *collection) wasDynamic(f field) bool { return f.attr >= 0 && c.RedefinedAt(f.Name) != 0 }

// undeclared returns c as if no field had taken over a dynamic field's name.
func (c *collection) undeclared() *collection {
	u, def := *c, *c.Collection
	u.Collection, def.Schema.Attrs = &def, slices.Clone(def.Schema.Attrs)
	for _, f := range c.fields {
		if c.wasDynamic(f) {
			def.Schema.Attrs[f.attr].Name = " " // which no request can name
		}
	}
	u.fields = slices.DeleteFunc(slices.Clone(c.fields), c.wasDynamic)
	u.key, u.vector = u.field(c.key.Name), u.field(c.Schema.Vector)
	return &u
}

// hashNeutrally hashes the rows of a call.
func (s *server) hashNeutrally(ctx context.Context, c *collection, hashIn hasher) (uint64, error) {
	n := s.neutral(c)
	if hasJSONRows(ctx) { // Unlike columns, those do not say which of their fields are dynamic.
		if hash, err := hashIn(n.undeclared()); err == nil {
			return hash, nil
		}
	}
	return hashIn(n)
}

// hashAsSent is hashNeutrally for rows whose hash under c itself is known. It decodes them again only if that may matter.
func (s *server) hashAsSent(ctx context.Context, c *collection, own uint64, mismatch bool, hashIn hasher) uint64 {
	inJSON := hasJSONRows(ctx)
	matters := func(f field) bool {
		return f.Type == schema.Timestamp && c.Schema.Timezone != "" || inJSON && c.wasDynamic(f)
	}
	if mismatch || slices.ContainsFunc(c.fields, matters) {
		if hash, err := s.hashNeutrally(ctx, c, hashIn); err == nil {
			return hash
		}
	}
	return own
}

// hashFilterDelete hashes a delete that needs a scan. Which is its filter under c, without its partition.
func (s *server) hashFilterDelete(ctx context.Context, c *collection, r *milvuspb.DeleteRequest, which *filter.Expr, options deleteOptions) (uint64, error) {
	hashOf := func(text []byte) uint64 { return hashKeys(c, nil) ^ xxhash.Sum64(text) ^ options.hash() }
	if !s.gateway.Allows(compat.Fenced) {
		return hashOf(codec.Marshal(c.inTarget(which).Lenient())), nil
	}
	if options.banImplied {
		options = deleteOptions{DeleteOptions: ops.DeleteOptions{UnchangedSince: options.UnchangedSince}}
	}
	if keys, _, sufficient := which.Keys(); sufficient && options == (deleteOptions{}) {
		return hashTarget(c, hashKeys(c, keys)), nil // It needed no scan while the default partition was the only one.
	}
	var err error
	if c.Schema.Timezone != "" || slices.ContainsFunc(c.fields, c.wasDynamic) {
		which, err = s.neutral(c).undeclared().filter(ctx, r.Expr, r.ExprTemplateValues)
	}
	if errors.Is(err, failure.Invalid) || errors.Is(err, failure.Unsupported) { // No dynamic field can be used like that.
		text, err := proto.MarshalOptions{Deterministic: true}.Marshal(&milvuspb.DeleteRequest{Expr: r.Expr, ExprTemplateValues: r.ExprTemplateValues})
		return hashTarget(c, hashOf(text)), err
	}
	if err != nil {
		return 0, err
	}
	return hashTarget(c, hashOf(codec.Marshal(which.Lenient()))), nil // A retry may follow the raise to compat.Stamped.
}

// sentRows is what identifies the rows of a call in any collection.
type sentRows struct {
	kind     func(*collection) sdkretry.WriteKind
	hash     hasher
	takedown bool
}

var errUnrecorded = errors.New("the logs keep no record of such a call")

// sentDelete identifies a delete as deleteRows does.
func (s *server) sentDelete(ctx context.Context, options deleteOptions, request func(*collection) *milvuspb.DeleteRequest) *sentRows {
	identify := func(c *collection) (sdkretry.WriteKind, uint64, error) {
		r := request(c)
		which, err := c.filter(ctx, r.Expr, r.ExprTemplateValues)
		if err != nil {
			which, err = c.undeclared().filter(ctx, r.Expr, r.ExprTemplateValues)
		}
		if err != nil || which == nil {
			return sdkretry.Keyed, 0, cmp.Or(err, invalid("the filter is empty"))
		}
		options.UnchangedSince, _ = conditionOf(ctx) // With a malformed one, no attempt has applied.
		options := options
		if options.Ban == nil && c.Properties.DeletesAreBans {
			options.Ban, options.banImplied = &ban.Order{}, true
		}
		keys, _, sufficient := c.inTarget(which).Keys()
		switch {
		case sufficient && (options.UnchangedSince != 0 || options.Ban != nil && !options.banImplied):
			return sdkretry.Keyed, 0, errUnrecorded
		case sufficient:
			return sdkretry.Keyed, hashKeys(c, keys), nil
		}
		hash, err := s.hashFilterDelete(ctx, c, r, which, options)
		return sdkretry.Unkeyed, hash, err
	}
	return &sentRows{
		kind: func(c *collection) sdkretry.WriteKind {
			kind, _, _ := identify(c)
			return kind
		},
		hash: func(c *collection) (uint64, error) {
			_, hash, err := identify(c)
			return hash, err
		},
		takedown: true,
	}
}

// askTimeout bounds the wait of a call that will fail anyway.
const askTimeout = time.Second

// appliedWhileItFitted is for the refusal of a write that does not fit its collection, or that has none.
// It reports whether an attempt at the same call may have applied while they did.
func (s *server) appliedWhileItFitted(ctx context.Context, to writeTarget, age sdkretry.Age, refusal error) bool {
	worthAsking := age.SDK != sdkretry.None && (age.SDK != sdkretry.Go || age.Retries > 0) || age.Expiry != 0 || !age.ResentSince.IsZero()
	if !worthAsking || !dependsOnDefinition(refusal) {
		return false
	}
	name := fullName(ctx, to.name)
	return slices.ContainsFunc(alteredHolders(s.gateway.Catalog(ctx), name), func(def *catalog.Collection) bool {
		holder, err := s.holderOf(def, name, to.partition)
		return err == nil && s.mayHaveApplied(ctx, holder, age, to.rows)
	})
}

// mayHaveApplied reports whether c's logs have a record of a call that has yet to be identified, or cannot say.
func (s *server) mayHaveApplied(ctx context.Context, c *collection, age sdkretry.Age, sent *sentRows) bool {
	hash, err := s.hashNeutrally(ctx, c, sent.hash)
	if err != nil {
		return errors.Is(err, errUnrecorded) // Otherwise the call never fitted it.
	}
	age.Takedown = sent.takedown
	age.Identify(sent.kind(c), hash)
	ctx, cancel := context.WithTimeout(gateway.Decoded(ctx, "", c.Collection), askTimeout)
	defer cancel()
	return s.resolved(c).MayHaveApplied(ctx, age.Fingerprint)
}

// mayBeReencoded is for rows that were made for an earlier schema, and no longer fit. It reports whether they may have applied
// while they did. Their restart would have another hash, so they must pass the guard first. With a retry ID, they are stopped.
func (s *server) mayBeReencoded(ctx context.Context, c *collection, call *writeCall, sent *sentRows) (bool, error) {
	applied := s.mayHaveApplied(ctx, c, call.Age, sent)
	if applied && call.Expiry != 0 {
		return true, errResent("its rows no longer fit the collection's schema")
	}
	return applied, nil
}

// unfit is the refusal of a write that a definition cannot decode.
type unfit struct{ error }

func (e unfit) Unwrap() error { return e.error }

func markUnfit(err error) error {
	if failure.CodeOf(err) == failure.Invalid {
		return unfit{err}
	}
	return err
}

func isUnfit(err error) bool {
	_, is := errors.AsType[unfit](err)
	return is
}

func dependsOnDefinition(refusal error) bool {
	special, _ := errors.AsType[coded](refusal)
	if special.milvusCode == schemaMismatch { // The SDK goes on with the call.
		return false
	}
	return isUnfit(refusal) || special.milvusCode == partitionNotFound || failure.CodeOf(refusal) == failure.NotFound
}

// alteredHolders returns the collection that has a name, if it has ever been altered, and those that have given the name up.
func alteredHolders(c *catalog.Catalog, name string) []*catalog.Collection {
	holders := []*catalog.Collection{c.Resolve(name)}
	for _, move := range slices.Backward(c.MovesOf(name)) {
		if former := c.Get(move.From); !slices.Contains(holders, former) {
			holders = append(holders, former)
		}
	}
	return slices.DeleteFunc(holders, func(def *catalog.Collection) bool { return def == nil || def.Epoch == 0 || def.Dropping() })
}

// holderOf returns def as it would hash a call that was sent to a name and a partition, though it may now have neither.
func (s *server) holderOf(def *catalog.Collection, name, partition string) (*collection, error) {
	cached, err := s.collections.get(def, newCollection)
	if err != nil {
		return nil, err
	}
	holder := new(*cached)
	holder.fullName = name
	if partition == "" {
		return holder, nil
	}
	narrowed, err := holder.writing(partition)
	if err == nil || holder.Schema.Attr(schema.PartitionField) < 0 {
		return narrowed, err
	}
	holder.target = []catalog.Partition{{ID: -1, Name: partition}} // Only its name is hashed.
	return holder, nil
}
