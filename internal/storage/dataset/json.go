package dataset

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/parcelbright/tidewater/internal/data/record"
)

// wrappedRows matches the start of a file from Milvus's bulk writer.
var wrappedRows = regexp.MustCompile(`^\s*\{\s*"rows"\s*:\s*\[\s*[{\]]`)

// readJSON reads objects that follow one another, as in JSON Lines, or that are in one array, or in {"rows": [...]}.
func readJSON(t *text, visit visitor) error {
	buffered := bufio.NewReader(t)
	start, _ := buffered.Peek(buffered.Size()) // The decoder meets any error again.
	opening, closing := 0, 0                   // the tokens around the rows
	if wrappedRows.Match(start) {
		opening, closing = 3, 2
	}
	decoder := jsontext.NewDecoder(buffered)
	if decoder.PeekKind() == '[' {
		opening, closing = 1, 1
	}
	if err := skipTokens(decoder, opening); err != nil {
		return err
	}
	var row jsonRow
	for number := 1; opening == 0 || decoder.PeekKind() != ']'; number++ {
		err := row.read(decoder)
		if err == io.EOF {
			return nil
		}
		if err == nil {
			err = visit(row.Record, t.endRow())
		}
		if err != nil {
			return fmt.Errorf("row %d: %w", number, err)
		}
	}
	if err := skipTokens(decoder, closing); err != nil {
		return err
	}
	if _, err := decoder.ReadToken(); err != io.EOF {
		return errors.Join(errors.New("the file does not end after its array of rows; each row must be an object"), err)
	}
	return nil
}

func skipTokens(decoder *jsontext.Decoder, count int) error {
	for range count {
		if _, err := decoder.ReadToken(); err != nil {
			return err
		}
	}
	return nil
}

// jsonRow is one object at a time.
type jsonRow struct {
	record.Record
	text []byte // of the values
}

// read returns io.EOF only if the input ends between two rows that are in no array.
func (r *jsonRow) read(decoder *jsontext.Decoder) error {
	r.Names, r.Values, r.text = r.Names[:0], r.Values[:0], r.text[:0]
	first, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	if first.Kind() != '{' {
		return errors.New("it is not a JSON object")
	}
	for decoder.PeekKind() != '}' {
		name, err := decoder.ReadToken()
		if err != nil {
			return err
		}
		r.Names = append(r.Names, name.String())
		value, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		r.text = append(r.text, value...)
		r.Values = append(r.Values, record.JSON(r.text[len(r.text)-len(value):]))
	}
	return skipTokens(decoder, 1)
}
