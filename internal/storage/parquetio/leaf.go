package parquetio

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
)

// leafReader reads a column chunk a row at a time. The library's own reader makes a parquet.Value of 24 bytes
// for each element of a vector, which takes several times as long as all the rest of reading a row.
type leafReader struct {
	pages parquet.Pages
	// isList says that the leaf is the element of one list a row, which may therefore be read as a vector.
	isList bool

	page        parquet.Page
	spent       []parquet.Page // that the last row's values may point into
	values      parquet.ValueReader
	at, count   int    // of the page's values, nulls included
	repetitions []byte // of each of those, or nil if the leaf is not repeated
	floats      []float32
	doubles     []float64 // if either is not empty, it has all the page's values
	row         []parquet.Value
}

// next returns the next row's values, which are valid until the next call. If those are a list
// of floats with no null, it may return only the first of them, and the whole as a vector.
func (l *leafReader) next() (values []parquet.Value, vector any, err error) {
	l.release()
	l.row = l.row[:0]
	for {
		if l.at == l.count {
			err := l.turnPage()
			if errors.Is(err, io.EOF) && len(l.row) > 0 {
				return l.row, nil, nil
			}
			if err != nil {
				return nil, nil, err
			}
			continue
		}
		if len(l.row) > 0 && l.repetitions[l.at] == 0 {
			return l.row, nil, nil
		}
		end, complete := l.rowEnd()
		if complete && len(l.row) == 0 && len(l.floats)+len(l.doubles) > 0 {
			return l.takeVector(end)
		}
		err := l.takeValues(end)
		if complete || err != nil {
			return l.row, nil, err
		}
	}
}

// rowEnd returns where the row in hand ends in this page, and whether it certainly does not go on in the next.
func (l *leafReader) rowEnd() (end int, complete bool) {
	if len(l.repetitions) == 0 {
		return l.at + 1, true
	}
	rest := bytes.IndexByte(l.repetitions[l.at+1:], 0)
	if rest < 0 {
		return l.count, false
	}
	return l.at + 1 + rest, true
}

func (l *leafReader) takeVector(end int) (first []parquet.Value, vector any, _ error) {
	start := l.at
	l.row, l.at = append(l.row, l.floatAt(start)), end
	if len(l.floats) > 0 {
		return l.row, l.floats[start:end:end], nil
	}
	return l.row, l.doubles[start:end:end], nil
}

// takeValues adds the page's values up to end to the row.
func (l *leafReader) takeValues(end int) error {
	for ; l.at < end && len(l.floats)+len(l.doubles) > 0; l.at++ {
		l.row = append(l.row, l.floatAt(l.at))
	}
	for l.at < end {
		held := len(l.row)
		l.row = slices.Grow(l.row, end-l.at)
		n, err := l.values.ReadValues(l.row[held : held+end-l.at])
		if n == 0 {
			return errors.Join(io.ErrUnexpectedEOF, err)
		}
		l.row, l.at = l.row[:held+n], l.at+n
	}
	return nil
}

func (l *leafReader) floatAt(i int) parquet.Value {
	repetition, definition := int(l.repetitions[i]), int(l.page.DefinitionLevels()[i])
	if len(l.floats) > 0 {
		return parquet.FloatValue(l.floats[i]).Level(repetition, definition, l.page.Column())
	}
	return parquet.DoubleValue(l.doubles[i]).Level(repetition, definition, l.page.Column())
}

func (l *leafReader) turnPage() error {
	page, err := l.pages.ReadPage()
	if err != nil {
		return err
	}
	l.spent, l.page, l.values = append(l.spent, l.page), page, page.Values()
	l.at, l.count, l.repetitions = 0, int(page.NumValues()), page.RepetitionLevels()
	l.floats, l.doubles = l.floats[:0], l.doubles[:0]
	if !l.isList || page.NumNulls() > 0 {
		return nil
	}
	switch page.Type().Kind() {
	case parquet.Float:
		l.floats = appendNumbers(l.floats, page, (*encoding.Values).Float)
	case parquet.Double:
		l.doubles = appendNumbers(l.doubles, page, (*encoding.Values).Double)
	}
	return nil
}

// appendNumbers appends all the values of a page that has no nulls.
func appendNumbers[T any](numbers []T, page parquet.Page, of func(*encoding.Values) []T) []T {
	data := page.Data()
	if page.Dictionary() == nil {
		return append(numbers, of(&data)...)
	}
	distinct := of(new(page.Dictionary().Page().Data()))
	for _, i := range data.Int32() {
		numbers = append(numbers, distinct[i])
	}
	return numbers
}

func (l *leafReader) release() {
	for _, page := range l.spent {
		parquet.Release(page)
	}
	l.spent = l.spent[:0]
}

func (l *leafReader) close() {
	l.spent = append(l.spent, l.page)
	l.release()
	_ = l.pages.Close() // It has only read.
}
