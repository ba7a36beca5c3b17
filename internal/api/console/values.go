package console

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/geo"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// maxDynamicColumns bounds the width of the table.
const maxDynamicColumns = 100

// values returns a row's fields as text, dynamic ones included. It leaves out nulls.
func values(s *schema.Schema, attrs []byte) map[string]string {
	shown := map[string]string{}
	if s.Dynamic {
		var members map[string]json.RawMessage
		_ = json.Unmarshal(schema.Attr(attrs, s.DynamicAttr()).Bytes, &members) // fails only if the row has none
		for name, raw := range members {
			text := string(raw)
			_ = json.Unmarshal(raw, &text) // Any value but a string is shown as JSON.
			if s.Attr(name) < 0 {
				shown[name] = shorten(text)
			}
		}
	}
	for i, field := range s.Attrs {
		if v := field.Filled(schema.Attr(attrs, i)); !v.Null() && isColumn(&field) {
			shown[field.Name] = shorten(spell(v, field.Type, s))
		}
	}
	return shown
}

func isColumn(f *schema.Field) bool {
	return !f.Hidden() && !f.Type.IsVector() && f.Name != schema.DynamicField
}

func shorten(text string) string {
	if cut := fmt.Sprintf("%.*s", maxCell, text); len(cut) < len(text) {
		return cut + "…"
	}
	return text
}

// columns returns the schema's fields, and then the dynamic fields of some rows.
func columns(s *schema.Schema, rows []row) []string {
	names, dynamic := []string{}, map[string]string{}
	for _, r := range rows {
		maps.Copy(dynamic, r.Values)
	}
	for _, field := range s.Attrs {
		if isColumn(&field) {
			names = append(names, field.Name)
			delete(dynamic, field.Name)
		}
	}
	return append(names, slices.Sorted(maps.Keys(dynamic))[:min(len(dynamic), maxDynamicColumns)]...)
}

func spell(v schema.Value, t schema.Type, s *schema.Schema) string {
	switch t {
	case schema.Bool:
		return fmt.Sprint(v.Int != 0)
	case schema.Float:
		return strconv.FormatFloat(v.Float, 'g', -1, 32)
	case schema.Double:
		return fmt.Sprintf("%.15g", v.Float)
	case schema.String, schema.JSON:
		return string(v.Bytes)
	case schema.Timestamp:
		return string(schema.FormatTimestamp(v, s.Zone()))
	case schema.Geometry:
		return string(geo.Format(v.Bytes))
	case schema.Array:
		var elements []string
		for element := range v.Elements() {
			elements = append(elements, spell(element, element.Type, s))
		}
		return "[" + strings.Join(elements, ", ") + "]"
	}
	return fmt.Sprint(v.Int)
}
