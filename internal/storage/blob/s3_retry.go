package blob

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

const (
	// s3Attempts is how often a request may fail before its error is returned.
	// It is small, since callers retry too and must soon learn that a store is down.
	s3Attempts = 3
	// s3ThrottledAttempts limits all attempts, with those that were told to slow down.
	s3ThrottledAttempts = 8
	// The pauses add up to about 90 ms over three attempts, and 3 s over eight.
	s3FirstPause, s3LongestPause = 30 * time.Millisecond, time.Second
)

// errOutcomeUnknown means that a put was refused after an attempt that may have stored the object.
var errOutcomeUnknown = errors.New("perhaps from an attempt whose reply was lost")

// s3Request is one attempt, at one endpoint. It must wrap the error of any call that
// follows a successful write, so that the error is not taken for a refusal of the write.
type s3Request func(context.Context, *endpoint) error

// do makes a request, and repeats it at the next endpoint while the failure may pass.
func (s *s3Store) do(ctx context.Context, name string, request s3Request) error {
	pauses := backoff.ExponentialBackOff{InitialInterval: s3FirstPause, MaxInterval: s3LongestPause, Multiplier: 2, RandomizationFactor: 0.5}
	endpoints, failures, maybeApplied := s.inOrder(), 0, false
	for attempt := 0; ; attempt++ {
		ctx, e := context.WithValue(ctx, attemptKey{}, failures), endpoints[attempt%len(endpoints)]
		sent, err := s.attempt(ctx, e, request)
		if sent {
			if err == nil {
				return nil
			}
			if final := finalError(name, err, maybeApplied); final != nil {
				return final
			}
			maybeApplied = maybeApplied || !hadNoEffect(err)
			if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
				err = errors.New("the reply was 404 without an S3 error code, so it may be a proxy's")
			}
		}
		if reply, _ := errors.AsType[minio.ErrorResponse](err); reply.Code == expiredToken {
			s.keys.Expire()
		}
		throttled := isThrottled(err)
		if !throttled {
			failures++
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if failures == s3Attempts || attempt+1 == s3ThrottledAttempts {
			return fmt.Errorf("%s: %w", name, err)
		}
		if (sent || throttled) && wait.Sleep(ctx, pauses.NextBackOff()) != nil {
			return ctx.Err()
		}
	}
}

// finalError returns what to tell the caller about a failed attempt, or nil if it is worth repeating.
// maybeApplied says whether an earlier attempt may have taken effect.
func finalError(name string, err error, maybeApplied bool) error {
	switch reply := minio.ToErrorResponse(err); {
	case saysMissing(err, minio.NoSuchKey):
		return notFound(name)
	case saysMissing(err, minio.NoSuchBucket):
		return fmt.Errorf("%w: %w", notFound(name), errNoBucket)
	case errors.Is(err, ErrShort) || reply.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return fmt.Errorf("%s: %w", name, ErrShort)
	case reply.Code == minio.PreconditionFailed && maybeApplied:
		return fmt.Errorf("%s exists, %w", name, errOutcomeUnknown)
	case reply.Code == minio.PreconditionFailed:
		return exists(name)
	case errors.Is(err, errUploadConflict) && maybeApplied:
		// A new upload could lose to this one's object, and report that as a clean loss.
		return fmt.Errorf("%s has a conflicting write, %w", name, errOutcomeUnknown)
	case errors.Is(err, errUploadConflict) || reply.StatusCode/100 == 4 && !isTransient(reply):
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// isTransient reports whether a 4xx reply is worth another attempt.
func isTransient(reply minio.ErrorResponse) bool {
	switch reply.StatusCode {
	case http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests:
		return true
	case http.StatusNotFound:
		return !fromS3(reply)
	}
	return reply.Code == badDigest || reply.Code == expiredToken || reply.Code == "RequestTimeout"
}

// expiredToken is S3's code for keys that have run out. The file or role that they came from may have new ones.
const expiredToken = "ExpiredToken"

// isThrottled reports whether the store is up, but asks for fewer requests. MinIO says SlowDownRead or SlowDownWrite.
func isThrottled(err error) bool {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	return strings.HasPrefix(reply.Code, "SlowDown") || reply.StatusCode == http.StatusTooManyRequests
}

// isConflict reports whether the store itself refused a write because another was in progress.
func isConflict(reply minio.ErrorResponse) bool {
	return reply.Code == "ConditionalRequestConflict" || reply.Code == "OperationAborted"
}

// hadNoEffect reports whether a failed attempt is certain to have stored nothing. No timeout or 5xx reply proves that.
func hadNoEffect(err error) bool {
	if _, direct := err.(*url.Error); direct {
		op, ok := errors.AsType[*net.OpError](err)
		return ok && op.Op == "dial"
	}
	reply := minio.ToErrorResponse(err)
	return isConflict(reply) || reply.Code == badDigest || reply.Code == expiredToken
}
