package rpcserver

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
)

const (
	// maxHeaderBytes bounds a call's headers, as HPACK counts their size.
	maxHeaderBytes = 16 << 10
	// A connection remembers the metadata of its latest calls of rememberedMethods methods, if it is under rememberedBytes.
	rememberedMethods, rememberedBytes = 4, 2 << 10
)

// headerReader decodes a connection's header blocks.
type headerReader struct {
	conn    context.Context // has the peer
	decoder *hpack.Decoder

	// These describe the block that is being read.
	stream        uint32
	endsStream    bool
	fields        []hpack.HeaderField // all but the timeout
	timeout       string
	count         int
	size, encoded int

	// Most clients send the same headers with every call of a method, but for the timeout.
	recent [rememberedMethods]*callHeaders
	oldest int
}

// callHeaders is the meaning of a list of headers. It is immutable.
type callHeaders struct {
	grpc.ServerTransportStream // nil; only Method may be called

	fields []hpack.HeaderField
	path   string
	ctx    context.Context // has the peer, the method and the metadata
	// malformed says that the list breaks the rules of HTTP/2, and refusal that it breaks gRPC's.
	malformed bool
	refusal   *ending
}

// Method implements grpc.ServerTransportStream.
func (h *callHeaders) Method() string { return h.path }

func (r *headerReader) init(conn context.Context) {
	const defaultTableBytes = 4096
	r.conn, r.decoder = conn, hpack.NewDecoder(defaultTableBytes, r.add)
	r.decoder.SetMaxStringLength(maxHeaderBytes)
}

func (r *headerReader) begin(f *http2.HeadersFrame) {
	clear(r.fields)
	r.stream, r.endsStream, r.fields, r.timeout = f.StreamID, f.StreamEnded(), r.fields[:0], ""
	r.count, r.size, r.encoded = 0, 0, 0
	r.decoder.SetEmitEnabled(true)
}

// decode takes the next fragment of a block. A block that is too long must still be decoded, since it
// changes the connection's table, but only up to a point.
func (r *headerReader) decode(fragment []byte, last bool) error {
	r.encoded += len(fragment)
	if r.encoded > 2*maxHeaderBytes {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if _, err := r.decoder.Write(fragment); err != nil || last && r.decoder.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if r.tooLong() {
		r.count = r.encoded // They were not counted, and each may have been a single byte.
	}
	return nil
}

func (r *headerReader) add(f hpack.HeaderField) {
	r.count++
	r.size += int(f.Size())
	switch {
	case r.tooLong():
		r.decoder.SetEmitEnabled(false)
	case f.Name == "grpc-timeout":
		r.timeout = f.Value
	default:
		r.fields = append(r.fields, f)
	}
}

func (r *headerReader) tooLong() bool { return r.size > maxHeaderBytes }

// result returns the meaning of the block that has just ended.
func (r *headerReader) result() *callHeaders {
	for _, known := range r.recent {
		if known != nil && slices.Equal(known.fields, r.fields) {
			return known
		}
	}
	h := interpret(r.conn, r.fields)
	if r.size <= rememberedBytes {
		slot := slices.IndexFunc(r.recent[:], func(known *callHeaders) bool { return known != nil && known.path == h.path })
		if slot < 0 {
			slot, r.oldest = r.oldest, (r.oldest+1)%len(r.recent)
		}
		h.fields, r.recent[slot] = slices.Clone(r.fields), h
	}
	return h
}

// interpret checks a call's headers. Binary metadata is left in base64, since no handler reads any.
func interpret(conn context.Context, fields []hpack.HeaderField) *callHeaders {
	h, pairs, values := &callHeaders{}, make(metadata.MD, len(fields)), make([]string, len(fields))
	var method, contentType string
	for i, f := range fields {
		h.malformed = h.malformed || !httpguts.ValidHeaderFieldValue(f.Value)
		switch f.Name {
		case ":method":
			h.malformed, method = h.malformed || method != "", f.Value
		case ":path":
			h.malformed, h.path = h.malformed || h.path != "", f.Value
		case "content-type":
			contentType = f.Value
		case ":scheme", ":authority", "te":
		case "connection":
			h.malformed = true
		default:
			h.malformed = h.malformed || !httpguts.ValidHeaderFieldName(f.Name) || f.Name != strings.ToLower(f.Name)
			values[i] = f.Value
			if earlier := pairs[f.Name]; earlier != nil {
				pairs[f.Name] = append(earlier, f.Value)
			} else {
				pairs[f.Name] = values[i : i+1 : i+1]
			}
		}
	}
	if subtype, ok := strings.CutPrefix(contentType, grpcContent); !ok || subtype != "" && subtype[0] != '+' && subtype[0] != ';' {
		h.refusal = badRequest(http.StatusUnsupportedMediaType, codes.InvalidArgument, "HTTP/2 is only for gRPC, whose content-type is application/grpc")
	} else if method != http.MethodPost {
		h.refusal = badRequest(http.StatusMethodNotAllowed, codes.Internal, "the method of a gRPC call must be POST")
	}
	h.ctx = grpc.NewContextWithServerTransportStream(metadata.NewIncomingContext(conn, pairs), h)
	return h
}

const grpcContent = "application/grpc"

func badRequest(httpStatus int, code codes.Code, message string) *ending {
	return &ending{httpStatus: strconv.Itoa(httpStatus), code: code, message: message, trailersOnly: true}
}

var badTimeout = badRequest(http.StatusBadRequest, codes.Internal, "malformed grpc-timeout")

// noTimeout is the timeout of a call that gives none.
const noTimeout = time.Duration(math.MaxInt64)

// parseTimeout reads a grpc-timeout, which is up to eight digits and a unit.
func parseTimeout(text string) (timeout time.Duration, ok bool) {
	if text == "" {
		return noTimeout, true
	}
	units := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}
	digits, unit := text[:len(text)-1], strings.IndexByte("HMSmun", text[len(text)-1])
	n, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || unit < 0 || len(digits) > 8 {
		return 0, false
	}
	return min(time.Duration(n), noTimeout/units[unit]) * units[unit], true
}
