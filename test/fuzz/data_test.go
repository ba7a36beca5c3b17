package fuzz

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// In the model a row is an object with its key, its vector, its other fields and its
// dynamic fields. A value is nil, a bool, an int64, a float64, a string, a []float32,
// or a []any or an object of such values.

const (
	keyField    = "pk"
	vectorField = "vec"
	// maxDefaultBytes keeps twelve fields with default values within the limit of 64 KiB on a schema.
	maxDefaultBytes = 4096
)

// dynamicFields are the names that rows may use without declaring them.
var dynamicFields = []string{"colour", "extra"}

// spec is a collection's schema, and the kind of data that it is given.
type spec struct {
	key             field
	fields          []field // but for the key and the vector
	autoID, dynamic bool
	further         bool // see hybrid_test.go
	dim, shards     int
	level           commonpb.ConsistencyLevel
	vectorType      schemapb.DataType
	properties      object

	keyspace  int         // how many different keys are written
	centroids [][]float32 // around which vectors are drawn
	scale     float64     // of an ordinary vector's elements
	unusual   float64     // the share of vectors that are zero, huge, tiny or duplicates
}

type field struct {
	name         string
	kind         schemapb.DataType
	element      schemapb.DataType // of an Array
	maxLength    int
	nullable     bool
	defaultValue any
}

func (s *spec) String() string {
	return fmt.Sprintf("%v key=%v autoID=%v dim=%d shards=%d level=%v dynamic=%v keyspace=%d scale=%g unusual=%g further=%v fields=%v",
		s.vectorType, s.key.kind, s.autoID, s.dim, s.shards, s.level, s.dynamic, s.keyspace, s.scale, s.unusual, s.further, s.fields)
}

func (f field) String() string {
	return fmt.Sprintf("(%s %v %v nullable=%v default=%.40s)", f.name, f.kind, f.element, f.nullable, encodeJSON(f.defaultValue))
}

var scalarTypes = []schemapb.DataType{
	schemapb.DataType_Bool, schemapb.DataType_Int8, schemapb.DataType_Int16, schemapb.DataType_Int32, schemapb.DataType_Int64,
	schemapb.DataType_Float, schemapb.DataType_Double, schemapb.DataType_VarChar, schemapb.DataType_JSON,
}

func randomSpec(r *rand.Rand) *spec {
	s := &spec{
		key:    field{name: keyField, kind: pick(r, schemapb.DataType_Int64, schemapb.DataType_VarChar), maxLength: 64},
		autoID: oneIn(r, 4), dynamic: oneIn(r, 2),
		dim:    pick(r, 1, 2, 3, 7, 8, 17, 33, 64, 100, 129, 511, 512, 777, 1+r.IntN(300), pick(r, 1537, 4096)),
		shards: pick(r, 0, 1, 1, 2, 3, 5),
		level: pick(r, commonpb.ConsistencyLevel_Strong, commonpb.ConsistencyLevel_Session,
			commonpb.ConsistencyLevel_Bounded, commonpb.ConsistencyLevel_Eventually),
		scale:   pick(r, 1, 1, 1, 1, 1e-6, 255, 1e11),
		unusual: pick(r, 0, 0.02, 0.02, 0.3, 1),
	}
	// The largest is more than one page of a scan. Wide vectors get fewer rows, to
	// bound the cost of a call.
	s.keyspace = min(pick(r, 5, 60, 500, 3000, 3000, 6000, 24000), 1_000_000/s.dim)
	for i := range pick(r, 0, 1, 3, 5, 12) {
		s.fields = append(s.fields, randomField(r, i))
	}
	s.vectorType = schemapb.DataType_FloatVector
	if oneIn(r, 4) {
		s.vectorType = pick(r, schemapb.DataType_Float16Vector, schemapb.DataType_BFloat16Vector, schemapb.DataType_Int8Vector)
	}
	for range pick(r, 1, 4, 40) {
		s.centroids = append(s.centroids, gaussian(r, make([]float32, s.dim), s.scale))
	}
	s.further = oneIn(r, 3)
	if s.further {
		s.fields = append(s.fields, field{name: textField, kind: schemapb.DataType_VarChar, maxLength: 200, nullable: true})
	}
	return s
}

// randomField draws a collection's nth field.
func randomField(r *rand.Rand, n int) field {
	f := field{name: fmt.Sprint("f", n), kind: pick(r, scalarTypes...), maxLength: pick(r, 16, 200, 65535), nullable: oneIn(r, 3)}
	switch r.IntN(10) {
	case 0, 1:
		f.kind, f.element = schemapb.DataType_Array, pick(r, scalarTypes[:len(scalarTypes)-1]...)
		return f
	case 2:
		f.kind = pick(r, schemapb.DataType_Timestamptz, schemapb.DataType_Geometry)
	}
	if oneIn(r, 4) {
		f.defaultValue = f.random(r)
	}
	if text, ok := f.defaultValue.(string); ok && len(text) > maxDefaultBytes {
		f.defaultValue = text[:maxDefaultBytes]
	}
	return f
}

// field returns the declared field with a name. Any other name is a dynamic field.
func (s *spec) field(name string) field {
	if name == keyField {
		return s.key
	}
	if name == vectorField {
		return field{name: name, kind: s.vectorType}
	}
	if i := slices.IndexFunc(s.fields, func(f field) bool { return f.name == name }); i >= 0 {
		return s.fields[i]
	}
	if i := slices.IndexFunc(furtherFields, func(f field) bool { return f.name == name }); i >= 0 {
		return furtherFields[i]
	}
	return field{name: name, kind: schemapb.DataType_JSON}
}

// nthKey returns a key of the keyspace. The first few are the awkward ones.
func (s *spec) nthKey(n int) any {
	if s.key.kind == schemapb.DataType_VarChar {
		if awkward := []string{"", " ", strings.Repeat("z", s.key.maxLength)}; n < len(awkward) {
			return awkward[n]
		}
		return fmt.Sprintf([]string{"k%d", `it's "%d\`, "ключ %d"}[n%3], n)
	}
	if awkward := []int64{math.MinInt64, math.MaxInt64, 1<<53 + 1}; n < len(awkward) {
		return awkward[n]
	}
	return int64(n - s.keyspace/2)
}

func gaussian(r *rand.Rand, mean []float32, spread float64) []float32 {
	v := make([]float32, len(mean))
	for i := range v {
		v[i] = mean[i] + float32(spread*r.NormFloat64())
	}
	return v
}

func (s *spec) randomVector(r *rand.Rand) []float32 {
	centroid, zero := pick(r, s.centroids...), make([]float32, s.dim)
	if r.Float64() >= s.unusual {
		return gaussian(r, centroid, s.scale/2)
	}
	switch r.IntN(6) {
	case 0:
		return zero
	case 1: // just under the limit on a norm
		v := gaussian(r, zero, 1)
		v[r.IntN(s.dim)] = pick[float32](r, -5, 5)
		factor := float32(9e14 / norm(v))
		for i := range v {
			v[i] *= factor
		}
		return v
	case 2:
		return gaussian(r, zero, 1e-12)
	case 3:
		return gaussian(r, centroid, s.scale*1e-4)
	}
	return centroid
}

func norm(v []float32) float64 {
	var sum float64
	for _, x := range v {
		sum += float64(x) * float64(x)
	}
	return math.Sqrt(sum)
}

// randomRow returns a row as it is sent: without a key, and without some optional fields.
func (s *spec) randomRow(r *rand.Rand) object {
	row := object{vectorField: s.narrow(s.randomVector(r))}
	for _, f := range s.fields {
		if optional := f.nullable || f.defaultValue != nil; !optional || !oneIn(r, 3) {
			row[f.name] = f.random(r)
		}
	}
	for _, name := range dynamicFields {
		if s.dynamic && oneIn(r, 2) {
			row[name] = randomJSON(r)
		}
	}
	if s.further {
		addFurther(r, row)
	}
	return row
}

// fillDefaults turns a row as it was sent into the row that is stored.
func (s *spec) fillDefaults(row object) {
	for _, f := range s.fields {
		if row[f.name] == nil && f.defaultValue != nil {
			row[f.name] = f.defaultValue
		}
	}
}

var integerBits = map[schemapb.DataType]int{
	schemapb.DataType_Int8: 8, schemapb.DataType_Int16: 16, schemapb.DataType_Int32: 32, schemapb.DataType_Int64: 64,
}

// random returns a value of the field. Most come from a small set, so that filters match.
func (f field) random(r *rand.Rand) any {
	switch f.kind {
	case schemapb.DataType_Bool:
		return oneIn(r, 2)
	case schemapb.DataType_Float:
		return float64(float32(randomFloat(r, math.MaxFloat32)))
	case schemapb.DataType_Double:
		return randomFloat(r, math.MaxFloat64)
	case schemapb.DataType_VarChar:
		if oneIn(r, 500) {
			return strings.Repeat("x", f.maxLength)
		}
		return randomString(r)
	case schemapb.DataType_JSON:
		return randomJSON(r)
	case schemapb.DataType_Array:
		return f.randomArray(r)
	case schemapb.DataType_Timestamptz:
		return randomTime(r)
	case schemapb.DataType_Geometry:
		return randomPoint(r)
	}
	return randomInteger(r, integerBits[f.kind])
}

func randomInteger(r *rand.Rand, bits int) int64 {
	if oneIn(r, 5) {
		return pick(r, math.MinInt64, math.MaxInt64, math.MaxInt64-1, int64(r.Uint64()), int64(r.Uint64())) >> (64 - bits)
	}
	return r.Int64N(20) - 5
}

func randomFloat(r *rand.Rand, largest float64) float64 {
	if oneIn(r, 5) {
		return pick(r, largest, -largest, 1e-40, math.Copysign(0, -1), r.NormFloat64(), 1e9*r.NormFloat64())
	}
	return float64(r.IntN(40)-10) / 10
}

func randomString(r *rand.Rand) string {
	if oneIn(r, 4) {
		return fmt.Sprint("bike ", r.IntN(1000))
	}
	return pick(r, "", "red", "Red", "blue", "red bike", "50%_off", `a"b'c\`, "<é世🙂>", "two\nlines")
}

func randomJSONScalar(r *rand.Rand) any {
	return pick[any](r, randomInteger(r, 64), randomInteger(r, 64), float64(r.IntN(10))+0.5, randomString(r), oneIn(r, 2))
}

func randomJSON(r *rand.Rand) any {
	list := []any{}
	for range r.IntN(4) {
		list = append(list, randomJSONScalar(r))
	}
	switch r.IntN(6) {
	case 0, 1:
		return randomJSONScalar(r)
	case 2:
		return list
	case 3:
		return object{"a": pick(r, nil, randomJSONScalar(r))}
	}
	return object{"a": randomJSONScalar(r), "tags": list, "size": object{"eu": randomJSONScalar(r)}}
}
