package fuzz

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// createLimitCollections makes those that limitProbes use.
func (r *round) createLimitCollections() error {
	fields := []object{
		{"fieldName": "id", "dataType": "Int64", "isPrimary": true},
		{"fieldName": "vector", "dataType": "FloatVector", "elementTypeParams": object{"dim": 2}},
		nullable("n", "Int64", nil), nullable("info", "JSON", nil), nullable("at", "Timestamptz", nil), nullable("place", "Geometry", nil),
		nullable("text", "VarChar", object{"max_length": 65535}), nullable("tags", "Array", object{"max_capacity": 4096}),
	}
	var rows, bare []object
	for i := range maxRows + 1 {
		bare = append(bare, object{"id": i, "vector": []int{i, 1}})
		rows = append(rows, object{"id": i, "vector": []int{i, 1}, "n": i, "kind": i % 4, "info": []int{i}, "tags": []int{i}, "at": "2026-01-01T00:00:00Z", "place": "POINT (0 0)"})
	}
	for i := range fatRows {
		rows = append(rows, object{"id": firstFat + i, "vector": []int{i, 1 << 20}, "n": -1, "info": upTo(12000), "tags": upTo(4096), "text": letters(65535 - i), "place": circle(4000)})
	}
	note := nullable("note", "VarChar", object{"max_length": 65535})
	note["defaultValue"] = letters(60000)
	return errors.Join(
		r.rest("collections/create", object{"consistencyLevel": "Strong", "schema": object{"enableDynamicField": true, "fields": fields}}),
		r.rest("entities/insert", object{"data": rows}),
		r.rest("collections/create", object{"collectionName": "wide", "dimension": 4096, "consistencyLevel": "Strong"}),
		r.rest("entities/insert", object{"collectionName": "wide", "data": rowsWith(0, 1, object{"vector": upTo(4096)})}),
		r.rest("collections/create", object{"collectionName": "defaults", "dimension": 2, "metricType": "L2", "consistencyLevel": "Strong"}),
		r.rest("entities/insert", object{"collectionName": "defaults", "data": bare}),
		r.rest("collections/fields/add", object{"collectionName": "defaults", "schema": note}),
	)
}

func nullable(name, dataType string, params object) object {
	field := object{"fieldName": name, "dataType": dataType, "nullable": true, "elementTypeParams": params}
	if dataType == "Array" {
		field["elementDataType"] = "Int64"
	}
	return field
}

// filterProbe counts the rows that pass a filter.
func filterProbe(name string, limit, far int, filter func(n int) string) limitProbe {
	return limitProbe{name, queryRoute, limit, far, func(n int) object { return object{"filter": filter(n), "outputFields": []string{"count(*)"}} }}
}

// valueProbe writes one row.
func valueProbe(name, field string, limit, far int, value func(n int) any) limitProbe {
	return limitProbe{name, upsertRoute, limit, far, func(n int) object {
		return object{"data": rowsWith(2*firstFat, 1, object{"vector": origin[0], field: value(n)})}
	}}
}

// rowsWith returns n rows that differ only in their keys.
func rowsWith(first, n int, fields object) []object {
	rows := make([]object, n)
	for i := range rows {
		rows[i] = maps.Clone(fields)
		rows[i]["id"] = first + i
	}
	return rows
}

func upTo(n int) []int {
	numbers := make([]int, n)
	for i := range numbers {
		numbers[i] = i
	}
	return numbers
}

func numbered(n int, format string) (texts []string) {
	for i := range n {
		texts = append(texts, fmt.Sprintf(format, i))
	}
	return texts
}

func times[T any](n int, value T) []T { return slices.Repeat([]T{value}, n) }

func letters(n int) string { return strings.Repeat("a", n) }

func nested(n int, before, middle, after string) string {
	return strings.Repeat(before, n) + middle + strings.Repeat(after, n)
}

func circle(vertices int) string {
	points := make([]string, vertices+1)
	for i := range points {
		y, x := math.Sincos(2 * math.Pi * float64(i%vertices) / float64(vertices))
		points[i] = fmt.Sprintf("%.7f %.7f", x, y)
	}
	return "POLYGON ((" + strings.Join(points, ",") + "))"
}
