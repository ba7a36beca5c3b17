package sdkretry

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// Quirk is a behaviour of an SDK that loses data or gives a wrong answer unless the server allows for it.
type Quirk uint

// The quirks. journal/api/sdk-quirks.md says where each is in its SDK's source.
const (
	// KeepsRequestID sends a call's request ID with every later call too.
	KeepsRequestID Quirk = 1 << iota
	// PagesFromLastWrite sends the time of its last write where other iterators send their snapshot.
	PagesFromLastWrite
	// NeverResendsAsync has an AsyncMilvusClient whose retry loop does not await the call.
	NeverResendsAsync
	// DropsUnknownFields leaves out of a row, with no error, whatever its cached schema lacks.
	DropsUnknownFields
	// IgnoresJSONValidity reads the padding of a null JSON field as its value.
	IgnoresJSONValidity
	// PadsEditsWithNulls sends a null for a field that only other rows of a partial update name.
	PadsEditsWithNulls
	// TruncatesScores applies round_decimal again, by cutting off digits.
	TruncatesScores
	// UnmarkedPages has a query iterator that sends plain queries, each with all of its caller's options.
	UnmarkedPages
	// IntegerTimestamps reads a Timestamptz only as microseconds.
	IntegerTimestamps
	// UnstampedRows is DropsUnknownFields for rows made from structs, which it sends with no schema time.
	UnstampedRows
	// IgnoresValidity reads the padding of any null as its value.
	IgnoresValidity
	// LacksTextTypes skips a column whose type is Timestamptz or Geometry.
	LacksTextTypes
	// RejectsTimestampFields fails any call that describes a collection with a Timestamptz, such as a delete by ids.
	RejectsTimestampFields
	// RejectsGeometryFields does the same for a Geometry.
	RejectsGeometryFields
	// IgnoresArrayValidityInHits reads a null array as an empty one, but only in a search.
	IgnoresArrayValidityInHits
	// ReadsJSONAsText gives a JSON string with its quotes to a caller who asks for a string.
	ReadsJSONAsText
	// IgnoresVectorValidity takes a column of vectors to have one for every row, and so gives a row another's if one is null.
	IgnoresVectorValidity
	// DropsHybridLevel sends the collection's consistency level with a hybrid search, whichever its caller chose.
	DropsHybridLevel
	// CopiesLimitToSearches gives each search of a hybrid one that has no limit the call's own, which leaves no rows for the call's offset.
	CopiesLimitToSearches
	// WritesFieldsOverScore puts a hit's fields in the same object as its "score".
	WritesFieldsOverScore
)

// release is a range of one SDK's versions that have the same quirks.
type release int64

// An identifier holds the numbers of the pymilvus releases, so they must not change.
const (
	otherRelease release = iota
	python24             // up to 2.4.15
	python25             // up to 2.5.18, and 2.6.0 to 2.6.2
	go24
	go26 // 2.6.0 to 2.6.2
	anyJava
	anyNode
)

var quirks = map[release]Quirk{
	python24: KeepsRequestID | PagesFromLastWrite | NeverResendsAsync | IgnoresJSONValidity | IgnoresValidity | LacksTextTypes |
		RejectsTimestampFields | RejectsGeometryFields | IgnoresVectorValidity,
	python25: NeverResendsAsync | LacksTextTypes | RejectsTimestampFields | IgnoresArrayValidityInHits | IgnoresVectorValidity,
	go24:     PagesFromLastWrite | IgnoresJSONValidity | IgnoresValidity | LacksTextTypes | ReadsJSONAsText | IgnoresVectorValidity | DropsHybridLevel,
	go26:     IntegerTimestamps | UnstampedRows | IgnoresVectorValidity,
	anyJava:  DropsUnknownFields | IgnoresJSONValidity,
	anyNode:  PadsEditsWithNulls | TruncatesScores | UnmarkedPages | CopiesLimitToSearches | WritesFieldsOverScore,
}

// Has reports whether the SDK that made a call has a quirk.
func Has(ctx context.Context, q Quirk) bool { return quirks[releaseOf(ctx)]&q != 0 }

// A pymilvus identifier has its release in the top bits. Go's has no spare bits, so go26 fixes eight of the random ones.
const goMarkMask, go26Mark = 0xff << 36, 0xa6 << 36

// markRelease puts into an identifier what only Connect says of an SDK's version.
func markRelease(identifier int64, kind SDK, version string) int64 {
	v := make([]int, 3)
	_, err := fmt.Sscanf(strings.TrimPrefix(version, "v"), "%d.%d.%d", &v[0], &v[1], &v[2])
	upTo := func(minor, patch int) bool {
		return err == nil && v[0] == 2 && slices.Compare(v[1:], []int{minor, patch}) <= 0
	}
	python := kind == Python || kind == asyncPythonSDK
	switch {
	case python && upTo(4, 15):
		return identifier | int64(python24)<<dayShift
	case python && (upTo(5, 18) || v[1] == 6 && upTo(6, 2)):
		return identifier | int64(python25)<<dayShift
	case kind == Go && v[1] == 6 && upTo(6, 2):
		return identifier&^goMarkMask | go26Mark
	case kind == Go && identifier&goMarkMask == go26Mark:
		return identifier &^ goMarkMask
	}
	return identifier
}

func releaseOf(ctx context.Context) release {
	identifier, kind, _ := parseIdentifier(header(ctx, "identifier"))
	if kind == None {
		kind = sdkByAgent(ctx)
	}
	switch kind {
	case Python, asyncPythonSDK:
		if header(ctx, "client_request_id") != "" { // Only 2.4 spells it so, and it then stops sending its identifier.
			return python24
		}
		return release(identifier >> dayShift)
	case Go:
		if header(ctx, "client-request-unixmsec") == "" {
			return go24
		}
		if identifier&goMarkMask == go26Mark {
			return go26
		}
	case Java:
		return anyJava
	case Node:
		return anyNode
	case None: // Node always names the database. Tidewater's client may too, but its edits have a retry ID.
		if MayBeNodeCall(ctx) && header(ctx, "dbname") != "" && header(ctx, "tidewater-retry-id") == "" {
			return anyNode
		}
	}
	return otherRelease
}
