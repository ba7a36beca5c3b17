package milvus

import (
	"context"
	"iter"
	"regexp"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// The Node SDK's query iterator ignores a reply's Status, and takes a page with no rows for the end. So a call that
// may be such a page fails with a gRPC status, which the SDK throws. Every other call fails with a Status, as in Milvus.

// nodePageFilter matches how the query iterator begins a page's filter: the key, ">", and the last key
// that it returned. It does not escape a string, so nothing is assumed after the opening quote.
// The second group is the bound with which the first page begins.
var nodePageFilter = regexp.MustCompile(`^(\w+) > (?:(-9223372036854775807|'')(?:$| && \()|-?\d+(?:$| && \()|')`)

// pageCodes has no Unimplemented, which the SDK takes for an empty success. The SDK tries again three times
// after Unavailable, NotFound and Internal, and throws the others at once, so it adds nothing to an overload.
var pageCodes = map[failure.Code]codes.Code{
	failure.Invalid:     codes.InvalidArgument,
	failure.TooLarge:    codes.InvalidArgument,
	failure.Unsupported: codes.InvalidArgument,
	failure.NotFound:    codes.NotFound,
	failure.Denied:      codes.PermissionDenied,
	failure.Overloaded:  codes.ResourceExhausted,
	failure.Unavailable: codes.Unavailable,
	failure.NotServed:   codes.Unavailable,
}

// pageStatus returns the gRPC status with which to fail a call that may be a page of the
// Node SDK's query iterator, and nil for any other call. request is nil if it was not read.
func (e *endpoint) pageStatus(ctx context.Context, request []byte, err error) error {
	if err == nil || e.Name != "Query" || !sdkretry.MayBeNode(ctx) || request != nil && !e.server.isNodePage(ctx, request) {
		return nil
	}
	code, known := pageCodes[failure.CodeOf(err)]
	if !known {
		code = codes.Internal
	}
	return status.Errorf(code, "%.1000s", statusOf(err, false).Reason) // It travels in a header.
}

// isNodePage reports whether a query has the form of a page: that filter, and a limit unless it is the first.
func (s *server) isNodePage(ctx context.Context, request []byte) bool {
	collection, filter, limited := peekQuery(request)
	match := nodePageFilter.FindSubmatch(filter)
	if match == nil || !limited && match[2] == nil {
		return false
	}
	// The call may have been refused for overload, so only a definition that is in memory is consulted.
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	c, err := s.collection(ctx, string(collection))
	return err != nil || c.key.Name == string(match[1])
}

// checkUnmarkedPage refuses a page of an iterator whose options would make it repeat or skip rows.
func (c *collection) checkUnmarkedPage(ctx context.Context, source string, o *options) error {
	byKey := len(o.orderBy) == 0 || strings.TrimSuffix(o.orderBy[0], ":asc") == c.key.Name
	if byKey && o.offset <= 0 || !sdkretry.Has(ctx, sdkretry.UnmarkedPages) {
		return nil
	}
	match := nodePageFilter.FindStringSubmatch(source)
	if match == nil || match[1] != c.key.Name {
		return nil
	}
	refused := match[2] != ""
	if byKey && c.key.Type == schema.String { // A query by hand may well have "id > ''" and an offset, and only a later page skips rows.
		refused = !refused
	}
	if !refused {
		return nil
	}
	return invalid("a query iterator cannot have order_by_fields or an offset; if this filter was written by hand, put it in parentheses")
}

// These are the numbers of fields of a QueryRequest, and of a KeyValuePair's key.
const (
	queryCollectionField, queryFilterField, queryParamsField = 3, 4, 9
	pairKeyField                                             = 1
)

// peekQuery reads parts of an encoded query without decoding the rest, for which no memory may have been reserved.
func peekQuery(request []byte) (collection, filter []byte, limited bool) {
	for number, value := range delimitedFields(request) {
		switch number {
		case queryCollectionField:
			collection = value
		case queryFilterField:
			filter = value
		case queryParamsField:
			for number, value := range delimitedFields(value) {
				limited = limited || number == pairKeyField && string(value) == "limit"
			}
		}
	}
	return collection, filter, limited
}

// delimitedFields yields the strings and messages of an encoded message, up to the first that is malformed.
func delimitedFields(message []byte) iter.Seq2[protowire.Number, []byte] {
	return func(yield func(protowire.Number, []byte) bool) {
		for len(message) > 0 {
			number, wireType, size := protowire.ConsumeField(message)
			if size < 0 {
				return
			}
			_, _, tagSize := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tagSize:size])
			if wireType == protowire.BytesType && !yield(number, value) {
				return
			}
			message = message[size:]
		}
	}
}
