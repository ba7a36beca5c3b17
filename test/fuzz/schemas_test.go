package fuzz

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/x448/float16"
	"google.golang.org/protobuf/proto"
)

// This file has arrays, timestamps, points, narrow vectors, added fields and partitions. In the model an
// array is a []any, and a timestamp or a point is the text that the server shows.

const maxCapacity = 80

func (f field) elementField() field {
	return field{name: f.name, kind: f.element, maxLength: f.maxLength}
}

func (f field) randomArray(r *rand.Rand) []any {
	elements := []any{}
	for range pick(r, 0, 1, 1, 2, 2, 3, 3, 5, pick(r, 9, 9, maxCapacity)) {
		elements = append(elements, f.elementField().random(r))
	}
	return elements
}

func randomTime(r *rand.Rand) string {
	return time.Date(pick(r, 2026, 2026, 2026, 1, 1969, 9999), 5, 1+r.IntN(9), 0, 0, 0, 1000*r.IntN(2), time.UTC).Format(time.RFC3339Nano)
}

func microseconds(v any) int64 {
	t, _ := time.Parse(time.RFC3339, v.(string))
	return t.UnixMicro()
}

const pointFormat = "POINT (%d %d)"

func randomPoint(r *rand.Rand) string { return fmt.Sprintf(pointFormat, r.IntN(7)-3, r.IntN(7)-3) }

func coordinates(v any) (x, y int) {
	fmt.Sscanf(v.(string), pointFormat, &x, &y)
	return x, y
}

// typedLeaf draws a condition on an array, a timestamp or a point. It reports false for any other operand.
func (b *filterBuilder) typedLeaf(o operand) (condition, bool) {
	draw, ok := map[schemapb.DataType]func(operand) condition{
		schemapb.DataType_Array: b.onArray, schemapb.DataType_Timestamptz: b.onTime, schemapb.DataType_Geometry: b.onPoint,
	}[o.kind]
	if !ok {
		return condition{}, false
	}
	return pick(b.Rand, draw, draw, draw, b.nullTest)(o), true
}

func (b *filterBuilder) onArray(o operand) condition {
	o.field = o.elementField() // for its constants
	if !oneIn(b.Rand, 4) {
		return pick(b.Rand, b.contains, b.contains, b.arrayLength)(o)
	}
	position := b.IntN(3)
	o.text += fmt.Sprintf("[%d]", position)
	o.value = func(row object) any { return child(row[o.name], position) }
	compared := b.comparison(o)
	return condition{compared.text, func(row object) truth {
		if o.value(row) == nil {
			return unknown
		}
		return compared.test(row)
	}}
}

func (b *filterBuilder) onTime(o operand) condition {
	bound, relation, days := microseconds(randomTime(b.Rand)), pick(b.Rand, relations...), pick[int64](b.Rand, 0, 0, 2)
	if days > 0 {
		o.text += fmt.Sprintf(" + INTERVAL 'P%dD'", days)
	}
	written := time.UnixMicro(bound).In(time.FixedZone("", pick(b.Rand, 0, 19800))).Format(time.RFC3339Nano)
	return o.where(fmt.Sprintf("%s %s ISO '%s'", o.text, relation, written), func(v any) bool { return related(microseconds(v)+days*86400e6, relation, bound) })
}

// onPoint measures on a plane. So near the equator, that is right to far less than the gaps between its radii and the points.
func (b *filterBuilder) onPoint(o operand) condition {
	const metresPerDegree = 111_195
	centre, radius := randomPoint(b.Rand), pick(b.Rand, 0.5, 1.2, 2.5)
	left, bottom := coordinates(centre)
	if oneIn(b.Rand, 2) {
		return o.where(fmt.Sprintf("st_dwithin(%s, %s, %g)", o.text, b.literal(centre), radius*metresPerDegree), func(v any) bool {
			x, y := coordinates(v)
			return math.Hypot(float64(x-left), float64(y-bottom)) < radius
		})
	}
	return o.where(fmt.Sprintf("st_within(%s, 'POLYGON ((%[2]d %[3]d, %[4]d %[3]d, %[2]d %[5]d, %[2]d %[3]d))')", o.text, left, bottom, left+4, bottom+4), func(v any) bool {
		x, y := coordinates(v)
		return x > left && y > bottom && x-left+y-bottom < 4
	})
}

// narrow makes a vector one that the collection's type holds exactly. Every type holds small integers.
func (s *spec) narrow(v []float32) []float32 {
	if s.vectorType == schemapb.DataType_FloatVector {
		return v
	}
	return convert(v, func(x float32) float32 { return float32(int8(max(-128, min(127, 30*float64(x)/s.scale)))) })
}

func packVectors(kind schemapb.DataType, dim int, floats []float32) *schemapb.VectorField {
	column, packed := &schemapb.VectorField{Dim: int64(dim)}, []byte{}
	switch kind {
	case schemapb.DataType_Float16Vector:
		for _, x := range floats {
			packed = appendHalf(packed, float16.Fromfloat32(x).Bits())
		}
		column.Data = &schemapb.VectorField_Float16Vector{Float16Vector: packed}
	case schemapb.DataType_BFloat16Vector:
		for _, x := range floats {
			packed = appendHalf(packed, uint16(math.Float32bits(x)>>16))
		}
		column.Data = &schemapb.VectorField_Bfloat16Vector{Bfloat16Vector: packed}
	case schemapb.DataType_Int8Vector:
		column.Data = &schemapb.VectorField_Int8Vector{Int8Vector: convert(floats, func(x float32) byte { return byte(int8(x)) })}
	default:
		column.Data = &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: floats}}
	}
	return column
}

func appendHalf(packed []byte, bits uint16) []byte { return append(packed, byte(bits), byte(bits>>8)) }

func unpackVectors(kind schemapb.DataType, column *schemapb.VectorField) []float32 {
	switch kind {
	case schemapb.DataType_Float16Vector:
		return unpackHalves(kind, column.GetFloat16Vector())
	case schemapb.DataType_BFloat16Vector:
		return unpackHalves(kind, column.GetBfloat16Vector())
	case schemapb.DataType_Int8Vector:
		return convert(column.GetInt8Vector(), func(b byte) float32 { return float32(int8(b)) })
	}
	return column.GetFloatVector().GetData()
}

func unpackHalves(kind schemapb.DataType, packed []byte) (floats []float32) {
	for ; len(packed) >= 2; packed = packed[2:] {
		if bits := uint16(packed[0]) | uint16(packed[1])<<8; kind == schemapb.DataType_Float16Vector {
			floats = append(floats, float16.Frombits(bits).Float32())
		} else {
			floats = append(floats, math.Float32frombits(uint32(bits)<<16))
		}
	}
	return floats
}

// addField stops the background caller meanwhile, since that reads the spec.
func (c *caller) addField() error {
	const maxFields = 14 // whose default values fit in a schema
	c.stopBackground()
	defer c.startBackground()
	m := c.model
	if err := m.verify(); err != nil || len(m.spec.fields) >= maxFields {
		return err
	}
	f := randomField(c.Rand, len(m.spec.fields))
	f.nullable = true
	if isJSON(f.kind) {
		f.defaultValue = nil
	}
	m.spec.fields = append(m.spec.fields, f)
	for _, versions := range m.rows {
		for _, v := range versions {
			m.spec.fillDefaults(v.row)
		}
	}
	declared, restField := m.spec.declare(f)
	return c.require(call{text: fmt.Sprint("add field ", f), route: "collections/fields/add", body: object{"schema": restField}, grpc: func(ctx context.Context, api stub) (any, error) {
		encoded, err := proto.Marshal(declared)
		if err != nil {
			return nil, err
		}
		return api.AddCollectionField(ctx, &milvuspb.AddCollectionFieldRequest{CollectionName: m.name, Schema: encoded})
	}})
}

// setTTL gives the collection a time to live that no row reaches, or takes it away. No answer may change.
func (c *caller) setTTL() error {
	properties := object{"collection.ttl.seconds": pick(c.Rand, 0, 1_000_000)}
	c.model.spec.properties = properties
	return c.alter(call{text: fmt.Sprint("alter ", properties), route: "collections/alter_properties", body: object{"properties": properties}, grpc: func(ctx context.Context, api stub) (any, error) {
		return api.AlterCollection(ctx, &milvuspb.AlterCollectionRequest{CollectionName: c.model.name, Properties: pairs(properties)})
	}}, func(*settings) {})
}

// usePartition moves some rows to a new partition and a few of them back, reads it, and drops it.
// The background caller only reads meanwhile, so the model need not know of partitions.
func (c *caller) usePartition() error {
	const partition = "p"
	c.stopBackground()
	defer c.startBackground()
	defer c.repeat(5*time.Millisecond, (*caller).search)()
	m, body := c.model, object{"partitionName": partition}
	err := c.require(call{text: "create partition", route: "partitions/create", body: body, grpc: func(ctx context.Context, api stub) (any, error) {
		return api.CreatePartition(ctx, &milvuspb.CreatePartitionRequest{CollectionName: m.name, PartitionName: partition})
	}})
	keys := c.randomKeys(60)
	back := slices.Clone(keys[:1+len(keys)/4])
	c.partition = partition
	moved := c.putRows("upsert", c.randomRows("upsert", keys))
	c.partition = "_default"
	certain := moved.err == nil && c.putRows("upsert", c.randomRows("upsert", back)).err == nil
	c.partition = ""
	if certain { // This leaves each row where it is.
		certain = c.putRows("upsert", c.randomRows("upsert", keys[:1+len(keys)/2])).err == nil
	}
	if oneIn(c.Rand, 2) {
		err = errors.Join(err, c.flush())
	}
	if certain {
		keys = slices.DeleteFunc(keys, func(key any) bool { return slices.Contains(back, key) })
		s := selection{fields: []string{"*"}, limit: maxLimit, partitions: []string{partition}}
		k, rows := c.queryCall(s)
		s.filter = c.keyFilter(keys)
		c.readRows(k, s, rows, s.window)
	}
	if err != nil {
		return err
	}
	err = c.alter(call{text: "drop partition", route: "partitions/drop", body: body, grpc: func(ctx context.Context, api stub) (any, error) {
		return api.DropPartition(ctx, &milvuspb.DropPartitionRequest{CollectionName: m.name, PartitionName: partition})
	}}, func(*settings) {})
	m.enqueue(m.changes[len(m.changes)-1].call, deleteKeys, func(o *outcome) error {
		for _, key := range keys {
			markDeleted(o, m.rows[key], certain)
		}
		return nil
	})
	return err
}
