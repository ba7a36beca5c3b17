package sdkretry

import (
	"context"
	"encoding/hex"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

// RetryIDOf reads the idempotency key that a client may give a write.
//
// With one, a write applies at most once. If it says when it was made, a pymilvus write is also spared the challenge,
// which takes it from about 20 ms to 130 (journal/bugs/bug-032-identical-retries.md). It is optional because only the caller
// knows which attempts are one call. Send one with any write that may be resent. See journal/api/api.md.
func RetryIDOf(ctx context.Context) (retry shardclient.Retry, err error) {
	id, expiry := header(ctx, "tidewater-retry-id"), header(ctx, "tidewater-retry-expiry")
	if fields, ok := ownRetryID(ctx); ok {
		id, expiry, _ = strings.Cut(fields, ":")
		expiry, _, _ = strings.Cut(expiry, ":")
	} else if id == "" {
		return retry, nil
	}
	retry.Expiry = millis(expiry)
	if len(id) == hex.EncodedLen(len(retry.ID)) && retry.Expiry != 0 {
		if _, err := hex.Decode(retry.ID[:], []byte(id)); err == nil {
			return retry, nil
		}
	}
	return retry, failure.Invalid.Errorf("a retry ID must be 32 hex digits, and have an expiry in Unix milliseconds")
}

// RequestIDPrefix begins a request ID of the form "tidewater-retry:ID:EXPIRY:MADE", whose last field is optional.
const RequestIDPrefix = "tidewater-retry:"

// ownRetryID returns the fields of the retry ID in a request ID, unless that may be left over from an earlier call.
func ownRetryID(ctx context.Context) (fields string, ok bool) {
	fields, ok = requestIDOf(ctx).retryID()
	return fields, ok && !Has(ctx, KeepsRequestID)
}

// retryIDMade returns when the client made the retry ID in its request ID, by its own clock, or 0.
func retryIDMade(ctx context.Context) hlc.Timestamp {
	fields, ok := ownRetryID(ctx)
	if parts := strings.SplitN(fields, ":", 3); ok && len(parts) == 3 {
		return millis(parts[2])
	}
	return 0
}

// millis reads a time in Unix milliseconds, or returns 0.
func millis(text string) hlc.Timestamp {
	if text == "" {
		return 0
	}
	ms, err := strconv.ParseUint(text, 10, 45) // what a timestamp holds
	if err != nil {
		return 0
	}
	return hlc.At(time.UnixMilli(int64(ms)))
}
