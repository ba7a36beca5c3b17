package milvus

import (
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// eachFieldSet calls visit after giving each field of m a value in turn, and each field of the messages that m has.
func eachFieldSet(m protoreflect.Message, visit func(protoreflect.FullName)) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		if m.Has(f) {
			if f.Message() != nil && f.Cardinality() != protoreflect.Repeated {
				eachFieldSet(m.Mutable(f).Message(), visit)
			}
			continue
		}
		before, value := proto.Clone(m.Interface()), m.NewField(f)
		switch v := value.Interface().(type) {
		case protoreflect.List:
			v.Append(v.NewElement())
		case protoreflect.Map:
			v.Set(protoreflect.ValueOf("key").MapKey(), v.NewValue())
		case protoreflect.Message:
		default:
			value = protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.StringKind: "é", protoreflect.BytesKind: []byte{1}, protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(-1),
				protoreflect.Int32Kind: int32(-1), protoreflect.Int64Kind: int64(-1), protoreflect.Uint64Kind: uint64(1 << 63),
			}[f.Kind()])
		}
		m.Set(f, value)
		visit(f.FullName())
		proto.Reset(m.Interface())
		proto.Merge(m.Interface(), before)
	}
}

func FuzzUsualRequestsDecodeAsTheLibraryDoes(f *testing.F) {
	request := validSearch(nil, "params", "{}")
	for _, m := range []proto.Message{request, &commonpb.PlaceholderGroup{}} {
		body := marshal(m)
		if len(body) == 0 {
			body = request.GetPlaceholderGroup()
		}
		if !decodeUsual(body, m.ProtoReflect().New().Interface()) {
			f.Fatalf("an ordinary %T is left to the library", m)
		}
		for i := range body {
			f.Add(body[:i])
			f.Add(slices.Concat(body[:i], []byte{body[i] ^ 0x80}, body[i+1:]))
		}
		f.Add(slices.Concat(body, body))
		f.Add(body)
	}
	eachFieldSet(request.ProtoReflect(), func(protoreflect.FullName) { f.Add(marshal(request)) })
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, got := range []proto.Message{&milvuspb.SearchRequest{}, &commonpb.PlaceholderGroup{}} {
			want := got.ProtoReflect().New().Interface()
			if err := proto.Unmarshal(body, want); decodeUsual(body, got) && (err != nil || !proto.Equal(got, want)) {
				t.Errorf("got %v, where the library gives %v, %v", got, want, err)
			}
		}
	})
}

func TestNoFieldOfAUsualReplyIsLost(t *testing.T) {
	for _, hits := range []int{0, 1, 10, maxUsualHits - 1} {
		reply := &milvuspb.SearchResults{Status: answered(1 << 62), Results: &schemapb.SearchResultData{
			Topks: []int64{int64(hits)}, Scores: slices.Repeat([]float32{-1.5}, hits),
			Ids: &schemapb.IDs{IdField: &schemapb.IDs_IntId{IntId: &schemapb.LongArray{Data: slices.Repeat([]int64{-7}, hits)}}},
		}}
		if usual, _ := usualResults(reply); usual == nil {
			t.Fatalf("a reply with %d hits is left to the library", hits)
		}
		eachFieldSet(reply.ProtoReflect(), func(field protoreflect.FullName) {
			var got milvuspb.SearchResults
			if usual, _ := usualResults(reply); usual != nil && (proto.Unmarshal(appendResults(nil, usual), &got) != nil || !proto.Equal(&got, reply)) {
				t.Errorf("with %s, %v became %v", field, reply, &got)
			}
		})
	}
}
