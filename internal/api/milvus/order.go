package milvus

import (
	"encoding/json"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// fieldList reads fields that are separated by commas, or listed in JSON.
func (p param) fieldList() (names []string, err error) {
	if len(p.value) > maxParams {
		return nil, invalid("%s is over %d bytes long", p.key, maxParams)
	}
	if json.Unmarshal([]byte(p.value), &names) != nil {
		names = splitItems(p.value, ',')
	}
	if len(names) > read.MaxFields {
		return nil, invalid("%s names %d fields, over the limit of %d", p.key, len(names), read.MaxFields)
	}
	return names, nil
}

// splitItems splits and trims text, in which the names of JSON members and the arguments of functions may hold the separator.
func splitItems(text string, separator byte) (items []string) {
	var quote byte
	start, depth := 0, 0
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case quote == 0 && c == '(':
			depth++
		case quote == 0 && c == ')':
			depth--
		case quote == 0 && depth == 0 && c == separator:
			items, start = append(items, strings.TrimSpace(text[start:i])), i+1
		case quote == 0 && (c == '"' || c == '\''):
			quote = c
		case c == quote:
			quote = 0
		case c == '\\':
			i++
		}
	}
	return append(items, strings.TrimSpace(text[start:]))
}

// parseSortItem reads "price", "price:desc" or "price:desc:nulls_last". As in SQL, a null
// is greater than any value unless the item says otherwise.
func parseSortItem(item string) (name string, d read.Direction, err error) {
	words := splitItems(item, ':')
	if len(words) > 1 {
		switch strings.ToLower(words[1]) {
		case "", "asc", "ascending":
		case "desc", "descending":
			d = read.Direction{Descending: true, NullsFirst: true}
		default:
			return "", d, invalid("order_by_fields: the direction of %.80q must be asc or desc, not %.40q", words[0], words[1])
		}
	}
	if len(words) > 2 {
		nulls := strings.ToLower(strings.Join(words[2:], ":"))
		if nulls != "nulls_first" && nulls != "nulls_last" {
			return "", d, invalid("order_by_fields: only nulls_first or nulls_last can follow a direction, not %.40q", nulls)
		}
		d.NullsFirst = nulls == "nulls_first"
	}
	return words[0], d, nil
}

// order returns the order that some items describe, or nil if there are none.
func (c *collection) order(items []string) (*read.Order, error) {
	if len(items) == 0 {
		return nil, nil
	}
	order := &read.Order{}
	for _, item := range items {
		name, direction, err := parseSortItem(item)
		if err != nil {
			return nil, err
		}
		f, err := c.scalar("order_by_fields", name)
		if err != nil {
			return nil, err
		}
		order.Fields = append(order.Fields, read.SortField{Field: f, Direction: direction})
	}
	return order, nil
}

// scalar returns a field that some part of a request names.
func (c *collection) scalar(where, name string) (filter.Field, error) {
	f, err := filter.ParseField(name, &c.Schema)
	if err != nil {
		return f, invalid("%.80s: %v", where, err)
	}
	return f, nil
}
