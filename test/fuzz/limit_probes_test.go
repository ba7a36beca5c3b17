package fuzz

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
)

const (
	// maxRows is the limit on a page, on groups, and on the keys of an edit or of a call about bans.
	maxRows = 16384
	// maxList is the limit on the rows of an insert, and on any list in a REST request.
	maxList = 1 << 17
	// The collection "limits" has maxRows+1 small rows, and fatRows from firstFat whose values are all at their limits.
	firstFat, fatRows = 100_000, 64

	queryRoute, searchRoute, upsertRoute, deleteRoute = "entities/query", "entities/search", "entities/upsert", "entities/delete"
)

var origin = [][]int{{0, 0}}

var limitProbes = []limitProbe{
	{"IDs of a search", searchRoute, maxRows, 4 << 20, func(n int) object { return object{"ids": upTo(n), "limit": 1} }},
	{"IDs by limit", searchRoute, 0, maxRows, func(n int) object { return object{"ids": upTo(n), "limit": n} }},
	{"IDs of wide vectors", searchRoute, 0, maxRows, func(n int) object { return object{"collectionName": "wide", "ids": make([]int, n), "limit": 1} }},
	{"groups of a search", searchRoute, maxRows, math.MaxInt, func(n int) object { return object{"data": origin, "groupingField": "n", "limit": n} }},
	{"size of a group", searchRoute, maxRows / 4, 1 << 62, func(n int) object {
		return object{"data": origin, "groupingField": "kind", "limit": 4, "groupSize": n, "strictGroupSize": true}
	}},
	{"strict groups", searchRoute, maxRows / 2, 1 << 62, func(n int) object {
		return object{"data": origin, "groupingField": "n", "limit": n, "groupSize": 2, "strictGroupSize": true}
	}},
	{"vectors by fat groups", searchRoute, 0, 2048, func(n int) object {
		return object{"data": times(n, origin[0]), "groupingField": "text", "filter": "n < 0", "limit": fatRows}
	}},
	{"vectors by fat order", searchRoute, 0, 2048, func(n int) object {
		return object{"data": times(n, origin[0]), "orderByFields": []string{"text"}, "filter": "n < 0", "limit": fatRows}
	}},
	{"page of an iterator", searchRoute, maxRows, math.MaxInt, func(n int) object { return object{"data": origin, "cursor": "", "limit": n} }},
	{"cursor", searchRoute, 0, 60 << 20, func(n int) object { return object{"data": origin, "cursor": letters(n)} }},
	{"offset of a page", searchRoute, maxRows - 1, math.MaxInt, func(n int) object {
		return object{"data": origin, "limit": 1, "offset": n, "searchParams": object{"page_retain_order": true}}
	}},
	{"fields to order a search by", searchRoute, 16, 60000, func(n int) object { return object{"data": origin, "orderByFields": numbered(n, "d%d")} }},
	{"fields to order by", queryRoute, 16, 60000, func(n int) object { return object{"orderByFields": numbered(n, "d%d"), "limit": maxRows} }},
	{"commas to order by", queryRoute, 0, 30 << 20, func(n int) object { return object{"orderByFields": []string{strings.Repeat("n,", n)}} }},
	{"fields to group by", queryRoute, 16, 60000, func(n int) object { return object{"groupByFields": numbered(n, "d%d")} }},
	{"path to group by", queryRoute, 0, 10 << 20, func(n int) object { return object{"groupByFields": []string{"info" + strings.Repeat("[0]", n)}} }},
	{"aggregates", queryRoute, 64, 60000, func(n int) object {
		return object{"groupByFields": []string{"kind"}, "outputFields": numbered(n, "max(d%d)")}
	}},
	{"groups of facets", queryRoute, maxRows, 1 << 20, func(n int) object { return object{"groupByFields": []string{"id"}, "filter": fmt.Sprint("id < ", n)} }},
	{"aggregates of a long default", queryRoute, 0, maxRows, func(n int) object {
		return object{"collectionName": "defaults", "groupByFields": []string{"id"}, "filter": fmt.Sprint("id < ", n), "outputFields": []string{"min(note)", "max(note)"}}
	}},
	{"order by a long default", queryRoute, 0, 16, func(n int) object {
		return object{"collectionName": "defaults", "orderByFields": times(n, "note"), "outputFields": []string{"id"}, "limit": maxRows}
	}},
	{"searches ordered by a long default", searchRoute, 0, 16, func(n int) object {
		return object{"collectionName": "defaults", "data": times(n, origin[0]), "orderByFields": []string{"note"}, "limit": maxRows}
	}},
	{"searches grouped by a long default", searchRoute, 0, 16, func(n int) object {
		return object{"collectionName": "defaults", "data": times(n, origin[0]), "groupingField": "note", "limit": 1, "groupSize": maxRows}
	}},
	{"partitions of a read", queryRoute, 0, maxList, func(n int) object { return object{"partitionNames": times(n, "_default")} }},

	filterProbe("values to contain", 1<<20, 6<<20, func(n int) string { return "array_contains_any(tags, " + string(encodeJSON(upTo(n))) + ")" }),
	filterProbe("values for JSON to contain", 0, 1<<20, func(n int) string { return "json_contains_all(info, " + string(encodeJSON(upTo(n))) + ")" }),
	filterProbe("empty lists", 0, 20<<20, func(n int) string { return "info == [" + strings.Repeat("[],", n) + "[]]" }),
	filterProbe("nested lists", 0, 30<<20, func(n int) string { return "info == " + nested(n, "[", "1", "]") }),
	filterProbe("intervals", 0, 1<<20, func(n int) string { return "at" + strings.Repeat(" + INTERVAL 'P1M'", n) + " > ISO '2026-01-01'" }),
	filterProbe("long interval", 0, 30<<20, func(n int) string { return "at + INTERVAL 'P" + strings.Repeat("1D", n) + "' > ISO '2026-01-01'" }),
	filterProbe("distances", 0, 2000, func(n int) string { return strings.Join(numbered(n, "st_dwithin(place, 'POINT (9 9)', %d)"), " or ") }),
	filterProbe("vertices in a filter", 0, 2<<20, func(n int) string { return "st_within(place, '" + circle(n) + "')" }),
	filterProbe("shapes in a filter", 0, 700, func(n int) string { return strings.Join(times(n, "st_intersects(place, '"+circle(4000)+"')"), " and ") }),
	filterProbe("nested shapes", 0, 12000, func(n int) string {
		return "st_within(place, '" + nested(n, "GEOMETRYCOLLECTION(", "POINT(0 0)", ")") + "')"
	}),

	valueProbe("elements of an array", "tags", 4096, 4<<20-100, func(n int) any { return make([]int, n) }),
	valueProbe("text", "text", 65535, 60<<20, func(n int) any { return letters(n) }),
	valueProbe("levels of JSON", "info", 256, 9000, func(n int) any { return json.RawMessage(nested(n, "[", "1", "]")) }),
	valueProbe("digits in JSON", "info", 4300, 7<<20, func(n int) any { return json.RawMessage(strings.Repeat("1", n)) }),
	valueProbe("vertices in a row", "place", 0, 300_000, func(n int) any { return circle(n) }),
	valueProbe("time", "at", 0, 7<<20, func(n int) any { return "2026-01-01T00:00:00." + strings.Repeat("1", n) + "Z" }),
	{"rows of full arrays", upsertRoute, 0, 2000, func(n int) object {
		return object{"data": rowsWith(1<<20, n, object{"vector": origin[0], "tags": make([]int, 4096)})}
	}},
	{"edits of full arrays", upsertRoute, 0, 2000, func(n int) object { return object{"partialUpdate": true, "data": rowsWith(1<<20, n, object{"n": 1})} }},
	{"rows of a long default", upsertRoute, 0, maxList, func(n int) object {
		return object{"collectionName": "defaults", "data": rowsWith(0, n, object{"vector": origin[0]})}
	}},
	{"edits to a long default", upsertRoute, 0, maxRows, func(n int) object {
		return object{"collectionName": "defaults", "partialUpdate": true, "data": rowsWith(0, n, object{"note": nil})}
	}},
	{"edits beside a long default", upsertRoute, 0, maxRows, func(n int) object {
		return object{"collectionName": "defaults", "partialUpdate": true, "data": rowsWith(0, n, object{"d": 1})}
	}},
	{"rows of an edit", upsertRoute, maxRows, maxList, func(n int) object { return object{"partialUpdate": true, "data": rowsWith(0, n, object{"d0": 1})} }},
	{"edits of wide vectors", upsertRoute, maxRows, maxList, func(n int) object {
		return object{"collectionName": "wide", "partialUpdate": true, "data": rowsWith(0, n, object{"d": 1})}
	}},
	{"edits of one fat row", upsertRoute, 0, maxRows, func(n int) object {
		return object{"partialUpdate": true, "data": times(n, object{"id": firstFat, "tags": []int{-1}}), "fieldOps": []object{{"fieldName": "tags", "op": "ARRAY_REMOVE"}}}
	}},
	{"elements to remove", upsertRoute, 0, 2000, func(n int) object {
		return object{"partialUpdate": true, "data": times(n, object{"id": firstFat, "tags": times(4096, -1)}), "fieldOps": []object{{"fieldName": "tags", "op": "ARRAY_REMOVE"}}}
	}},
	{"rows with versions", upsertRoute, maxRows, maxList, func(n int) object {
		return object{"data": rowsWith(0, n, object{"vector": origin[0], "n": n}), "writeCondition": object{"field": "n", "op": "gt"}}
	}},
	{"keys of a conditional delete", deleteRoute, 0, maxRows, func(n int) object {
		return object{"filter": "id in {ids}", "exprParams": object{"ids": upTo(n)}, "if_unchanged_since": 1 << 58}
	}},

	{"keys to ban", "bans/create", maxList, 1 << 20, func(n int) object {
		return object{"collectionName": "wide", "id": upTo(n), "banId": letters(16), "reason": letters(1024)}
	}},
	{"reason of a ban", "bans/create", 1024, 60 << 20, func(n int) object { return object{"id": -1, "reason": letters(n)} }},
	{"bans to get", "bans/get", maxRows, 1 << 20, func(n int) object { return object{"collectionName": "wide", "id": upTo(n)} }},
	{"bans to list", "bans/list", maxRows, math.MaxInt, func(n int) object { return object{"collectionName": "wide", "limit": n} }},
	{"bans to lift", "bans/lift", maxRows, 1 << 20, func(n int) object {
		return object{"collectionName": "wide", "id": upTo(n), "banIds": []string{letters(16)}, "reason": "appeal"}
	}},

	{"keys by bans to lift", "bans/lift", 0, maxRows / 2, func(n int) object {
		return object{"collectionName": "wide", "id": upTo(n), "banIds": numbered(n, "1%015x"), "reason": "appeal"}
	}},

	{"name of an alias", "aliases/create", 255, 200_000, func(n int) object { return object{"aliasName": letters(n)} }},
	{"name of a partition", "partitions/create", 255, 200_000, func(n int) object { return object{"partitionName": letters(n)} }},
	{"new name", "collections/rename", 0, 200_000, func(n int) object { return object{"newCollectionName": letters(n)} }},
	{"capacity of an array", "collections/fields/add", 4096, math.MaxInt, func(n int) object {
		return object{"schema": nullable(fmt.Sprint("a", n), "Array", object{"max_capacity": n})}
	}},
	{"time to live", "collections/alter_properties", 0, math.MaxInt, func(n int) object { return object{"properties": object{"collection.ttl.seconds": n}} }},
	{"time zone", "collections/alter_properties", 0, 200_000, func(n int) object { return object{"properties": object{"timezone": letters(n)}} }},
}
