package operations

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/parquet-go/parquet-go"
	"google.golang.org/grpc"

	"github.com/parcelbright/tidewater/client"
)

// awkwardRow has a field of each kind. A nil pointer is a null.
type awkwardRow struct {
	ID     int64     `json:"id" parquet:"id"`
	Vector []float32 `json:"vector" parquet:"vector,list"`
	Flag   *bool     `json:"flag" parquet:"flag"`
	Small  *int32    `json:"small" parquet:"small"`
	Large  *int64    `json:"large" parquet:"large"`
	Single *float32  `json:"single" parquet:"single"`
	Double *float64  `json:"double" parquet:"double"`
	Title  *string   `json:"title" parquet:"title"`
	Info   *jsonText `json:"info" parquet:"info"`
	Extra  *string   `json:"extra,omitempty" parquet:"extra"` // a dynamic field
	Serial *uint64   `json:"serial,omitempty" parquet:"serial"`
}

// jsonText is JSON with no spaces and its members in order, so that equal values have equal text.
type jsonText string

func (j jsonText) MarshalJSON() ([]byte, error) { return []byte(j), nil }

func (j *jsonText) UnmarshalJSON(text []byte) error {
	var v any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	err := decoder.Decode(&v)
	*j = jsonText(marshalJSON(v))
	return err
}

func marshalJSON(v any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(v); err != nil {
		panic(err)
	}
	return bytes.TrimSpace(text.Bytes())
}

// nth returns one of some values, or nil, in turn.
func nth[T any](n int, values ...T) *T {
	if n %= len(values) + 1; n < len(values) {
		return &values[n]
	}
	return nil
}

func awkwardRows() (all []awkwardRow) {
	texts := []string{"", " ", "\x00", "\ufffd", `\ud83d`, "bike 🚲", `<a href="x">&'\`, "line\n\u2028", "null", "e\u0301"}
	for i, key := range []int64{
		math.MinInt64, math.MinInt64 + 1, -1<<53 - 1, -1, 0, 1<<53 - 1, 1 << 53, 1<<53 + 1, 1e18, 1e18 + 1, math.MaxInt64 - 1, math.MaxInt64,
	} {
		all = append(all, awkwardRow{
			ID: key, Vector: []float32{0.1, -1e-40 * float32(i)}, Flag: nth(i, false, true), Small: nth[int32](i, math.MinInt32, 0, math.MaxInt32),
			Large:  nth[int64](i, math.MinInt64, 0, 1<<53+1, math.MaxInt64),
			Single: nth[float32](i, 0.1, 0, math.MaxFloat32, math.SmallestNonzeroFloat32, 1800000128),
			Double: nth(i, 0.1, math.Copysign(0, -1), -math.MaxFloat64, math.SmallestNonzeroFloat64, 1<<60, 1e21),
			Title:  nth(i, texts...), Extra: nth(i+3, texts...), Serial: nth[uint64](i, 1<<53+1, math.MaxUint64),
			Info: nth[jsonText](i, `{}`, `[]`, `""`, `false`, `75.0`, `18446744073709551615`, `{"":null,"a":[1e400,"<🚲>"]}`,
				jsonText(strings.Repeat("[", 200)+strings.Repeat("]", 200))),
		})
	}
	return all
}

// valueSite writes and reads awkward rows in every way that there is.
type valueSite struct {
	*site
	grpc milvuspb.MilvusServiceClient
}

func (s valueSite) rest(route string, request map[string]any, data any) {
	s.t.Helper()
	response, err := s.caller.HTTP().Post("https://"+s.Gateways[0]+"/v2/vectordb/"+route, "application/json", bytes.NewReader(marshalJSON(request)))
	s.check(err)
	defer response.Body.Close()
	reply := struct {
		Code    int
		Message string
		Data    any
	}{Data: data}
	s.check(json.NewDecoder(response.Body).Decode(&reply))
	if reply.Code != 0 {
		s.t.Fatalf("%s: %s", route, reply.Message)
	}
}

func (s valueSite) createAwkward(name string) {
	fields := []map[string]any{
		{"fieldName": "id", "dataType": "Int64", "isPrimary": true},
		{"fieldName": "vector", "dataType": "FloatVector", "elementTypeParams": map[string]int{"dim": 2}},
		{"fieldName": "title", "dataType": "VarChar", "nullable": true, "elementTypeParams": map[string]int{"max_length": 99}},
	}
	for _, f := range [][2]string{{"flag", "Bool"}, {"small", "Int32"}, {"large", "Int64"}, {"single", "Float"}, {"double", "Double"}, {"info", "JSON"}} {
		fields = append(fields, map[string]any{"fieldName": f[0], "dataType": f[1], "nullable": true})
	}
	s.rest("collections/create", map[string]any{
		"collectionName": name, "params": map[string]int{"shardsNum": 1}, "schema": map[string]any{"enableDynamicField": true, "fields": fields},
	}, nil)
}

func (s valueSite) writeREST(name string, all []awkwardRow) {
	s.rest("entities/insert", map[string]any{"collectionName": name, "data": all}, nil)
}

func (s valueSite) readREST(name, where string) (all []awkwardRow) {
	s.rest("entities/query", map[string]any{"collectionName": name, "filter": where, "consistencyLevel": "Strong"}, &all)
	return all
}

func (s valueSite) writeGo(name string, all []awkwardRow) {
	c, err := client.Open[int64](s.t.Context(), s.client, name)
	s.check(err)
	var batch []client.Row[int64]
	for _, r := range all {
		batch = append(batch, client.Row[int64]{Key: r.ID, Vector: r.Vector, Fields: map[string]any{
			"flag": r.Flag, "small": r.Small, "large": r.Large, "single": r.Single, "double": r.Double,
			"title": r.Title, "info": r.Info, "extra": r.Extra, "serial": r.Serial,
		}})
	}
	_, err = c.Insert(s.t.Context(), batch...)
	s.check(err)
}

// rowOf converts a row's values by way of JSON, in which Go loses nothing.
func (s valueSite) rowOf(values map[string]any) (r awkwardRow) {
	s.check(json.Unmarshal(marshalJSON(values), &r))
	return r
}

func (s valueSite) readGo(name, where string) (all []awkwardRow) {
	c, err := client.Open[int64](s.t.Context(), s.client, name)
	s.check(err)
	result, err := c.Query(s.t.Context(), 100, client.Options{Level: client.Strong, Filter: where, Fields: []string{"*"}})
	s.check(err)
	for _, hit := range result.Hits {
		values := map[string]any{"id": hit.Key, "vector": hit.Vector}
		maps.Copy(values, hit.Fields)
		all = append(all, s.rowOf(values))
	}
	return all
}

// present returns the values of a field that are not null, and marks them as valid in its column.
func present[T any](column *schemapb.FieldData, all []awkwardRow, field func(awkwardRow) *T) (values []T) {
	for _, r := range all {
		v := field(r)
		column.ValidData = append(column.ValidData, v != nil)
		if v != nil {
			values = append(values, *v)
		}
	}
	return values
}

func (s valueSite) writeGRPC(name string, all []awkwardRow) {
	request := &milvuspb.InsertRequest{CollectionName: name, NumRows: uint32(len(all))}
	add := func(name string, kind schemapb.DataType) (*schemapb.FieldData, *schemapb.ScalarField) {
		scalars := &schemapb.ScalarField{}
		column := &schemapb.FieldData{FieldName: name, Type: kind, Field: &schemapb.FieldData_Scalars{Scalars: scalars}}
		request.FieldsData = append(request.FieldsData, column)
		return column, scalars
	}
	c, v := add("id", schemapb.DataType_Int64)
	v.Data = &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: present(c, all, func(r awkwardRow) *int64 { return &r.ID })}}
	c, v = add("flag", schemapb.DataType_Bool)
	v.Data = &schemapb.ScalarField_BoolData{BoolData: &schemapb.BoolArray{Data: present(c, all, func(r awkwardRow) *bool { return r.Flag })}}
	c, v = add("small", schemapb.DataType_Int32)
	v.Data = &schemapb.ScalarField_IntData{IntData: &schemapb.IntArray{Data: present(c, all, func(r awkwardRow) *int32 { return r.Small })}}
	c, v = add("large", schemapb.DataType_Int64)
	v.Data = &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: present(c, all, func(r awkwardRow) *int64 { return r.Large })}}
	c, v = add("single", schemapb.DataType_Float)
	v.Data = &schemapb.ScalarField_FloatData{FloatData: &schemapb.FloatArray{Data: present(c, all, func(r awkwardRow) *float32 { return r.Single })}}
	c, v = add("double", schemapb.DataType_Double)
	v.Data = &schemapb.ScalarField_DoubleData{DoubleData: &schemapb.DoubleArray{Data: present(c, all, func(r awkwardRow) *float64 { return r.Double })}}
	c, v = add("title", schemapb.DataType_VarChar)
	v.Data = &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{Data: present(c, all, func(r awkwardRow) *string { return r.Title })}}
	c, v = add("info", schemapb.DataType_JSON)
	v.Data = &schemapb.ScalarField_JsonData{JsonData: &schemapb.JSONArray{Data: present(c, all, func(r awkwardRow) *[]byte {
		if r.Info == nil {
			return nil
		}
		return new([]byte(*r.Info))
	})}}
	c, v = add("$meta", schemapb.DataType_JSON)
	v.Data = &schemapb.ScalarField_JsonData{JsonData: &schemapb.JSONArray{Data: present(c, all, func(r awkwardRow) *[]byte {
		return new(marshalJSON(map[string]any{"extra": r.Extra, "serial": r.Serial}))
	})}}
	c, _ = add("vector", schemapb.DataType_FloatVector)
	floats := slices.Concat(present(c, all, func(r awkwardRow) *[]float32 { return &r.Vector })...)
	c.Field = &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{
		Dim: 2, Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: floats}},
	}}
	if reply, err := s.grpc.Insert(s.t.Context(), request); err != nil || reply.Status.Code != 0 {
		s.t.Fatal(err, reply.GetStatus())
	}
}

func (s valueSite) readGRPC(name, where string) (all []awkwardRow) {
	reply, err := s.grpc.Query(s.t.Context(), &milvuspb.QueryRequest{
		CollectionName: name, Expr: where, OutputFields: []string{"*"}, ConsistencyLevel: commonpb.ConsistencyLevel_Strong,
	})
	if err != nil || reply.Status.Code != 0 {
		s.t.Fatal(err, reply.GetStatus())
	}
	for i := range reply.FieldsData[0].GetScalars().GetLongData().GetData() {
		values := map[string]any{}
		for _, column := range reply.FieldsData {
			switch scalars := column.GetScalars(); {
			case len(column.ValidData) > 0 && !column.ValidData[i]:
			case scalars == nil:
				values[column.FieldName] = column.GetVectors().GetFloatVector().Data[2*i : 2*i+2]
			case column.IsDynamic:
				decoder := json.NewDecoder(bytes.NewReader(scalars.GetJsonData().Data[i]))
				decoder.UseNumber()
				s.check(decoder.Decode(&values))
			case column.Type == schemapb.DataType_JSON:
				values[column.FieldName] = json.RawMessage(scalars.GetJsonData().Data[i])
			default: // Each other kind of data wraps an array, which has a slice named Data.
				array := reflect.ValueOf(scalars.Data).Elem().Field(0).Elem()
				values[column.FieldName] = array.FieldByName("Data").Index(i).Interface()
			}
		}
		all = append(all, s.rowOf(values))
	}
	return all
}

func (s valueSite) writeImport(name string, all []awkwardRow) {
	file := filepath.Join(s.t.TempDir(), "rows.parquet")
	s.check(parquet.WriteFile(file, all))
	s.run("import", name, file)
}

func (s valueSite) expectRows(what string, got, want []awkwardRow) {
	s.t.Helper()
	if len(got) != len(want) {
		s.t.Errorf("%s: there are %d rows, not %d", what, len(got), len(want))
		return
	}
	for i := range want {
		if got, want := marshalJSON(got[i]), marshalJSON(want[i]); !bytes.Equal(got, want) {
			s.t.Errorf("%s:\n got %s\nwant %s", what, got, want)
		}
	}
}

// filterFor returns a filter that spells out every value of a row.
func filterFor(r awkwardRow) string {
	terms := []string{fmt.Sprintf("id - 1 == %d - 1", max(r.ID, math.MinInt64+1))}
	if r.ID == math.MinInt64 {
		terms[0] = "id == -2**63"
	}
	for name, pointer := range map[string]any{
		"flag": r.Flag, "small": r.Small, "large": r.Large, "single": r.Single, "double": r.Double, "title": r.Title, "extra": r.Extra,
	} {
		spelled := " == " + string(marshalJSON(pointer))
		switch v := reflect.ValueOf(pointer); {
		case v.IsNil():
			spelled = " is null"
		case v.Elem().CanFloat():
			spelled = " == " + strconv.FormatFloat(v.Elem().Float(), 'e', -1, v.Elem().Type().Bits())
		}
		terms = append(terms, name+spelled)
	}
	return strings.Join(terms, " and ")
}

func TestAwkwardValuesSurviveEveryWayInAndOut(t *testing.T) {
	t.Parallel()
	s, want := valueSite{site: start(t, small)}, awkwardRows()
	conn, err := grpc.NewClient(s.Gateways[0], s.caller.DialOptions()...)
	s.check(err)
	defer conn.Close()
	s.grpc = milvuspb.NewMilvusServiceClient(conn)

	readers := map[string]func(name, where string) []awkwardRow{"gRPC": s.readGRPC, "REST": s.readREST, "Go": s.readGo}
	for name, write := range map[string]func(string, []awkwardRow){"grpc": s.writeGRPC, "rest": s.writeREST, "go": s.writeGo, "parquet": s.writeImport} {
		s.createAwkward(name)
		write(name, want)
		readBack := func(name string) {
			for reader, read := range readers {
				s.expectRows(name+" through "+reader, read(name, "id >= -2**63"), want)
				for i, r := range want {
					s.expectRows(name+" through "+reader+" by "+filterFor(r), read(name, filterFor(r)), want[i:i+1])
				}
			}
		}
		readBack(name)
		file := filepath.Join(t.TempDir(), "rows.parquet")
		s.run("export", name, file) // which seals the rows
		readBack(name)
		s.run("import", name+"_copy", file)
		readBack(name + "_copy")
	}
}
