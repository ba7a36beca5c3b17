package milvus

import (
	"context"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// An element of two bytes on the wire can take over a hundred once decoded. So a request
// is measured before it is decoded, and is refused or charged for what it will take.
const (
	// A request of up to uncheckedBytes is decoded without that, as most searches are.
	uncheckedBytes = 2 << 10
	// maxFields bounds the messages within a request, at any depth.
	maxFields = 1 << 16
	// messageBytes is about the size of the larger structs of the protocol.
	messageBytes = 256
	// rowArrayBytes is the size of each of the two messages that hold a row's array. They do not count towards maxFields.
	rowArrayBytes = 96
	// maxDecodedBytes bounds what decoding adds to a request's own size. It has room for
	// the largest batch with a string in every field.
	maxDecodedBytes = maxBatch * schema.MaxFields * 20
	// maxNesting is far deeper than any request that is supported. Template values can
	// nest as deep as a client likes.
	maxNesting = 32
)

func decode(ctx context.Context, body []byte, into proto.Message) error {
	if len(body) > uncheckedBytes {
		var size decodedSize
		if err := size.add(body, into.ProtoReflect().Descriptor(), maxNesting); err != nil {
			return err
		}
		if size.bytes > admission.CallBytes {
			if err := ops.From(ctx).Reserve(size.bytes); err != nil {
				return err
			}
		}
	}
	return decodeUnmeasured(body, into)
}

// decodeUnmeasured is for a message that is known not to grow much when it is decoded.
func decodeUnmeasured(body []byte, into proto.Message) error {
	if err := (proto.UnmarshalOptions{RecursionLimit: maxNesting}).Unmarshal(body, into); err != nil {
		return invalid("malformed protobuf for %s: %v", into.ProtoReflect().Descriptor().Name(), err)
	}
	return checkKnown(into)
}

// decodedSize estimates how much more memory a message takes decoded than encoded.
type decodedSize struct {
	messages int
	bytes    int64
}

// add measures the fields of a message.
func (d *decodedSize) add(body []byte, kind protoreflect.MessageDescriptor, depth int) error {
	if depth == 0 {
		return invalid("malformed protobuf for %s: it is nested too deep", kind.Name())
	}
	fields := kind.Fields()
	var seen [256]bool // by the field's index
	for len(body) > 0 {
		number, wireType, size := protowire.ConsumeField(body)
		if size < 0 {
			return invalid("malformed protobuf for %s: %v", kind.Name(), protowire.ParseError(size))
		}
		field, encoded := fields.ByNumber(number), body[:size]
		body = body[size:]
		if field == nil {
			continue
		}
		nested, elements := field.Message() != nil, 1
		var contents []byte
		if wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			contents, _ = protowire.ConsumeBytes(encoded[tagSize:])
		}
		repeated := field.Cardinality() == protoreflect.Repeated
		packed := repeated && wireType == protowire.BytesType && !nested && !isText(field)
		if packed || nested && !repeated {
			// No encoder splits a field. The decoder would join the parts, and copy all the
			// earlier ones for each, which takes quadratic time.
			if seen[uint8(field.Index())] {
				return invalid("malformed protobuf for %s: it has %s more than once", kind.Name(), field.Name())
			}
			seen[uint8(field.Index())] = true
		}
		if packed && elementBytes(field) > 0 {
			elements = countVarints(contents)
		}
		if nested {
			if isRowArray(kind) {
				d.bytes += rowArrayBytes
			} else {
				d.messages++
				d.bytes += messageBytes
			}
			if err := d.add(contents, field.Message(), depth-1); err != nil {
				return err
			}
		} else if repeated {
			d.bytes += int64(elements) * elementBytes(field)
		}
		if d.messages >= maxFields || d.bytes > maxDecodedBytes {
			return invalid("the request has too many entries, counting those in %s of %s; send smaller batches", field.Name(), kind.Name())
		}
	}
	return nil
}

// isRowArray reports whether the messages within one of some kind are those that an Array field has for each row.
func isRowArray(kind protoreflect.MessageDescriptor) bool {
	return kind.Name() == "ArrayArray" || kind.Name() == "ScalarField"
}

func isText(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind
}

// elementBytes returns what an element of a list of scalars may take beyond its encoding.
func elementBytes(field protoreflect.FieldDescriptor) int64 {
	switch field.Kind() {
	case protoreflect.FloatKind, protoreflect.DoubleKind, protoreflect.BoolKind:
		return 0
	case protoreflect.StringKind:
		return 16
	case protoreflect.BytesKind:
		return 20
	}
	return 8
}

func countVarints(packed []byte) (n int) {
	for _, b := range packed {
		n += int(^b >> 7) // The last byte of each has its top bit clear.
	}
	return n
}

// checkKnown refuses a message in which a newer client has set an option that
// this version of the protocol lacks.
func checkKnown(m proto.Message) error {
	for rest := []byte(m.ProtoReflect().GetUnknown()); len(rest) > 0; {
		number, kind, tagSize := protowire.ConsumeTag(rest)
		size := tagSize + protowire.ConsumeFieldValue(number, kind, rest[tagSize:])
		if !isWriteCondition(m, number, kind) && slices.ContainsFunc(rest[tagSize:size], func(b byte) bool { return b != 0 }) {
			return unsupported("field number %d of %s", number, m.ProtoReflect().Descriptor().Name())
		}
		rest = rest[size:]
	}
	return nil
}
