package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

var errNotUTF8 = errors.New("the string is not UTF-8")

// checkText refuses JSON text with characters that decoding would silently replace.
func checkText(text []byte) error {
	if !utf8.Valid(text) {
		return errNotUTF8
	}
	return schema.CheckJSONEscapes(text)
}

// parseJSON returns a scalar as such, and an array as a list of JSON values. An object stays as it is.
func parseJSON(text JSON) any {
	switch text[0] {
	case 'n':
		return nil
	case 't', 'f':
		return text[0] == 't'
	case '"':
		unquoted, _ := jsontext.AppendUnquote(nil, text) // A JSON is valid.
		return string(unquoted)
	case '[':
		var elements []json.RawMessage
		_ = json.Unmarshal(text, &elements) // A JSON is valid.
		list := make([]any, len(elements))
		for i, element := range elements {
			list[i] = JSON(element)
		}
		return list
	case '{':
		return text
	}
	return number(text)
}

// appendJSON appends a value as JSON. Numbers keep every digit, and a time becomes text in ISO 8601.
func appendJSON(out []byte, value any) (_ []byte, err error) {
	switch x := value.(type) {
	case JSON:
		return append(out, x...), nil
	case Document:
		return append(out, x...), nil
	case Decimal:
		return append(out, x...), nil
	case Text:
		return appendJSON(out, string(x))
	case Time:
		return appendJSON(out, x.String())
	case string:
		if !utf8.ValidString(x) {
			return nil, errNotUTF8
		}
		return jsontext.AppendQuote(out, x)
	case Binary:
		return nil, fmt.Errorf("%s would not keep its meaning as JSON; make it a string", describe(x))
	case Record:
		out, err = appendMembers(append(out, '{'), x)
		return append(out, '}'), err
	case []any:
		out = append(out, '[')
		for i := 0; i < len(x) && err == nil; i++ {
			if i > 0 {
				out = append(out, ',')
			}
			out, err = appendJSON(out, x[i])
		}
		return append(out, ']'), err
	case []float32:
		return appendJSON(out, boxed(x))
	case float32:
		value = float64(x) // as a client would send it
	}
	text, err := json.Marshal(value)
	if err != nil {
		return nil, errors.New("JSON cannot hold NaN or an infinity")
	}
	return append(out, text...), nil
}

// appendMembers appends the members of a JSON object, without its braces.
func appendMembers(out []byte, object Record) (_ []byte, err error) {
	for i, name := range object.Names {
		if i > 0 {
			out = append(out, ',')
		}
		out, err = appendMember(out, name, object.Values[i])
		if err != nil {
			return nil, fmt.Errorf("%q: %w", name, err)
		}
	}
	return out, nil
}

func appendMember(out []byte, name string, value any) ([]byte, error) {
	out, err := appendJSON(out, name)
	if err != nil {
		return nil, err
	}
	return appendJSON(append(out, ':'), value)
}
