package dataset

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"github.com/parcelbright/tidewater/internal/data/record"
)

const notUTF8 = "the text is not UTF-8; save it as that, or give --encoding, such as windows-1252"

var errBareReturn = errors.New("its lines end in a carriage return alone; save it with line feeds, as in CSV UTF-8")

func delimiterOf(f format, chosen string) (rune, error) {
	switch {
	case chosen == `\t` || chosen == "tab" || chosen == "" && f == formatTSV:
		return '\t', nil
	case chosen == "":
		return ',', nil
	case utf8.RuneCountInString(chosen) != 1:
		return 0, fmt.Errorf("the delimiter %q is not one character, or tab", chosen)
	}
	return []rune(chosen)[0], nil
}

// readCSV takes the first line that is not blank for the columns' names, and passes over blank lines.
func readCSV(t *text, delimiter rune, visit visitor) error {
	reader := csv.NewReader(transform.NewReader(t, &returnKeeper{}))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	var r record.Record
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if errors.Is(err, csv.ErrQuote) || errors.Is(err, csv.ErrBareQuote) {
			return fmt.Errorf("%w; a quoted cell must fill all the room between two of %q, which --delimiter can change", err, delimiter)
		}
		if err != nil {
			return err
		}
		switch share := t.endRow(); {
		case slices.ContainsFunc(cells, func(cell string) bool { return !utf8.ValidString(cell) }):
			err = errors.New(notUTF8)
		case !slices.ContainsFunc(cells, hasText):
		case r.Names == nil:
			r.Names, err = readHeader(cells, delimiter)
		default:
			r.Values, err = appendCells(r.Values[:0], cells, r.Names)
			if err == nil {
				err = visit(r, share)
			}
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// returnKeeper doubles the carriage return of each line ending in a quoted cell, because encoding/csv drops one.
// It refuses a first line that ends in a return alone, which that package takes for part of a cell.
type returnKeeper struct{ quoted, afterReturn, pastFirstLine bool }

func (k *returnKeeper) Reset() { *k = returnKeeper{} }

func (k *returnKeeper) Transform(dst, src []byte, _ bool) (written, read int, err error) {
	for i, b := range src {
		if written+2 > len(dst) {
			return written, i, transform.ErrShortDst
		}
		switch {
		case !k.quoted && b == '\n':
			k.pastFirstLine = true
		case !k.quoted && k.afterReturn && !k.pastFirstLine && b != 0: // A zero is UTF-16, which readHeader names.
			return 0, 0, errBareReturn
		case b == '"':
			k.quoted = !k.quoted
		case b == '\n' && k.quoted && k.afterReturn:
			dst[written] = '\r'
			written++
		}
		dst[written], k.afterReturn = b, b == '\r'
		written++
	}
	return written, len(src), nil
}

func hasText(cell string) bool { return strings.TrimSpace(cell) != "" }

func readHeader(cells []string, delimiter rune) (names []string, err error) {
	if len(cells) == 1 && strings.ContainsAny(cells[0], ",;\t|") {
		return nil, fmt.Errorf("the first line must name the columns, separated by %q, and is %.80q; give --delimiter if it is another", delimiter, cells[0])
	}
	for _, cell := range cells {
		if strings.Contains(cell, "\x00") {
			return nil, errors.New(notUTF8)
		}
		if len(names) > 0 && hasText(cell) && cell[0] == ' ' {
			return nil, fmt.Errorf("there is a space after the delimiter, in %.40q; remove those, since they would be stored as text", cell)
		}
		names = append(names, strings.TrimSpace(cell))
	}
	for names[len(names)-1] == "" {
		names = names[:len(names)-1]
	}
	return names, nil
}

// appendCells allows blank cells after the last column. Only the first column may have values
// and no name, since that is where pandas saves row numbers.
func appendCells(values []any, cells, names []string) ([]any, error) {
	if len(cells) < len(names) || slices.ContainsFunc(cells[len(names):], hasText) {
		return nil, fmt.Errorf("it has %d cells, but the first line, which must name the columns, has %d: %.40q", len(cells), len(names), names[:min(len(names), 20)])
	}
	for i, name := range names {
		if name == "" && i > 0 && hasText(cells[i]) {
			return nil, fmt.Errorf("column %d has a value and no name", i+1)
		}
		values = append(values, record.Text(cells[i]))
	}
	return values, nil
}
