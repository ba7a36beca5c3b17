package milvus

import (
	"context"
	"fmt"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file adds fields to a live collection, and alters them. No stored row changes.

// schemaTime differs for each version of the fields. An SDK sends it with its rows, and
// describes the collection again if it is told that they were made for another.
func (c *collection) schemaTime() hlc.Timestamp { return c.created + hlc.Timestamp(c.declared.Version) }

// sameSchema ignores how a schema came about, so a program may create a collection with the fields that it has since added.
func sameSchema(a, b *schemapb.CollectionSchema) bool {
	plain := func(s *schemapb.CollectionSchema) *schemapb.CollectionSchema {
		s = proto.CloneOf(s)
		s.Version = 0
		sortPairs(s.Properties)
		for _, f := range s.Fields {
			f.FieldID = 0
			sortPairs(f.TypeParams)
		}
		return s
	}
	return proto.Equal(plain(a), plain(b))
}

// saveDeclared checks a definition that is being altered, and puts its changed declared schema back in it.
func (c *collection) saveDeclared() error {
	if proto.Size(c.declared) > maxDefinition {
		return invalid("the schema would be over the limit of %d bytes", maxDefinition)
	}
	c.declared.Properties = slices.DeleteFunc(c.declared.Properties, isBanProperty)
	text, err := protojson.Marshal(c.declared)
	if err != nil {
		return invalid("the schema: %v", err)
	}
	c.Declared = string(text)
	return c.Schema.Check()
}

func (s *server) addCollectionField(ctx context.Context, r *milvuspb.AddCollectionFieldRequest) (*commonpb.Status, error) {
	f := &schemapb.FieldSchema{}
	if err := decode(ctx, r.Schema, f); err != nil {
		return nil, err
	}
	return success, s.appendField(ctx, r.CollectionName, f)
}

// alterCollectionSchema is how clients of Milvus 3.0 add a field. Our version of the protocol lacks its request, which
// is encoded as an AddCollectionFieldRequest with an action in place of the field. The action holds the field three levels down.
func (s *server) alterCollectionSchema(ctx context.Context, r *milvuspb.AddCollectionFieldRequest) (*milvuspb.StringResponse, error) {
	for range 3 {
		number, kind, tagSize := protowire.ConsumeTag(r.Schema)
		inside, size := protowire.ConsumeBytes(r.Schema[max(tagSize, 0):])
		if number != 1 || kind != protowire.BytesType || tagSize+size != len(r.Schema) {
			return nil, unsupported("dropping a field, or any change of schema but adding one scalar field,")
		}
		r.Schema = inside
	}
	_, err := s.addCollectionField(ctx, r)
	return &milvuspb.StringResponse{Status: success}, err
}

func (s *server) appendField(ctx context.Context, name string, f *schemapb.FieldSchema) error {
	switch {
	case f.IsPrimaryKey || f.IsPartitionKey:
		return invalid("field %.80q cannot be added as the primary key or the partition key", f.Name)
	case !f.Nullable:
		return invalid("field %.80q must be nullable, since the rows that exist have no value for it", f.Name)
	case f.DataType == schemapb.DataType_JSON && f.DefaultValue.GetData() != nil:
		return unsupported("adding a JSON field with a default value")
	}
	return s.alter(ctx, name, func(c *collection) error { return c.appendField(proto.CloneOf(f)) })
}

func (c *collection) appendField(f *schemapb.FieldSchema) error {
	grown, old := c.Schema, c.declaredField(f.Name)
	grown.Attrs = slices.Clip(grown.Attrs)
	if err := addField(&grown, f); err != nil {
		return err
	}
	if old != nil {
		// Adding the same field twice succeeds, so that it is safe to retry.
		f.FieldID = old.FieldID
		if !proto.Equal(f, old) {
			return invalid("duplicate field name %q", f.Name)
		}
		return nil
	}
	added := &grown.Attrs[len(grown.Attrs)-1]
	fallback, _ := defaultOf(f, *added, &grown) // addField has checked it.
	added.Backfill = schema.AppendAttrs(nil, []schema.Value{fallback})
	c.Schema, c.declared.Fields = grown, append(c.declared.Fields, f)
	c.declared.Version++
	if err := defineKeys(c.Collection, &schemapb.CollectionSchema{Fields: []*schemapb.FieldSchema{f}}, 0); err != nil {
		return err
	}
	return c.saveDeclared()
}

func (c *collection) declaredField(name string) *schemapb.FieldSchema {
	for _, f := range c.declared.Fields {
		if f.Name == name {
			return f
		}
	}
	return nil
}

// fieldDescription is the property by which a field's description is altered.
const fieldDescription = "field.description"

func (s *server) alterCollectionField(ctx context.Context, r *milvuspb.AlterCollectionFieldRequest) (*commonpb.Status, error) {
	if err := checkAlteration(r.Properties, r.DeleteKeys); err != nil {
		return nil, err
	}
	request := fmt.Sprintf("alter field %q %q %q %q %q", r.CollectionName, r.FieldName,
		convert(r.Properties, (*commonpb.KeyValuePair).GetKey), convert(r.Properties, (*commonpb.KeyValuePair).GetValue), r.DeleteKeys)
	return success, s.guardRemoval(ctx, request, func(attempt removal) error {
		return s.alter(ctx, r.CollectionName, func(c *collection) error {
			before := proto.CloneOf(c.declaredField(r.FieldName))
			if err := c.alterField(r); err != nil {
				return err
			}
			after := c.declaredField(r.FieldName)
			keys := changedProperties(before.TypeParams, after.TypeParams)
			if before.Description != after.Description {
				keys = append(keys, fieldDescription)
			}
			return c.checkEach(catalog.FieldChange.Of(r.FieldName), keys, attempt.record)
		})
	})
}

// isAlterable reports whether a field's type parameter may be set or dropped once the field exists.
func isAlterable(key string) bool { return key == "max_length" || key == "max_capacity" || isHint(key) }

func (c *collection) alterField(r *milvuspb.AlterCollectionFieldRequest) error {
	declared, f := c.declaredField(r.FieldName), c.field(r.FieldName)
	if declared == nil {
		return invalid("field %.80q does not exist", r.FieldName)
	}
	var params []*commonpb.KeyValuePair
	for _, p := range r.Properties {
		switch {
		case p.Key == fieldDescription:
			declared.Description = p.Value
		case p.Key == "max_length" && f.MaxLength == 0 || p.Key == "max_capacity" && f.MaxCapacity == 0:
			return invalid("field %q has type %v, which has no %s", f.Name, f.dataType, p.Key)
		case isAlterable(p.Key):
			params = append(params, p)
		default:
			return unsupported("altering the property %.80q of a field", p.Key)
		}
	}
	for _, p := range declared.TypeParams {
		if !isAlterable(p.Key) && slices.Contains(r.DeleteKeys, p.Key) {
			return unsupported("dropping the property %.80q of a field", p.Key)
		}
	}
	declared.TypeParams = withPairs(declared.TypeParams, params, r.DeleteKeys)
	length, capacity := 0, 0
	if f.MaxLength > 0 {
		length = typeParam(declared, "max_length")
	}
	if f.MaxCapacity > 0 {
		capacity = typeParam(declared, "max_capacity")
	}
	if f != c.vector {
		if err := c.Schema.SetLimits(f.Name, length, capacity); err != nil {
			return err
		}
	}
	if f == c.key && c.Schema.AutoID && f.Type == schema.String && length < autoIDLength {
		return invalid("primary key %q needs a max_length of %d to hold an auto ID", f.Name, autoIDLength)
	}
	c.declared.Version++
	return c.saveDeclared()
}

func (s *server) restAddField(ctx context.Context, r struct {
	inCollection
	Schema restField
}) (restReply, error) {
	f, err := r.Schema.translate()
	if err != nil {
		return restReply{}, err
	}
	return done(nil, s.appendField(ctx, r.CollectionName, f))
}

func (s *server) restAlterField(ctx context.Context, r struct {
	inCollection
	FieldName   string
	FieldParams object
}) (restReply, error) {
	return done(s.alterCollectionField(ctx, &milvuspb.AlterCollectionFieldRequest{
		CollectionName: r.CollectionName, FieldName: r.FieldName, Properties: r.FieldParams.pairs(),
	}))
}
