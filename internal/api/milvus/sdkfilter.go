package milvus

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// The stock SDKs turn a list of ids, or an iterator's last key, into a filter by pasting text together. They do
// not escape strings, and pymilvus takes the key's name from a cache. Such a filter may not say what its caller
// asked, and it looks like one that was written by hand. The checks here refuse it where the two readings differ.

// checkIDs refuses a filter that may have been made from a list of ids, if one of those is live and the filter would miss it.
// It reads the collection only if the filter has an escape or names a former key, so other takedowns need no query node.
func (s *server) checkIDs(ctx context.Context, c *collection, source string, which *filter.Expr, freshness shardclient.Freshness) error {
	name, list, found := strings.Cut(source, " in [")
	if _, isGRPC := grpc.Method(ctx); !found || !isGRPC || !strings.HasSuffix(list, "]") {
		return nil
	}
	python := isPython(ctx)
	if !python && !mayBeNodeSDK(ctx) && sdkOf(ctx) != goSDK {
		return nil
	}
	renamed := python && slices.Contains(c.FormerKeys, name)
	if !renamed && (name != c.key.Name || !strings.Contains(list, `\`)) {
		return nil
	}
	if err := callOf(ctx).reserve(int64(2*len(list) + min(strings.Count(list, ",")+1, filter.MaxValues)*2*filter.ValueBytes)); err != nil {
		return err
	}
	quote := `"`
	if python {
		quote = `'`
	}
	listed, _, _ := which.Keys()
	missed := c.pastedIDs(strings.TrimSuffix(list, "]"), quote)
	if !renamed {
		missed = slices.DeleteFunc(missed, func(id schema.Value) bool {
			_, found := slices.BinarySearchFunc(listed, string(id.Bytes), func(k schema.Key, id string) int { return strings.Compare(k.Str, id) })
			return found
		})
	}
	if len(missed) == 0 {
		return nil
	}
	meant, err := filter.Parse(c.key.Name+" in {ids}", &c.Schema, map[string]filter.Template{"ids": {Values: missed, List: true}})
	if err != nil {
		return err
	}
	answer, err := s.gateway.Read(ctx, c.ID, gateway.Query{Freshness: freshness, Requests: []read.Request{{Mode: read.Scan, Limit: 1, Filter: meant}}})
	advice := "give the ids in a template, as in \"" + c.key.Name + " in {ids}\", or put a filter that was written by hand in parentheses"
	switch {
	case failure.CodeOf(err) == failure.Overloaded, errors.Is(err, shardclient.ErrDropped), errors.Is(err, gateway.ErrDropped):
		return err
	case err != nil:
		return failure.Unavailable.Errorf("the filter can be read in two ways, and the rows that would tell which is meant cannot be read (%v); %s", err, advice)
	case len(answer.Results[0].Hits) == 0:
		return nil
	case renamed:
		return invalid("%s was the key of an earlier collection named %q, and pymilvus keeps that name for lists of ids until its process restarts; %s", name, c.Name, advice)
	}
	return invalid("the SDK does not escape a list of ids, and a backslash in this one is part of a live key but would be read as an escape; %s", advice)
}

// pastedIDs returns the ids from which an SDK would have made the inside of a list, or nil if none would have.
// An integer key's ids may be in quotes, and a string key's bare, if the SDK has cached another type.
func (c *collection) pastedIDs(list, quote string) (ids []schema.Value) {
	separator := ","
	if len(list) >= 2 && strings.HasPrefix(list, quote) && strings.HasSuffix(list, quote) {
		list, separator = list[1:len(list)-1], quote+","+quote
	} else if strings.ContainsAny(list, `'" `) {
		return nil
	}
	for id := range strings.SplitSeq(list, separator) {
		if c.key.Type == schema.String {
			ids = append(ids, stringValue(id))
		} else if n, err := strconv.ParseInt(id, 10, 64); err == nil {
			ids = append(ids, intValue(n))
		}
		if len(ids) > filter.MaxValues {
			break // The parser refuses so many.
		}
	}
	return ids
}

// checkCursor refuses what may be a page of an SDK's query iterator, if the last key that it returned would be read
// as another. The key may have been deleted since, so no read could show that the filter was written by hand.
func (c *collection) checkCursor(ctx context.Context, source string, isPage bool) error {
	if _, isGRPC := grpc.Method(ctx); !isGRPC || !strings.Contains(source, `\`) {
		return nil
	}
	var quote string
	switch {
	case isPage && (isPython(ctx) || sdkOf(ctx) == goSDK):
		quote = `"`
	case mayBeNodeSDK(ctx):
		quote = `'`
	default:
		return nil
	}
	start := c.key.Name + " > " + quote
	cursor, found := strings.CutPrefix(source, start)
	if i := strings.LastIndex(source, ") and "+start); isPage && !isPython(ctx) && i >= 0 && source[0] == '(' {
		cursor, found = source[i+len(") and ")+len(start):], true // The Go SDK puts it last.
	}
	cursor, _, _ = strings.Cut(cursor, quote)
	// The parser keeps the backslashes of these two escapes, which belong to patterns.
	if !found || strings.Count(cursor, `\`) == strings.Count(cursor, `\%`)+strings.Count(cursor, `\_`) {
		return nil
	}
	return invalid("the SDK's iterator does not escape its last key, %.80q, so it cannot go on; page with a limit and the filter "+
		"\"%s > {last}\" instead, or put a filter that was written by hand in parentheses", cursor, c.key.Name)
}
