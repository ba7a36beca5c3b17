package milvus

import (
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// The protobuf library is driven by tables and reflection, which a busy gateway finds out of its caches at
// every search. So the usual request and reply of a search are coded here. Anything else, malformed
// input included, is left to the library. journal/api/own-grpc-server.md has the gain.

// maxUsualFields bounds what is decoded here without being measured first.
const maxUsualFields = 48

// decodeUsual reports whether it has decoded a message. The vectors then share memory with body.
func decodeUsual(body []byte, into proto.Message) bool {
	switch m := into.(type) {
	case *milvuspb.SearchRequest:
		return decodeSearch(body, m)
	case *commonpb.PlaceholderGroup:
		return decodePlaceholders(body, m)
	}
	return false
}

// fieldReader reads the fields of a message whose tags are single bytes.
type fieldReader struct {
	rest   []byte
	fields int
	// These describe the last field.
	tag      byte
	number   uint64
	contents []byte
}

// A tag is a field's number, shifted left by three bits, plus one of these.
const varintTag, bytesTag = byte(protowire.VarintType), byte(protowire.BytesType)

// next reports whether it has read a field. If it has not, and any bytes remain, the message is not a usual one.
func (r *fieldReader) next() bool {
	if len(r.rest) == 0 || r.fields == maxUsualFields {
		return false
	}
	r.tag = r.rest[0]
	size := -1
	switch r.tag & 7 {
	case varintTag:
		r.number, size = protowire.ConsumeVarint(r.rest[1:])
	case bytesTag:
		r.contents, size = protowire.ConsumeBytes(r.rest[1:])
	}
	if size < 0 {
		return false
	}
	r.rest = r.rest[1+size:]
	r.fields++
	return true
}

// textBuffer copies a message's strings into one allocation.
type textBuffer struct {
	all     strings.Builder
	invalid bool // one was not UTF-8
}

func (b *textBuffer) add(text []byte) string {
	start := b.all.Len()
	b.all.Write(text)
	b.invalid = b.invalid || !utf8.Valid(text)
	return b.all.String()[start:]
}

func decodeSearch(body []byte, m *milvuspb.SearchRequest) bool {
	// Counting first keeps the allocations few. A search with much text is not usual, and a memo of its parameters would keep all of it.
	pairCount, textBytes, r := 0, 0, fieldReader{rest: body}
	for r.next() {
		if r.tag == 9<<3|bytesTag {
			pairCount++
		}
		if r.tag&7 == bytesTag && r.tag != 6<<3|bytesTag {
			textBytes += len(r.contents)
		}
	}
	if len(r.rest) > 0 || textBytes > uncheckedBytes {
		return false
	}
	var text textBuffer
	text.all.Grow(textBytes)
	pairs := make([]commonpb.KeyValuePair, pairCount)
	m.SearchParams = make([]*commonpb.KeyValuePair, 0, pairCount)
	for r = (fieldReader{rest: body}); r.next(); {
		switch r.tag {
		case 2<<3 | bytesTag:
			m.DbName = text.add(r.contents)
		case 3<<3 | bytesTag:
			m.CollectionName = text.add(r.contents)
		case 4<<3 | bytesTag:
			m.PartitionNames = append(m.PartitionNames, text.add(r.contents))
		case 5<<3 | bytesTag:
			m.Dsl = text.add(r.contents)
		case 6<<3 | bytesTag:
			m.SearchInput = &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: slices.Clip(r.contents)}
		case 7<<3 | varintTag:
			m.DslType = commonpb.DslType(r.number)
		case 8<<3 | bytesTag:
			m.OutputFields = append(m.OutputFields, text.add(r.contents))
		case 9<<3 | bytesTag:
			pair := &pairs[len(m.SearchParams)]
			m.SearchParams = append(m.SearchParams, pair)
			if !decodePair(r.contents, pair, &text) {
				return false
			}
		case 11<<3 | varintTag:
			m.GuaranteeTimestamp = r.number
		case 12<<3 | varintTag:
			m.Nq = int64(r.number)
		case 14<<3 | varintTag:
			m.ConsistencyLevel = commonpb.ConsistencyLevel(r.number)
		case 15<<3 | varintTag:
			m.UseDefaultConsistency = r.number != 0
		default:
			return false
		}
	}
	return !text.invalid
}

func decodePair(body []byte, m *commonpb.KeyValuePair, text *textBuffer) bool {
	r := fieldReader{rest: body}
	for r.next() {
		switch r.tag {
		case 1<<3 | bytesTag:
			m.Key = text.add(r.contents)
		case 2<<3 | bytesTag:
			m.Value = text.add(r.contents)
		default:
			return false
		}
	}
	return len(r.rest) == 0
}

func decodePlaceholders(body []byte, m *commonpb.PlaceholderGroup) bool {
	const usualTag = "$0"
	r := fieldReader{rest: body}
	if !r.next() || r.tag != 1<<3|bytesTag || len(r.rest) > 0 {
		return false
	}
	var room struct { // one allocation
		placeholder commonpb.PlaceholderValue
		list        [1]*commonpb.PlaceholderValue
		vectors     [1][]byte
	}
	only := &room.placeholder
	m.Placeholders, only.Values = append(room.list[:0], only), room.vectors[:0]
	for r = (fieldReader{rest: r.contents}); r.next(); {
		switch {
		case r.tag == 1<<3|bytesTag && string(r.contents) == usualTag:
			only.Tag = usualTag
		case r.tag == 2<<3|varintTag:
			only.Type = commonpb.PlaceholderType(r.number)
		case r.tag == 3<<3|bytesTag:
			only.Values = append(only.Values, slices.Clip(r.contents))
		default:
			return false
		}
	}
	return len(r.rest) == 0
}

// maxUsualHits keeps a usual reply within a pooled buffer.
const maxUsualHits = 1000

// usualResults returns m if it is a successful search's reply that has only integer keys and scores, and about its greatest size.
func usualResults(m proto.Message) (_ *milvuspb.SearchResults, maxSize int) {
	results, _ := m.(*milvuspb.SearchResults)
	status, data := results.GetStatus(), results.GetResults()
	switch {
	case status == nil || data.GetIds().GetIntId() == nil || len(data.Scores)+len(data.Topks) > maxUsualHits:
	case status.ErrorCode != 0 || status.Code != 0 || status.Retriable || status.Reason != "" || status.Detail != "":
	case len(data.FieldsData)+len(data.OutputFields)+len(data.Distances)+len(data.Recalls)+len(data.HighlightResults) > 0:
	case data.GroupByFieldValue != nil || data.AllSearchCount != 0 || data.SearchIteratorV2Results != nil || data.ElementIndices != nil:
	default:
		return results, 128 + len(results.CollectionName) + len(data.PrimaryFieldName) + 14*len(data.Scores) + 2*len(data.Topks)
	}
	return nil, 0
}

// appendResults encodes what usualResults has returned.
func appendResults(b []byte, m *milvuspb.SearchResults) []byte {
	b, start := beginField(b, 1)
	for key, value := range m.Status.ExtraInfo {
		var entry int
		b, entry = beginField(b, 6)
		b = endField(appendText(appendText(b, 1, key), 2, value), entry)
	}
	b, start = beginField(endField(b, start), 2)
	b = endField(appendResultData(b, m.Results), start)
	return appendNumber(appendText(b, 3, m.CollectionName), 4, m.SessionTs)
}

func appendResultData(b []byte, m *schemapb.SearchResultData) []byte {
	b = appendNumber(appendNumber(b, 1, uint64(m.NumQueries)), 2, uint64(m.TopK))
	b, scores := beginField(b, 4)
	for _, score := range m.Scores {
		b = protowire.AppendFixed32(b, math.Float32bits(score))
	}
	b, ids := beginField(endField(b, scores), 5)
	b, integers := beginField(b, 1)
	b = endField(endField(appendPacked(b, 1, m.Ids.GetIntId().Data), integers), ids)
	return appendText(appendPacked(b, 6, m.Topks), 13, m.PrimaryFieldName)
}

func appendNumber(b []byte, field byte, n uint64) []byte {
	return protowire.AppendVarint(append(b, field<<3|varintTag), n)
}

func appendText(b []byte, field byte, text string) []byte {
	return protowire.AppendString(append(b, field<<3|bytesTag), text)
}

func appendPacked(b []byte, field byte, numbers []int64) []byte {
	b, start := beginField(b, field)
	for _, n := range numbers {
		b = protowire.AppendVarint(b, uint64(n))
	}
	return endField(b, start)
}

// beginField appends the tag of a field whose length endField will insert, at the position that it returns.
func beginField(b []byte, field byte) (_ []byte, start int) {
	return append(b, field<<3|bytesTag), len(b) + 1
}

func endField(b []byte, start int) []byte {
	var length [10]byte
	return slices.Insert(b, start, protowire.AppendVarint(length[:0], uint64(len(b)-start))...)
}
