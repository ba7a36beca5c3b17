package sdkretry

import (
	"cmp"
	"context"
	"net/url"
	"regexp"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

// The request ID is the only metadata that pymilvus and the Node and Java SDKs let a call set. It may have
// a retry ID or a condition, and a reason, in either order. gRPC lets it have only printable ASCII.

const separators = " ,;:|&"

var (
	reasonMarker = regexp.MustCompile(`(?i)(?:^|[` + separators + `])reason(-encoded)?:`)
	trailingID   = regexp.MustCompile(`[` + separators + `]+(` + RequestIDPrefix + `\w+(?::\d+){1,2}|if_unchanged_since:\d+)$`)
)

// requestID is the parts of one.
type requestID struct {
	id, reason string
	encoded    bool
}

func requestIDOf(ctx context.Context) requestID {
	text := cmp.Or(header(ctx, "client-request-id"), header(ctx, "client_request_id")) // The SDKs spell it differently.
	if !strings.Contains(text, "eason") && !strings.Contains(text, "EASON") {          // Every write gets here.
		return requestID{id: text}
	}
	marker := reasonMarker.FindStringSubmatchIndex(text)
	if marker == nil {
		return requestID{id: text}
	}
	r := requestID{id: strings.TrimRight(text[:marker[0]], separators), reason: text[marker[1]:], encoded: marker[2] >= 0}
	if after := trailingID.FindStringSubmatchIndex(r.reason); after != nil && r.id == "" {
		r.id, r.reason = r.reason[after[2]:], r.reason[:after[0]]
	}
	return r
}

// RequestID returns a call's request ID, less any reason.
func RequestID(ctx context.Context) string { return requestIDOf(ctx).id }

// Reason returns the reason in a call's request ID, or "".
func Reason(ctx context.Context) (string, error) {
	r := requestIDOf(ctx)
	if !r.encoded {
		return r.reason, nil
	}
	reason, err := url.QueryUnescape(r.reason)
	if err != nil {
		return "", failure.Invalid.Errorf("the text after reason-encoded: must be percent-encoded, as in a URL: %v", err)
	}
	return reason, nil
}
