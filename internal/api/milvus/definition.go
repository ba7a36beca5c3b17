package milvus

import (
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

var fieldTypes = map[schemapb.DataType]schema.Type{
	schemapb.DataType_Bool: schema.Bool, schemapb.DataType_Int8: schema.Int8, schemapb.DataType_Int16: schema.Int16,
	schemapb.DataType_Int32: schema.Int32, schemapb.DataType_Int64: schema.Int64, schemapb.DataType_Float: schema.Float,
	schemapb.DataType_Double: schema.Double, schemapb.DataType_VarChar: schema.String, schemapb.DataType_JSON: schema.JSON,
	schemapb.DataType_Array: schema.Array, schemapb.DataType_Timestamptz: schema.Timestamp, schemapb.DataType_Geometry: schema.Geometry,
}

// autoIDLength is the most digits that an auto ID has.
const autoIDLength = 16

// define turns a client's schema into ours, and puts the client's in the form in
// which it is described and compared.
func define(declared *schemapb.CollectionSchema) (s schema.Schema, err error) {
	switch {
	case len(declared.StructArrayFields) > 0:
		return s, unsupported("an array of structs")
	case declared.EnableNamespace:
		return s, unsupported("a namespace")
	}
	if err := checkProperties(declared.Properties); err != nil {
		return s, err
	}
	// A schema that was read from Milvus may list the dynamic field itself.
	declared.Fields = slices.DeleteFunc(declared.Fields, func(f *schemapb.FieldSchema) bool {
		return declared.EnableDynamicField && f.IsDynamic && f.Name == schema.DynamicField
	})
	s.Timezone, _ = propertyIn(declared.Properties, timezoneKey)
	for _, f := range declared.Fields {
		f.AutoID = f.AutoID || f.IsPrimaryKey && declared.AutoID
		if err := addField(&s, f); err != nil {
			return s, err
		}
	}
	if declared.EnableDynamicField {
		s.EnableDynamic()
	}
	declared.AutoID, declared.DbName = s.AutoID, ""
	if s.Vector == "" {
		s.PlaceByKey()
	}
	if err := defineFunctions(&s, declared); err != nil {
		return s, err
	}
	if s.AutoID && s.Key.Type == schema.String && s.Key.MaxLength < autoIDLength {
		return s, invalid("primary key %q needs a max_length of %d to hold an auto ID", s.Key.Name, autoIDLength)
	}
	return s, s.Check()
}

func addField(s *schema.Schema, f *schemapb.FieldSchema) error {
	if err := checkField(f); err != nil {
		return err
	}
	f.FieldID = int64(s.NextFieldID())
	sortPairs(f.TypeParams)
	if isVectorType(f.DataType) {
		return addVectorField(s, f)
	}
	field := schema.Field{ID: schema.FieldID(f.FieldID), Name: f.Name, Type: fieldTypes[f.DataType], Nullable: f.Nullable}
	if field.Type == schema.Array {
		field.Element, field.MaxCapacity = fieldTypes[f.ElementType], typeParam(f, "max_capacity")
	}
	if field.Type == schema.String || field.Element == schema.String {
		field.MaxLength = typeParam(f, "max_length")
	}
	if err := defineText(&field, f); err != nil {
		return err
	}
	fallback, err := defaultOf(f, field, s)
	switch {
	case field.Type == 0:
		return unsupported("the type %v of field %.80q", f.DataType, f.Name)
	case err != nil:
		return err
	case !f.IsPrimaryKey:
		if !fallback.Null() && field.Type == schema.Timestamp { // With its offset, it outlasts a change of timezone.
			f.DefaultValue = defaultField(shown(fallback, field.Type, s), field.Type)
		}
		s.Attrs = append(s.Attrs, field)
	case s.Key.Type != 0 || !fallback.Null():
		return invalid("there must be one primary key, with no default value")
	default:
		s.Key, s.AutoID = field, f.AutoID
	}
	return nil
}

func checkField(f *schemapb.FieldSchema) error {
	switch {
	case f.AutoID && !f.IsPrimaryKey:
		return invalid("field %.80q has auto_id but is not the primary key", f.Name)
	case strings.HasPrefix(f.Name, "$"): // as the hidden fields do
		return schema.CheckName("field", f.Name)
	case filter.IsReserved(f.Name):
		return invalid("a field cannot be named %q, which is a keyword in filters", f.Name)
	}
	if err := checkKnown(f); err != nil {
		return err
	}
	known := []string{"dim", "max_length", "max_capacity"}
	if !isVectorType(f.DataType) {
		known = append(known, textParams...)
	}
	return checkOptions("field parameter", f.TypeParams, known...)
}

// checkOptions refuses any option that is turned on and is neither a hint nor among those given.
func checkOptions(kind string, options []*commonpb.KeyValuePair, known ...string) error {
	for _, option := range options {
		if !isOff(option.Value) && !isHint(option.Key) && !slices.Contains(known, option.Key) {
			return unsupported("the %s %.80q", kind, option.Key)
		}
	}
	return nil
}

func sortPairs(pairs []*commonpb.KeyValuePair) {
	slices.SortStableFunc(pairs, func(a, b *commonpb.KeyValuePair) int { return strings.Compare(a.Key, b.Key) })
}

func isOff(value string) bool { return value == "" || strings.EqualFold(value, "false") }

// typeParam returns a numeric parameter of a field, or 0, which is never valid.
func typeParam(f *schemapb.FieldSchema, key string) int {
	for _, p := range f.TypeParams {
		if p.Key == key {
			n, _ := strconv.Atoi(p.Value)
			return n
		}
	}
	return 0
}

// defaultOf returns the value that stands in where a row has none, or null.
func defaultOf(f *schemapb.FieldSchema, field schema.Field, s *schema.Schema) (schema.Value, error) {
	var v schema.Value
	switch data := f.DefaultValue.GetData().(type) {
	case nil:
		return v, nil
	case *schemapb.ValueField_BoolData:
		v = schema.BoolValue(data.BoolData)
	case *schemapb.ValueField_IntData:
		v = intValue(data.IntData)
	case *schemapb.ValueField_LongData:
		v = intValue(data.LongData)
	case *schemapb.ValueField_FloatData:
		v = floatValue(data.FloatData)
	case *schemapb.ValueField_DoubleData:
		v = doubleValue(data.DoubleData)
	case *schemapb.ValueField_StringData:
		v = stringValue(data.StringData)
	case *schemapb.ValueField_BytesData:
		v = jsonValue(data.BytesData)
	case *schemapb.ValueField_TimestamptzData:
		v = intValue(data.TimestamptzData)
	}
	v, err := stored(v, field.Type, s)
	if err != nil {
		return v, invalid("the default value of field %.80q: %v", f.Name, err)
	}
	_, isInteger := f.DefaultValue.GetData().(*schemapb.ValueField_LongData) // whose unit would be a guess
	if v.Type != field.Type.ValueType() || isInteger && field.Type == schema.Timestamp {
		return v, invalid("the default value of field %.80q is not of type %v", f.Name, field.Type)
	}
	if err := field.CheckNew(v); err != nil {
		return v, invalid("the default value of field %.80q: %v", f.Name, err)
	}
	return v, nil
}
