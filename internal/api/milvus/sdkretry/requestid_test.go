package sdkretry

import (
	"testing"

	"google.golang.org/grpc/metadata"
)

func TestARequestIDIsSplitFromItsReason(t *testing.T) {
	const id = RequestIDPrefix + "0123456789abcdef0123456789abcdef:20:10"
	for _, c := range []struct{ text, id, reason string }{
		{id, id, ""},
		{"treason:5", "treason:5", ""},
		{"reason: 100% a+b %20 reason:x ", "", " 100% a+b %20 reason:x "},
		{id + " reason:case 18", id, "case 18"},
		{id + ":REASON:case 18", id, "case 18"},
		{"reason:case 18, " + id, id, "case 18"},
		{id + " reason:repeats " + id, id, "repeats " + id},
		{"reason:x if_unchanged_since:7", "if_unchanged_since:7", "x"},
		{"trace-9 reason-encoded:Herm%C3%A8s+%2B%0A", "trace-9", "Hermès +\n"},
	} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("client-request-id", c.text))
		reason, err := Reason(ctx)
		if RequestID(ctx) != c.id || reason != c.reason || err != nil {
			t.Errorf("%q has the ID %q and the reason %q: %v", c.text, RequestID(ctx), reason, err)
		}
	}
}
