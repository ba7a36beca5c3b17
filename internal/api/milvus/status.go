package milvus

import (
	"errors"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/archive"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// success is shared by replies, and never changed.
var success = &commonpb.Status{}

// answered is the Status of a read. pymilvus up to 2.6.2 takes any extra_info to hold
// "report_value", the call's cost on a metered service, and fails the read without it.
func answered(token hlc.Timestamp) *commonpb.Status {
	return &commonpb.Status{ExtraInfo: map[string]string{"session_token": strconv.FormatUint(uint64(token), 10), "report_value": "0"}}
}

// milvusCode is Milvus's number for an error, and the older one that some
// clients still go by.
type milvusCode struct {
	code   int32
	legacy commonpb.ErrorCode
}

// Stock clients retry a rate limit by themselves, and no other Status.
var milvusCodes = map[failure.Code]milvusCode{
	failure.Internal:    {5, commonpb.ErrorCode_UnexpectedError},
	failure.Unknown:     {5, commonpb.ErrorCode_UnexpectedError},
	failure.Invalid:     {1100, commonpb.ErrorCode_IllegalArgument},
	failure.TooLarge:    {1100, commonpb.ErrorCode_IllegalArgument},
	failure.Exists:      {1100, commonpb.ErrorCode_IllegalArgument},
	failure.Unsupported: {10, commonpb.ErrorCode_UnexpectedError},
	failure.NotFound:    {100, commonpb.ErrorCode_CollectionNotExists},
	failure.Denied:      {1400, commonpb.ErrorCode_PermissionDenied},
	failure.Overloaded:  {8, commonpb.ErrorCode_RateLimit},
	failure.Unavailable: {2, commonpb.ErrorCode_NotReadyServe},
	failure.NotServed:   {2, commonpb.ErrorCode_NotReadyServe},
}

// Failures that clients tell apart more finely than failure.Code does.
var (
	notLoaded          = milvusCode{101, commonpb.ErrorCode_UnexpectedError}
	schemaMismatch     = milvusCode{109, commonpb.ErrorCode_SchemaMismatch}
	partitionNotFound  = milvusCode{200, commonpb.ErrorCode_UnexpectedError}
	partitionNotLoaded = milvusCode{201, commonpb.ErrorCode_UnexpectedError}
	databaseNotFound   = milvusCode{800, commonpb.ErrorCode_UnexpectedError}
	aliasNotFound      = milvusCode{1600, commonpb.ErrorCode_UnexpectedError}
	indexNotFound      = milvusCode{700, commonpb.ErrorCode_IndexNotExist}
)

// coded is an error that is reported under a milvusCode of its own.
type coded struct {
	error
	milvusCode
}

func (e coded) Unwrap() error { return e.error }

// These entries of a failure's extra_info are JSON arrays of keys.
const (
	infoBannedKeys  = "banned_keys"
	infoChangedKeys = "changed_keys"
)

// infoCursorExpired marks the refusal of a change feed's cursor that is too old.
const infoCursorExpired = "cursor_expired"

// statusOf reports err. If the call changes anything, the text begins with
// "refused" or "outcome unknown", and extra_info["outcome"] says which.
func statusOf(err error, changes bool) *commonpb.Status {
	kind := failure.CodeOf(err)
	code, known := milvusCodes[kind]
	if special, ok := errors.AsType[coded](err); ok {
		code = special.milvusCode
	} else if errors.Is(err, catalog.ErrNoDatabase) {
		code = databaseNotFound
	} else if errors.Is(err, gateway.ErrNoAlias) {
		code = aliasNotFound
	} else if !known {
		kind, code = failure.Internal, milvusCodes[failure.Internal]
	}
	status := &commonpb.Status{
		Code: code.code, ErrorCode: code.legacy, Reason: strings.ToValidUTF8(err.Error(), "?"),
		Retriable: kind == failure.Overloaded || kind == failure.Unavailable || kind == failure.NotServed,
	}
	switch changed, conditional := errors.AsType[*changedError](err); {
	case conditional:
		outcome, words := changed.outcome()
		status.Reason = words + ": " + status.Reason
		status.ExtraInfo = map[string]string{"outcome": outcome, infoChangedKeys: keysJSON(speller{}.changedKeys(err)), "timestamp": spellTimestamp(uint64(changed.at))}
	case kind != failure.Internal && kind != failure.Unknown:
		status.Reason = "refused: " + status.Reason
		status.ExtraInfo = map[string]string{"outcome": "refused"}
	case changes:
		// Scripts match on words, and the cause may well be a "connection refused".
		cause := strings.ReplaceAll(strings.TrimPrefix(status.Reason, "outcome unknown: "), "refused", "declined")
		status.Reason = "outcome unknown: " + cause
		status.ExtraInfo = map[string]string{"outcome": "unknown"}
	}
	if banned := (speller{}).bannedKeys(err); banned != nil && changes {
		status.ExtraInfo[infoBannedKeys] = keysJSON(banned)
	}
	if errors.Is(err, archive.ErrExpired) {
		status.ExtraInfo[infoCursorExpired] = "true"
	}
	status.Detail = status.Reason
	return status
}
