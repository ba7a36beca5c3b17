package milvus

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// banProperty makes every delete in a collection a ban, so that a stock SDK's takedown is final. It is off by default because
// a program that deletes a row and writes it again would fail, and because each ban is kept for ever. Turn it on
// if every delete is a takedown. See journal/api/bans-api.md.
const banProperty = "tidewater.deletes_are_bans"

// Milvus's properties.
const (
	ttlProperty         = "collection.ttl.seconds"
	ttlFieldProperty    = "ttl_field"
	dynamicProperty     = "dynamicfield.enabled"
	givenKeysProperty   = "allow_insert_auto_id"
	descriptionProperty = "collection.description"
	isolationProperty   = "partitionkey.isolation"
	mmapProperty        = "mmap.enabled"
	lazyProperty        = "lazyload.enabled"
	offsetsProperty     = "indexoffsetcache.enabled"
)

// isHint reports whether a property of a collection, a field or an index only tunes how Milvus
// keeps its data. Those change no answer, so they are recorded and described back.
func isHint(key string) bool {
	return key == mmapProperty || key == lazyProperty || key == offsetsProperty || key == isolationProperty || isWarmup(key)
}

func isWarmup(key string) bool {
	return slices.Contains([]string{"warmup", "warmup.scalarField", "warmup.scalarIndex", "warmup.vectorField", "warmup.vectorIndex"}, key)
}

// checkValues refuses a value that its property cannot have.
func checkValues(properties []*commonpb.KeyValuePair) error {
	switches := []string{banProperty, dynamicProperty, givenKeysProperty, isolationProperty, mmapProperty, lazyProperty, offsetsProperty}
	for _, p := range properties {
		if slices.Contains(switches, p.Key) && !strings.EqualFold(p.Value, "false") && !strings.EqualFold(p.Value, "true") {
			return invalid("the property %s must be true or false, not %.40q", p.Key, p.Value)
		}
		if isWarmup(p.Key) && !slices.Contains([]string{"sync", "async", "disable"}, p.Value) {
			return invalid("the property %.80s must be sync, async or disable, not %.40q", p.Key, p.Value)
		}
	}
	return nil
}

// checkProperties refuses any collection property that is not supported.
func checkProperties(properties []*commonpb.KeyValuePair) error {
	return cmp.Or(checkValues(properties), checkOptions("collection property", properties,
		banProperty, feedProperty, ttlProperty, ttlFieldProperty, dynamicProperty, givenKeysProperty, descriptionProperty, timezoneKey,
		collectionPrefix+searchRateProperty, collectionPrefix+queryRateProperty, collectionPrefix+insertRateProperty))
}

// checkAlteration checks a call that sets or drops properties.
func checkAlteration(set []*commonpb.KeyValuePair, drop []string) error {
	switch {
	case len(set)+len(drop) == 0:
		return invalid("name a property to set or drop")
	case len(set) > 0 && len(drop) > 0:
		return invalid("one call cannot both set and drop a property")
	case len(set)+len(drop) > maxAltered:
		return invalid("one call can set or drop %d properties at most", maxAltered)
	}
	return checkValues(set)
}

const maxAltered = 256

// propertyIn returns the last value of a property in a list, and whether there is one.
func propertyIn(properties []*commonpb.KeyValuePair, key string) (value string, found bool) {
	for _, p := range properties {
		if p.Key == key {
			value, found = p.Value, true
		}
	}
	return value, found
}

func isOn(properties []*commonpb.KeyValuePair, key string) bool {
	value, _ := propertyIn(properties, key)
	return !isOff(value)
}

// withPairs returns a list with some pairs set and others dropped.
func withPairs(old, set []*commonpb.KeyValuePair, drop []string) []*commonpb.KeyValuePair {
	return append(slices.DeleteFunc(old, func(p *commonpb.KeyValuePair) bool {
		_, replaced := propertyIn(set, p.Key)
		return replaced || slices.Contains(drop, p.Key)
	}), set...)
}

func isBanProperty(p *commonpb.KeyValuePair) bool { return p.Key == banProperty }

// takeProperties is applyProperties for a new collection. That has no rows to date, so any clock will do.
func takeProperties(def *catalog.Collection, declared *schemapb.CollectionSchema) error {
	return applyProperties(def, declared, failpoint.Wall(), failpoint.Wall())
}

// applyProperties gives a declared schema's properties their effect on a definition. The definition alone records banProperty.
func applyProperties(def *catalog.Collection, declared *schemapb.CollectionSchema, now, logTime time.Time) error {
	def.Properties.DeletesAreBans = isOn(declared.Properties, banProperty)
	if def.Properties.DeletesAreBans {
		declared.Properties = slices.DeleteFunc(declared.Properties, isBanProperty)
	}
	if description, found := propertyIn(declared.Properties, descriptionProperty); found {
		declared.Description, declared.Properties = description, withPairs(declared.Properties, nil, []string{descriptionProperty})
	}
	def.Schema.Timezone, _ = propertyIn(declared.Properties, timezoneKey)
	if isOn(declared.Properties, dynamicProperty) && !def.Schema.Dynamic {
		def.Schema.EnableDynamic()
		declared.EnableDynamicField = true
		declared.Version++
	}
	if isOn(declared.Properties, isolationProperty) && !def.Keyed() {
		return invalid("the property %s needs a partition key", isolationProperty)
	}
	ttl, err := ttlIn(declared.Properties)
	if err != nil {
		return err
	}
	def.Properties.ChangeRetentionSeconds, err = feedRetentionIn(declared)
	if err != nil {
		return err
	}
	def.Properties.Quota, err = quotaIn(declared.Properties, collectionPrefix)
	if err != nil {
		return err
	}
	return def.SetTTL(ttl, now, logTime)
}

func ttlIn(properties []*commonpb.KeyValuePair) (ttl catalog.TTL, err error) {
	if field, _ := propertyIn(properties, ttlFieldProperty); !isOff(field) {
		ttl.Field = field
	}
	if seconds, _ := propertyIn(properties, ttlProperty); !isOff(seconds) && seconds != "-1" {
		ttl.Seconds, err = param{ttlProperty, seconds}.integer(0, catalog.MaxTTLSeconds)
	}
	return ttl, err
}

// showProperties puts banProperty back in a declared schema, and corrects its TTL if a restore has lengthened or removed that.
func showProperties(declared *schemapb.CollectionSchema, p catalog.Properties) {
	if ttl, err := ttlIn(declared.Properties); err == nil && ttl != p.TTL && p.TTL.Field == "" {
		declareTTL(declared, p.TTL)
	}
	if p.DeletesAreBans {
		declared.Properties = append(slices.DeleteFunc(declared.Properties, isBanProperty), &commonpb.KeyValuePair{Key: banProperty, Value: "true"})
	}
}

func declareTTL(declared *schemapb.CollectionSchema, ttl catalog.TTL) {
	declared.Properties = withPairs(declared.Properties, nil, []string{ttlProperty, ttlFieldProperty})
	if ttl.Seconds > 0 {
		declared.Properties = append(declared.Properties, &commonpb.KeyValuePair{Key: ttlProperty, Value: fmt.Sprint(ttl.Seconds)})
	} else if ttl.Field != "" {
		declared.Properties = append(declared.Properties, &commonpb.KeyValuePair{Key: ttlFieldProperty, Value: ttl.Field})
	}
}

// withTTLInForce returns c as it is described. Rows expire by an EndingTTL until it has ended, so no client is shown the next one before then.
func (c *collection) withTTLInForce() *collection {
	if !c.TTLIsEnding() {
		return c
	}
	described := *c
	described.declared = proto.CloneOf(c.declared)
	declareTTL(described.declared, c.EndingTTL)
	return &described
}

// takesGivenKeys reports whether an insert to a collection with auto IDs brings its own keys, and may.
func (c *collection) takesGivenKeys(data []*schemapb.FieldData) bool {
	return isOn(c.declared.Properties, givenKeysProperty) && slices.ContainsFunc(data, func(d *schemapb.FieldData) bool {
		n, _ := valuesOf(d.GetScalars(), c.key.Type)
		return d.FieldName == c.key.Name && n > 0
	})
}

// alterCollection sets or drops properties. A late retry would undo a later change, so
// the call is guarded against retries as a release is, or as a load is if it only sets banProperty.
func (s *server) alterCollection(ctx context.Context, r *milvuspb.AlterCollectionRequest) (*commonpb.Status, error) {
	if _, set := propertyIn(r.Properties, successorProperty); set || slices.Contains(r.DeleteKeys, successorProperty) {
		return success, s.alterSuccessor(ctx, r)
	}
	if err := cmp.Or(checkAlteration(r.Properties, r.DeleteKeys), checkProperties(r.Properties)); err != nil {
		return nil, err
	}
	names := alteredKeys(r.Properties, r.DeleteKeys)
	request := fmt.Sprintf("alter %q %s", r.CollectionName, alterationText(r.Properties, r.DeleteKeys))
	change := func(check func(*collection, catalog.Removal) error) error {
		return s.alter(ctx, r.CollectionName, func(c *collection) error { return c.alterProperties(r, time.Time{}, time.Time{}, check) })
	}
	switch {
	case slices.Contains(names, ttlProperty) || slices.Contains(names, ttlFieldProperty):
		return success, s.guardRemoval(ctx, request, func(attempt removal) error { return s.alterTTL(ctx, r, attempt) })
	case isOn(r.Properties, banProperty) && len(names) == 1:
		return success, s.guardAddition(ctx, "ban deletes in "+r.CollectionName, func(a addition) error { return change(a.checkLast) })
	}
	return success, s.guardRemoval(ctx, request, func(r removal) error { return change(r.record) })
}

func alteredKeys(set []*commonpb.KeyValuePair, drop []string) []string {
	return append(convert(set, (*commonpb.KeyValuePair).GetKey), drop...)
}

// alterationText is the same for every attempt at a call that sets or drops properties.
func alterationText(set []*commonpb.KeyValuePair, drop []string) string {
	return fmt.Sprintf("%q %q", alteredKeys(set, drop), convert(set, (*commonpb.KeyValuePair).GetValue))
}

// propertyPart names the part of a definition that a property sets. A collection has only one kind of TTL at a time.
func propertyPart(key string) string {
	switch key {
	case ttlProperty, ttlFieldProperty:
		return catalog.TTLPart
	case banProperty:
		return catalog.BansPart
	case timezoneKey:
		return catalog.ZonePart
	}
	return "property/" + key
}

func (c *collection) alterProperties(r *milvuspb.AlterCollectionRequest, now, logTime time.Time, check func(*collection, catalog.Removal) error) error {
	_, setsDynamic := propertyIn(r.Properties, dynamicProperty)
	if c.Schema.Dynamic && (setsDynamic && !isOn(r.Properties, dynamicProperty) || slices.Contains(r.DeleteKeys, dynamicProperty)) {
		return unsupported("turning dynamic fields off")
	}
	c.touch(convert(alteredKeys(r.Properties, r.DeleteKeys), propertyPart)...)
	before, declared := c.Properties, proto.CloneOf(c.declared)
	c.declared.Properties = withPairs(c.declared.Properties, r.Properties, r.DeleteKeys)
	err := applyProperties(c.Collection, c.declared, now, logTime)
	if err == nil && c.Properties.DeletesAreBans != before.DeletesAreBans {
		err = check(c, catalog.BanPropertyDrop)
	}
	if err == nil && c.Properties.TTL != before.TTL {
		err = check(c, catalog.TTLChange)
	}
	if err == nil {
		keys := changedProperties(declared.Properties, c.declared.Properties)
		if declared.Description != c.declared.Description {
			keys = append(keys, descriptionProperty)
		}
		err = c.checkEach(catalog.PropertyChange, keys, check)
	}
	if err != nil {
		return err
	}
	return c.saveDeclared()
}

// changedProperties names the properties whose values differ. It leaves out banProperty, which only the definition records.
func changedProperties(a, b []*commonpb.KeyValuePair) (keys []string) {
	for _, p := range slices.Concat(a, b) {
		inA, _ := propertyIn(a, p.Key)
		inB, _ := propertyIn(b, p.Key)
		if inA != inB && !isBanProperty(p) && !slices.Contains(keys, p.Key) {
			keys = append(keys, p.Key)
		}
	}
	return keys
}

// checkEach checks the change of each property against that property's own record, so changes of others do not stop it.
func (c *collection) checkEach(kind catalog.Removal, keys []string, check func(*collection, catalog.Removal) error) error {
	for _, key := range keys {
		if err := check(c, kind.Of(key)); err != nil {
			return err
		}
	}
	return nil
}

func (s *server) restAlterProperties(ctx context.Context, r struct {
	inCollection
	Properties object
}) (restReply, error) {
	return done(s.alterCollection(ctx, &milvuspb.AlterCollectionRequest{CollectionName: r.CollectionName, Properties: r.Properties.pairs()}))
}

func (s *server) restDropProperties(ctx context.Context, r struct {
	inCollection
	PropertyKeys []string
}) (restReply, error) {
	return done(s.alterCollection(ctx, &milvuspb.AlterCollectionRequest{CollectionName: r.CollectionName, DeleteKeys: r.PropertyKeys}))
}
