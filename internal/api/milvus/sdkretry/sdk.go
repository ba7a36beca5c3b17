package sdkretry

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"google.golang.org/grpc"

	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

// SDK is a kind of client, by how it resends calls.
type SDK int

// An identifier holds these numbers, so they must not change.
const (
	// None is a caller that is no SDK: a REST client, or a bare gRPC stub.
	// In an identifier it stands for any SDK that is not listed here.
	None SDK = iota
	Python
	// asyncPythonSDK is AsyncMilvusClient, which is Python except that it never resends a delete.
	asyncPythonSDK
	retiredSDK // was Node's, when its identifiers had another layout
	Go
	Java
	Node
	// Unknown may resend any call, and has no known way to show that one is new.
	Unknown
	sdks // their number
)

// BacksOff reports whether an SDK's retries show only in its backoff, which is protocol.Backoff.
func (k SDK) BacksOff() bool { return k == Python || k == Java }

// AnswersChallenges reports whether an SDK can be made to send a call again.
func (k SDK) AnswersChallenges() bool { return k != None && k != Unknown }

// connectingSDK names the SDK that makes a Connect call. Its identifier then says so to every
// gateway, even through a proxy that replaces the user agent.
func connectingSDK(ctx context.Context, sdkType string) SDK {
	switch sdkType {
	case "Python":
		if sdkByAgent(ctx) == asyncPythonSDK {
			return asyncPythonSDK
		}
		return Python
	case "nodejs":
		return Node
	case "GoMilvusClient", "Golang":
		return Go
	case "Java":
		return Java
	}
	return None
}

// sdkByAgent names the SDK by its user agent. A proxy that is itself a gRPC client cannot pass that on under its own name.
func sdkByAgent(ctx context.Context) SDK {
	switch agent := cmp.Or(header(ctx, "x-user-agent"), header(ctx, "user-agent")); {
	case strings.HasPrefix(agent, "grpc-python-asyncio"):
		return asyncPythonSDK
	case strings.HasPrefix(agent, "grpc-python"):
		return Python
	case strings.HasPrefix(agent, "grpc-node"):
		return Node
	case strings.HasPrefix(agent, "grpc-java"):
		return Java
	}
	return None
}

// Of returns the SDK that may resend a call, which is never asyncPythonSDK.
func Of(ctx context.Context) SDK {
	if GoRetries(ctx) > 0 {
		return Go
	}
	identifier := header(ctx, "identifier")
	_, kind, _ := parseIdentifier(identifier)
	if kind == None {
		kind = sdkByAgent(ctx)
	}
	// Node does not wait for Connect, and older Java SDKs do not repeat the identifier that it gives.
	known := kind != None && identifier != "" || kind == Java || kind == Python && Has(ctx, KeepsRequestID)
	if kind == Node {
		known = header(ctx, "client-request-unixmsec") != ""
	}
	switch method, _ := grpc.Method(ctx); {
	case !known && identifier == "" && header(ctx, "grpc-previous-rpc-attempts") == "":
		return None
	case !known: // It has called Connect, or a gRPC retry policy is resending it.
		return Unknown
	case kind == asyncPythonSDK && strings.HasSuffix(method, "/Delete"),
		(kind == asyncPythonSDK || sdkByAgent(ctx) == asyncPythonSDK) && Has(ctx, NeverResendsAsync):
		return None
	case kind == asyncPythonSDK:
		return Python
	}
	return kind
}

// isUnmarkedStub reports whether a caller that is None uses gRPC, and does not say that this attempt is its call's first.
// An SDK that never calls Connect looks the same. HTTP clients do not resend a POST.
func isUnmarkedStub(ctx context.Context) bool {
	_, isGRPC := grpc.Method(ctx)
	// One with an identifier is AsyncMilvusClient, which is known not to resend this call.
	return isGRPC && header(ctx, "identifier") == "" && header(ctx, firstattempt.Header) != "true"
}

// IsPython reports whether a call comes from either of pymilvus's clients.
func IsPython(ctx context.Context) bool {
	_, kind, _ := parseIdentifier(header(ctx, "identifier"))
	if kind == None {
		kind = sdkByAgent(ctx)
	}
	return kind == Python || kind == asyncPythonSDK
}

// MayBeNode reports whether a call may come from the Node SDK. That SDK carries on if Connect fails, and
// behind a proxy that replaces the user agent it then shows only by a send time with no identifier.
func MayBeNode(ctx context.Context) bool {
	identifier := header(ctx, "identifier")
	_, kind, _ := parseIdentifier(identifier)
	if kind == None {
		kind = sdkByAgent(ctx)
	}
	return kind == Node || kind == None && identifier == "" && header(ctx, "client-request-unixmsec") != ""
}

// MayBeNodeCall is MayBeNode for code that also serves REST, whose callers may give a send time too.
func MayBeNodeCall(ctx context.Context) bool {
	_, isGRPC := grpc.Method(ctx)
	return isGRPC && MayBeNode(ctx)
}

// GoRetries returns how many attempts at a call the Go SDK has made before this one.
func GoRetries(ctx context.Context) int {
	n, _ := strconv.Atoi(header(ctx, "x-retry-attempty")) // The SDK spells it so.
	return n
}
