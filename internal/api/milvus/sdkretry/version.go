package sdkretry

import (
	"context"
	"regexp"
	"strconv"

	"golang.org/x/mod/semver"
)

// WriteConditionSince is the first pymilvus that sends a write_condition. Earlier ones accept the argument and drop it.
const WriteConditionSince = "3.0.5"

// sendsCondition is set in the identifier of a pymilvus of that version or later. Only the Go SDK's identifiers use this bit otherwise.
const sendsCondition = 1 << dayShift

// releaseNumber leaves out a Python version's suffix, such as "rc1", which semver would reject.
var releaseNumber = regexp.MustCompile(`^\d+\.\d+\.\d+`)

// WithVersion adds to a new identifier what later calls need to know of its SDK's version.
func WithVersion(identifier int64, sdkVersion string) int64 {
	_, kind, _ := parseIdentifier(strconv.FormatInt(identifier, 10))
	if (kind == Python || kind == asyncPythonSDK) && semver.Compare("v"+releaseNumber.FindString(sdkVersion), "v"+WriteConditionSince) >= 0 {
		return identifier | sendsCondition
	}
	return identifier
}

// DropsWriteCondition reports whether a call comes from a pymilvus that is not known to send a write_condition.
func DropsWriteCondition(ctx context.Context) bool {
	identifier, _, _ := parseIdentifier(header(ctx, "identifier"))
	return identifier&sendsCondition == 0 && IsPython(ctx)
}
