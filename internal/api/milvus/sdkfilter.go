package milvus

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// SDKs turn a list of ids, or an iterator's last key, into a filter by pasting text together. They do not escape
// strings, and some take the key's name from a cache. Such a filter may not say what its caller asked, and it looks
// like one that was written by hand. The checks here refuse it where the two readings differ. They apply to every
// gRPC caller, and knowing which SDK it is can only exempt it from one.

// usesSDK reports whether a call shows any sign of an SDK. They all call Connect, and send back its identifier.
// The Node SDK carries on if that fails, but always names the database.
func usesSDK(ctx context.Context) bool {
	_, isGRPC := grpc.Method(ctx)
	return isGRPC && (header(ctx, "identifier") != "" || header(ctx, "client-request-unixmsec") != "" && header(ctx, "dbname") != "")
}

// mayOmitEmptyIDs reports whether a query with no filter may stand for an empty list of ids. The Go SDK writes "id in []".
func mayOmitEmptyIDs(ctx context.Context) bool {
	return usesSDK(ctx) && sdkretry.Of(ctx) != sdkretry.Go
}

// checkIDs refuses a filter that may have been made from a list of ids, if one of those is live and the filter would miss it.
// It fails for want of a read only if the filter has an escape or names a former key, so other takedowns need no query node.
func (s *server) checkIDs(ctx context.Context, c *collection, source string, which *filter.Expr, freshness shardclient.Freshness) error {
	name, list, found := strings.Cut(source, " in [")
	if _, isGRPC := grpc.Method(ctx); !found || !isGRPC || !strings.HasSuffix(list, "]") {
		return nil
	}
	renamed := slices.Contains(c.FormerKeys, name)
	list = strings.TrimSuffix(list, "]")
	if !renamed && name != c.key.Name {
		return s.checkPastedValues(ctx, c, name, list, which, freshness)
	}
	quote := `"`
	if sdkretry.IsPython(ctx) || strings.HasPrefix(list, `'`) {
		quote = `'`
	}
	if s.joinsLiveKey(ctx, c, list, quote, freshness) {
		return invalid("the SDK does not escape a list of ids, and a live key has quotes that would be read as part of the filter; %s", c.templateAdvice())
	}
	if !renamed && !strings.Contains(list, `\`) {
		return nil
	}
	if err := ops.From(ctx).Reserve(int64(2*len(list) + min(strings.Count(list, ",")+1, filter.MaxValues)*2*filter.ValueBytes)); err != nil {
		return err
	}
	listed, _, _ := which.Keys()
	missed := c.pastedIDs(list, quote)
	if !renamed {
		missed = slices.DeleteFunc(missed, func(id schema.Value) bool {
			_, found := slices.BinarySearchFunc(listed, string(id.Bytes), func(k schema.Key, id string) int { return strings.Compare(k.Str, id) })
			return found
		})
	}
	if len(missed) == 0 {
		return nil
	}
	advice := c.templateAdvice()
	live, err := s.anyLive(ctx, c, missed, freshness, advice)
	switch {
	case !live:
		return err
	case renamed:
		return invalid("%s was the key of an earlier collection named %q, and an SDK may keep that name for lists of ids until its process restarts; %s", name, c.Name, advice)
	}
	return invalid("the SDK does not escape a list of ids, and a backslash in this one is part of a live key but would be read as an escape; %s", advice)
}

// checkPastedValues is checkIDs for a field other than the key. LlamaIndex pastes documents' IDs into such a list to find their rows.
func (s *server) checkPastedValues(ctx context.Context, c *collection, name, list string, which *filter.Expr, freshness shardclient.Freshness) error {
	f := c.field(name)
	holdsText := f != nil && f.Type == schema.String || f == nil && schema.CheckName("field", name) == nil // It may be dynamic.
	if !holdsText || !hasEscape(list) || len(list) < 2 || list[0] != list[len(list)-1] {
		return nil
	}
	if err := ops.From(ctx).Reserve(int64(len(list) + min(strings.Count(list, ",")+1, filter.MaxValues)*2*filter.ValueBytes)); err != nil {
		return err
	}
	var pasted []schema.Value
	quote := list[:1]
	for value := range strings.SplitSeq(list[1:len(list)-1], quote+","+quote) {
		if hasEscape(value) && len(pasted) < filter.MaxValues {
			pasted = append(pasted, stringValue(value))
		}
	}
	meant, err := filter.Parse(name+" in {values}", &c.Schema, map[string]filter.Template{"values": {Values: pasted, List: true}})
	if err != nil {
		return err
	}
	advice := "give the values in a template, as in \"" + name + " in {values}\", or escape them and put the filter in parentheses"
	missed, err := s.anyMatch(ctx, c, meant.And(c.scope).And(which.Not()), freshness, advice)
	if missed {
		return invalid("a backslash in this list is part of a live row's %s, but would be read as an escape, as when a framework pastes an ID into a filter; %s", name, advice)
	}
	return err
}

func (c *collection) templateAdvice() string {
	return "give the ids in a template, as in \"" + c.key.Name + " in {ids}\", or put a filter that was written by hand in parentheses"
}

const (
	// joinedPatience is the most that looking for a key with quotes may delay a call.
	joinedPatience = 500 * time.Millisecond
	// maxJoinedBytes is roughly the most memory that the keys which are looked for may take. It holds every run of 25,000 ids
	// of 30 bytes under a max_length of 100, or of 100 such ids under any.
	maxJoinedBytes = 8 << 20
)

// joinsLiveKey reports whether some text of a list that has quotes in it is known to spell a live key.
// Every takedown of several string keys has that form, so one that cannot be checked is taken as it is written.
func (s *server) joinsLiveKey(ctx context.Context, c *collection, list, quote string, freshness shardclient.Freshness) bool {
	separator := quote + "," + quote
	inside, quoted := strings.CutPrefix(list, quote)
	inside = strings.TrimSuffix(inside, quote)
	if c.key.Type != schema.String || !quoted || !strings.Contains(inside, quote) {
		return false
	}
	runs, bytes := joinedIDs(inside, separator, c.key.MaxLength)
	if len(runs) == 0 || ops.From(ctx).ReserveScratch(int64(bytes)) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, joinedPatience)
	defer cancel()
	live, _ := s.anyLive(ctx, c, convert(runs, stringValue), freshness, "")
	return live
}

// joinedIDs returns the runs of ids in a list that hold a quote and are short enough to be a key, and the memory that they would take
// in a filter. Runs of fewer ids come first, and there are no more than maxJoinedBytes allows.
func joinedIDs(list, separator string, maxLength int) (runs []string, bytes int) {
	starts := []int{0}         // of each id, and of one that would follow the last
	for i := range len(list) { // Separators overlap if an id ends with the start of one.
		if strings.HasPrefix(list[i:], separator) {
			starts = append(starts, i+len(separator))
		}
	}
	starts = append(starts, len(list)+len(separator))
	for width, fits := 1, true; fits; width++ {
		fits = false
		for i := 0; i+width < len(starts) && bytes < maxJoinedBytes; i++ {
			run := list[starts[i]:max(starts[i], starts[i+width]-len(separator))]
			fits = fits || len(run) <= maxLength
			if len(run) <= maxLength && strings.Contains(run, separator[:1]) {
				runs, bytes = append(runs, run), bytes+len(run)+filter.ValueBytes
			}
		}
	}
	return runs, bytes
}

// anyLive reports whether a row has one of the keys that a filter may have meant. If that cannot be told, its error ends with the advice.
func (s *server) anyLive(ctx context.Context, c *collection, keys []schema.Value, freshness shardclient.Freshness, advice string) (bool, error) {
	meant, err := filter.Parse(c.key.Name+" in {ids}", &c.Schema, map[string]filter.Template{"ids": {Values: keys, List: true}})
	if err != nil {
		return false, err
	}
	return s.anyMatch(ctx, c, meant, freshness, advice)
}

// anyMatch is anyLive for the rows that pass a filter.
func (s *server) anyMatch(ctx context.Context, c *collection, meant *filter.Expr, freshness shardclient.Freshness, advice string) (bool, error) {
	answer, err := s.gateway.Read(ctx, c.ID, gateway.Query{Freshness: freshness, Requests: []read.Request{read.Scan(meant, 1)}})
	switch {
	case failure.CodeOf(err) == failure.Overloaded, errors.Is(err, shardclient.ErrDropped), errors.Is(err, gateway.ErrDropped):
		return false, err
	case err != nil:
		return false, failure.Unavailable.Errorf("the filter can be read in two ways, and the rows that would tell which is meant cannot be read (%v); %s", err, advice)
	}
	return len(answer.Results[0].Hits) > 0, nil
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

// isSDKPage reports whether a query is known to be a page of an SDK's iterator, which will go on from its last key.
func isSDKPage(ctx context.Context, page *gateway.Page, o *options) bool {
	if page == nil { // This parameter is the only mark on the pages of pymilvus 2.4.
		return o.stopsForBest && sdkretry.Has(ctx, sdkretry.PagesFromLastWrite)
	}
	// Java and later pymilvus begin with a page of one row, from which they take only the snapshot.
	asksForSnapshot := sdkretry.Of(ctx) == sdkretry.Java || sdkretry.IsPython(ctx) && !sdkretry.Has(ctx, sdkretry.PagesFromLastWrite)
	return usesSDK(ctx) && (!asksForSnapshot || page.Snapshot != 0 || o.limit > 1)
}

// checkMadeUpFilter refuses an iterator's first page if it has the filter that pymilvus puts in place of none, and that leaves out a live row.
func (s *server) checkMadeUpFilter(ctx context.Context, c *collection, q gateway.Query, r *milvuspb.QueryRequest, o *options) error {
	test, omitted := " < 9223372036854775807", schema.Key{Int: math.MaxInt64}
	if c.key.Type == schema.String {
		test, omitted = ` != ""`, schema.Key{}
	}
	if r.Expr != c.key.Name+test || !sdkretry.IsPython(ctx) {
		return nil
	}
	// pymilvus 2.4.15 skips an iterator's offset with plain queries that name no fields.
	maySkipOffset := sdkretry.Has(ctx, sdkretry.PagesFromLastWrite) && o.limit != unset && len(r.OutputFields) == 0
	if !maySkipOffset && !isSDKPage(ctx, q.Page, o) {
		return nil
	}
	which, err := c.filter(ctx, c.key.Name+" == {key}", map[string]*schemapb.TemplateValue{"key": c.keyTemplate(omitted)})
	if err != nil {
		return err
	}
	q.Requests = []read.Request{read.Scan(which, 1)}
	answer, err := s.read(ctx, c, q)
	if err != nil || len(answer.Results[0].Hits) == 0 {
		return err
	}
	return invalid("the SDK's iterator sends the filter %s if it is given none, and that leaves out a live row; "+
		`pass expr="" to read every row, or put a filter that was written by hand in parentheses`, r.Expr)
}

const searchPagingAdvice = "use MilvusClient.search_iterator of a recent pymilvus, or Java's searchIteratorV2"

// checkExcludedKeys refuses a page of the older search iterator, if a key that it means to leave out would be read as another.
func (c *collection) checkExcludedKeys(source string, o *options) error {
	if _, list, found := c.cutExcludedKeys(source, o); found && hasEscape(list) {
		return invalid("the SDK's iterator does not escape its last keys, %.80s, so it cannot go on; %s, "+
			"or put a filter that was written by hand in parentheses", list, searchPagingAdvice)
	}
	return nil
}

// checkLastHits is checkLastKey for the older search iterator, which pastes every key that has the page's last score.
func (c *collection) checkLastHits(hits []read.Hit, scores []float32) error {
	var keys []string
	for i, hit := range hits {
		if scores[i] == scores[len(hits)-1] {
			keys = append(keys, hit.Key.Str)
		}
	}
	quoted := slices.IndexFunc(keys, func(key string) bool { return strings.Contains(key, `"`) })
	if quoted < 0 {
		return nil
	}
	if _, err := filter.Parse(c.key.Name+` not in ["`+strings.Join(keys, `","`)+`"]`, &c.Schema, nil); err == nil {
		return invalid("the SDK's iterator does not escape the key %.80q, whose quotes would be read as part of a filter; %s", keys[quoted], searchPagingAdvice)
	}
	return nil
}

// checkCursor refuses what may be a page of an SDK's query iterator, if the last key that it returned would be read as
// another. isPage says that the query is marked as a page, which Node's are not.
//
// The key may have been deleted since, so no read can show that the filter was escaped. An SDK's page is therefore always
// refused. Any other query of that form was probably written by hand, and is refused only if the pasted key is live, or lately was.
func (s *server) checkCursor(ctx context.Context, c *collection, source string, isPage, limited bool) error {
	if _, isGRPC := grpc.Method(ctx); !isGRPC || !strings.Contains(source, c.key.Name+" > ") {
		return nil
	}
	advice := c.pagingAdvice() + ", or put a filter that was written by hand in parentheses"
	if cursors := c.quotedCursors(source); len(cursors) > 0 && (isPage || limited) {
		live, err := s.anyLive(ctx, c, cursors, shardclient.Freshness{Level: shardclient.Strong}, advice)
		if live {
			return invalid("the SDK's iterator does not escape its last key, and a live key has quotes that would be read as part of this filter; %s", advice)
		}
		if err != nil {
			return err
		}
	}
	cursor, quote := pastedCursor(source, c.key.Name)
	if !hasEscape(cursor) {
		return nil
	}
	refusal := invalid("the SDK's iterator does not escape its last key, %.80q, so it cannot go on; %s", cursor, advice)
	if isPage && usesSDK(ctx) || quote == `'` && sdkretry.MayBeNode(ctx) {
		return refusal
	}
	if !limited || c.key.Type != schema.String {
		return nil
	}
	live, err := s.wasLatelyLive(ctx, c, cursor, advice)
	if live {
		return refusal
	}
	return err
}

// hasEscape reports whether the parser would drop a backslash of some text in quotes. It keeps those that belong to patterns.
func hasEscape(text string) bool {
	return strings.Count(text, `\`) != strings.Count(text, `\%`)+strings.Count(text, `\_`)
}

// cursorLife is how long an iterator is taken to pause between two pages, at most.
const cursorLife = 5 * time.Minute

// wasLatelyLive is anyLive for a key on which an SDK's last page may have ended. Its row may have been deleted since.
func (s *server) wasLatelyLive(ctx context.Context, c *collection, cursor, advice string) (bool, error) {
	live, err := s.anyLive(ctx, c, []schema.Value{stringValue(cursor)}, shardclient.Freshness{Level: shardclient.Strong}, advice)
	if live || err != nil || !usesSDK(ctx) {
		return live, err
	}
	late := shardclient.Retry{Earliest: time.Now().Add(-cursorLife), GuardFlags: protocol.GuardFlags{Strict: true}}
	err = s.gateway.CheckInsert(ctx, c.ID, []schema.Key{{Str: cursor}}, late)
	return errors.Is(err, shardclient.ErrSuperseded) || errors.Is(err, shardclient.ErrBanned), nil
}

func (c *collection) pagingAdvice() string {
	return "page with a limit and the filter \"" + c.key.Name + " > {last}\" instead"
}

// checkLastKey refuses an iterator's page if its last key, pasted between quotes, would end them and still make a valid filter.
// The next page would be too late: if the key is deleted first, nothing tells that filter from one that its caller wrote.
func (c *collection) checkLastKey(last schema.Key, quote string) error {
	withoutPairs := strings.ReplaceAll(last.Str, `\\`, "")
	if strings.Count(withoutPairs, quote) == strings.Count(withoutPairs, `\`+quote) {
		return nil
	}
	if _, err := filter.Parse(c.key.Name+" > "+quote+last.Str+quote, &c.Schema, nil); err == nil {
		return invalid("the SDK's iterator does not escape its last key, %.80q, whose quotes would be read as part of a filter; %s", last.Str, c.pagingAdvice())
	}
	return nil
}

// quotedCursors returns the keys with quotes in them that an iterator may have pasted into a filter, as many as maxJoinedBytes allows.
func (c *collection) quotedCursors(source string) (keys []schema.Value) {
	if c.key.Type != schema.String {
		return nil
	}
	bound, work := c.key.Name+" > ", 0
	for rest := source; work < maxJoinedBytes; {
		before, after, found := strings.Cut(rest, bound)
		if !found || after == "" {
			break
		}
		pasted := len(rest) == len(source) && before == "" || strings.HasSuffix(before, " and ")
		rest = after
		quote, text := after[0], after[1:]
		if !pasted || quote != '"' && quote != '\'' {
			continue
		}
		quotes := 0
		for i := 0; i < len(text) && i <= c.key.MaxLength && work < maxJoinedBytes; i++ {
			work++
			if text[i] != quote {
				continue
			}
			quotes++
			if next := text[i+1:]; quotes > 1 && (next == "" || strings.HasPrefix(next, " and ") || strings.HasPrefix(next, " && ")) {
				keys, work = append(keys, stringValue(text[:i])), work+i+filter.ValueBytes
			}
		}
	}
	return keys
}

// pastedCursor returns the key that an iterator would have pasted into a filter, and the quote round it, or nothing if the
// filter has no such form. SDKs put `key > "last"` by itself, or before or after their caller's filter.
func pastedCursor(source, key string) (cursor, quote string) {
	for _, quote := range []string{`"`, `'`} {
		start := key + " > " + quote
		rest, found := strings.CutPrefix(source, start)
		if i := strings.LastIndex(source, " and "+start); i >= 0 && strings.HasSuffix(source, quote) {
			rest, found = source[i+len(" and ")+len(start):], true
		}
		if !found {
			continue
		}
		rest, _, _ = strings.Cut(rest, quote+" and ")
		rest, _, _ = strings.Cut(rest, quote+" && ")
		return strings.TrimSuffix(rest, quote), quote
	}
	return "", ""
}
