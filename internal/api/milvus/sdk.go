package milvus

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"google.golang.org/grpc"

	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

// sdk is a kind of client, by how it resends calls.
type sdk int

// An identifier holds these numbers, so they must not change.
const (
	// otherSDK is a caller that is no SDK: a REST client, or a bare gRPC stub.
	// In an identifier it stands for any SDK that is not listed here.
	otherSDK sdk = iota
	pythonSDK
	// asyncPythonSDK is AsyncMilvusClient, which is pythonSDK except that it never resends a delete.
	asyncPythonSDK
	retiredSDK // was Node's, when its identifiers had another layout
	goSDK
	javaSDK
	nodeSDK
	// unknownSDK may resend any call, and has no known way to show that one is new.
	unknownSDK
	sdks // their number
)

// backsOff reports whether an SDK's retries show only in its backoff, which is protocol.Backoff.
func (k sdk) backsOff() bool { return k == pythonSDK || k == javaSDK }

// answersChallenges reports whether an SDK can be made to send a call again.
func (k sdk) answersChallenges() bool { return k != otherSDK && k != unknownSDK }

// connectingSDK names the SDK that makes a Connect call. Its identifier then says so to every
// gateway, even through a proxy that replaces the user agent.
func connectingSDK(ctx context.Context, sdkType string) sdk {
	switch sdkType {
	case "Python":
		if sdkByAgent(ctx) == asyncPythonSDK {
			return asyncPythonSDK
		}
		return pythonSDK
	case "nodejs":
		return nodeSDK
	case "GoMilvusClient", "Golang":
		return goSDK
	case "Java":
		return javaSDK
	}
	return otherSDK
}

// sdkByAgent names the SDK by its user agent. A proxy that is itself a gRPC client cannot pass that on under its own name.
func sdkByAgent(ctx context.Context) sdk {
	switch agent := cmp.Or(header(ctx, "x-user-agent"), header(ctx, "user-agent")); {
	case strings.HasPrefix(agent, "grpc-python-asyncio"):
		return asyncPythonSDK
	case strings.HasPrefix(agent, "grpc-python"):
		return pythonSDK
	case strings.HasPrefix(agent, "grpc-node"):
		return nodeSDK
	case strings.HasPrefix(agent, "grpc-java"):
		return javaSDK
	}
	return otherSDK
}

// sdkOf returns the SDK that may resend a call, which is never asyncPythonSDK.
func sdkOf(ctx context.Context) sdk {
	if goRetries(ctx) > 0 {
		return goSDK
	}
	identifier := header(ctx, "identifier")
	_, kind, _ := parseIdentifier(identifier)
	if kind == otherSDK {
		kind = sdkByAgent(ctx)
	}
	// Node does not wait for Connect, and older Java SDKs do not repeat the identifier that it gives.
	known := kind != otherSDK && identifier != "" || kind == javaSDK
	if kind == nodeSDK {
		known = header(ctx, "client-request-unixmsec") != ""
	}
	switch method, _ := grpc.Method(ctx); {
	case !known && identifier == "" && header(ctx, "grpc-previous-rpc-attempts") == "":
		return otherSDK
	case !known: // It has called Connect, or a gRPC retry policy is resending it.
		return unknownSDK
	case kind == asyncPythonSDK && strings.HasSuffix(method, "/Delete"):
		return otherSDK
	case kind == asyncPythonSDK:
		return pythonSDK
	}
	return kind
}

// isUnmarkedStub reports whether a caller that is otherSDK uses gRPC, and does not say that this attempt is its call's first.
// An SDK that never calls Connect looks the same. HTTP clients do not resend a POST.
func isUnmarkedStub(ctx context.Context) bool {
	_, isGRPC := grpc.Method(ctx)
	return isGRPC && header(ctx, firstattempt.Header) != "true"
}

// isPython reports whether a call comes from either of pymilvus's clients.
func isPython(ctx context.Context) bool {
	_, kind, _ := parseIdentifier(header(ctx, "identifier"))
	if kind == otherSDK {
		kind = sdkByAgent(ctx)
	}
	return kind == pythonSDK || kind == asyncPythonSDK
}

// mayBeNodeSDK reports whether a call may come from the Node SDK. That SDK carries on if Connect fails, and
// behind a proxy that replaces the user agent it then shows only by a send time with no identifier.
func mayBeNodeSDK(ctx context.Context) bool {
	identifier := header(ctx, "identifier")
	_, kind, _ := parseIdentifier(identifier)
	if kind == otherSDK {
		kind = sdkByAgent(ctx)
	}
	return kind == nodeSDK || kind == otherSDK && identifier == "" && header(ctx, "client-request-unixmsec") != ""
}

// mayBeNodeCall is mayBeNodeSDK for code that also serves REST, whose callers may give a send time too.
func mayBeNodeCall(ctx context.Context) bool {
	_, isGRPC := grpc.Method(ctx)
	return isGRPC && mayBeNodeSDK(ctx)
}

// goRetries returns how many attempts at a call the Go SDK has made before this one.
func goRetries(ctx context.Context) int {
	n, _ := strconv.Atoi(header(ctx, "x-retry-attempty")) // The SDK spells it so.
	return n
}
