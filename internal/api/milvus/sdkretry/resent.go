package sdkretry

import (
	"context"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// MayBeRetry reports whether, for all that its metadata shows, a call's SDK may have sent it before without telling its caller.
func MayBeRetry(ctx context.Context) bool {
	switch sdk := Of(ctx); {
	case sdk == None:
		return false
	case sdk == Go:
		return GoRetries(ctx) > 0
	case sdk.BacksOff(): // An attempt is the first if its SDK cannot have slept since the retry ID was made.
		made, sent := retryIDMade(ctx), millis(header(ctx, "client-request-unixmsec"))
		return made == 0 || sent < made || sent.Time().Sub(made.Time()) >= protocol.FirstBackoff
	}
	return true
}

// MayBeRetry is the function of that name for a call that has been dated. It also allows for an application that repeats a retry ID.
func (c *Age) MayBeRetry(ctx context.Context) bool {
	switch {
	case c.repeatsID(ctx):
		return true
	case Of(ctx) == Node: // Every attempt has the first one's send time.
		return c.Client.SentAgo >= NodeBackoff
	}
	return MayBeRetry(ctx)
}

// repeatsID reports whether a call's retry ID is so old that its application may have used it for an earlier attempt.
func (c *Age) repeatsID(ctx context.Context) bool {
	made := retryIDMade(ctx)
	return made != 0 && !c.Marked && c.SendTime.Time().Sub(made.Time())+c.sentAgo() > protocol.RaceWindow
}
