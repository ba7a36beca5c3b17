package parquetio

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/data/record"
)

// assembler rebuilds a row's lists, structs and maps from the repetition and definition levels of its leaves' values.
type assembler struct {
	leaves  [][]parquet.Value // what is left of the row in hand, by leaf column
	vectors []any             // those leaves that have been read as vectors; see leafReader.next
	isList  []bool            // see leafReader
	columns []func() any      // each takes its next value from leaves
	row     int64             // the position in the file of the row in hand
	record  record.Record
	sample  record.Record // see record.CheckColumns
}

// levels counts the repeated nodes on a path through the schema, and those that are optional or repeated.
type levels struct{ repetition, definition int }

func newAssembler(file *parquet.File) (*assembler, error) {
	a := &assembler{}
	for _, f := range file.Schema().Fields() {
		read, err := a.node(f, levels{})
		if err != nil {
			return nil, fmt.Errorf("column %q %w", f.Name(), err)
		}
		a.addColumn(f.Name(), read, sampleOf(f))
	}
	if index, found := namedRangeIndex(file); found && !slices.Contains(a.sample.Names, index.Name) {
		a.addColumn(index.Name, func() any { return index.Start + a.row*index.Step }, nil)
	}
	a.record = record.Record{Names: a.sample.Names, Values: make([]any, len(a.columns))}
	return a, nil
}

func (a *assembler) addColumn(name string, read func() any, sample any) {
	a.columns = append(a.columns, read)
	a.sample.Names, a.sample.Values = append(a.sample.Names, name), append(a.sample.Values, sample)
}

func sampleOf(n parquet.Node) any {
	if !n.Leaf() || n.Repeated() {
		return nil
	}
	switch name, _, _ := strings.Cut(n.Type().String(), "("); name {
	case "BYTE_ARRAY":
		return record.Binary{}
	case "DATE", "TIME", "TIMESTAMP", "INT96":
		return record.Time{At: time.Unix(0, 0), Kind: record.Instant}
	}
	return nil
}

// assemble reads the next row of each leaf, and returns a record that is valid until the next call.
func (a *assembler) assemble(readers []leafReader) (_ record.Record, err error) {
	defer reportPanic(&err) // Leaves that disagree about a list's length run out of values.
	size := 0
	for leaf := range readers {
		a.leaves[leaf], a.vectors[leaf], err = readers[leaf].next()
		if err != nil {
			return a.record, err
		}
		size += sizeOf(a.leaves[leaf])
		if size > maxRowBytes {
			return a.record, fmt.Errorf("it has more than %d bytes, which no collection can take", maxRowBytes)
		}
	}
	for i, read := range a.columns {
		a.record.Values[i] = read()
	}
	for leaf, left := range a.leaves {
		if len(left) > 0 {
			return a.record, fmt.Errorf("the file is damaged: leaf column %d has %d values too many", leaf, len(left))
		}
	}
	return a.record, nil
}

// sizeOf returns about how much memory some values will take in a record.
func sizeOf(values []parquet.Value) int {
	size := 8 * len(values)
	for i := range values {
		if kind := values[i].Kind(); kind == parquet.ByteArray || kind == parquet.FixedLenByteArray {
			size += len(values[i].ByteArray())
		}
	}
	return size
}

// node returns the reader of a node whose parent is at some levels. Nodes must be visited in the schema's order.
func (a *assembler) node(n parquet.Node, at levels) (func() any, error) {
	if n.Repeated() {
		return a.list(n, at, func(at levels) (func() any, error) { return a.value(n, at) })
	}
	if !n.Optional() {
		return a.value(n, at)
	}
	at.definition++
	first := len(a.leaves)
	read, err := a.value(n, at)
	end := len(a.leaves)
	return func() any {
		if a.skipUndefined(first, end, at) {
			return nil
		}
		return read()
	}, err
}

// skipUndefined passes over a null or an empty list, which has one placeholder in each of its leaves.
func (a *assembler) skipUndefined(first, end int, at levels) bool {
	if a.leaves[first][0].DefinitionLevel() >= at.definition {
		return false
	}
	for leaf := first; leaf < end; leaf++ {
		a.leaves[leaf] = a.leaves[leaf][1:]
	}
	return true
}

// value returns the reader of one value of a node, which is known to be there.
func (a *assembler) value(n parquet.Node, at levels) (func() any, error) {
	if n.Leaf() {
		return a.leaf(n)
	}
	fields, kind := n.Fields(), n.Type().String()
	wrapsList := len(fields) == 1 && fields[0].Repeated()
	switch {
	case kind == "LIST" && wrapsList && wrapsElement(fields[0]):
		element := fields[0].Fields()[0]
		return a.list(element, at, func(at levels) (func() any, error) { return a.node(element, at) })
	case kind == "LIST" && wrapsList:
		return a.node(fields[0], at)
	case kind == "MAP" && wrapsList && len(fields[0].Fields()) == 2:
		pairs, err := a.node(fields[0], at)
		return func() any { return mapOf(pairs().([]any)) }, err
	case kind == "VARIANT" || len(fields) == 0:
		return nil, errNoMeaning(kind)
	}
	return a.group(fields, at)
}

// wrapsElement reports whether a list's repeated node only holds the element. In older files it can be the element itself.
func wrapsElement(repeated parquet.Field) bool {
	fields := repeated.Fields()
	return len(fields) == 1 && !fields[0].Repeated() && repeated.Name() != "array" && !strings.HasSuffix(repeated.Name(), "_tuple")
}

func errNoMeaning(kind string) error {
	return fmt.Errorf("has the type %s, which would not keep its meaning; make it a string, an integer or a float", kind)
}

func (a *assembler) leaf(n parquet.Node) (func() any, error) {
	read, leaf := scalarReader(n.Type()), len(a.leaves)
	if read == nil {
		return nil, errNoMeaning(n.Type().String())
	}
	a.leaves, a.vectors, a.isList = append(a.leaves, nil), append(a.vectors, nil), append(a.isList, false)
	return func() any {
		v := a.leaves[leaf][0]
		a.leaves[leaf] = a.leaves[leaf][1:]
		if v.IsNull() {
			return nil
		}
		return read(v)
	}, nil
}

func (a *assembler) group(fields []parquet.Field, at levels) (func() any, error) {
	names, readers := make([]string, len(fields)), make([]func() any, len(fields))
	for i, f := range fields {
		read, err := a.node(f, at)
		if err != nil {
			return nil, err
		}
		names[i], readers[i] = f.Name(), read
	}
	return func() any {
		values := make([]any, len(readers))
		for i, read := range readers {
			values[i] = read()
		}
		return record.Record{Names: names, Values: values}
	}, nil
}

func mapOf(pairs []any) (object record.Record) {
	for _, pair := range pairs {
		entry := pair.(record.Record).Values
		if bytes, ok := entry[0].(record.Binary); ok {
			entry[0] = string(bytes)
		}
		object.Names, object.Values = append(object.Names, fmt.Sprint(entry[0])), append(object.Values, entry[1])
	}
	return object
}

// list returns the reader of a repeated node. The argument each makes the reader of one element.
func (a *assembler) list(element parquet.Node, at levels, each func(levels) (func() any, error)) (func() any, error) {
	at = levels{at.repetition + 1, at.definition + 1}
	first := len(a.leaves)
	read, err := each(at)
	end, isWholeLeaf := len(a.leaves), at.repetition == 1 && element.Leaf()
	if isWholeLeaf && err == nil {
		a.isList[first] = true
	}
	return func() any {
		if a.skipUndefined(first, end, at) {
			return []any{}
		}
		if vector := a.vectors[first]; vector != nil {
			a.leaves[first] = nil
			return vector
		}
		if isWholeLeaf {
			if floats, ok := floatsOf(a.leaves[first]); ok {
				a.leaves[first] = nil
				return floats
			}
		}
		list := []any{read()}
		for len(a.leaves[first]) > 0 && a.leaves[first][0].RepetitionLevel() == at.repetition {
			list = append(list, read())
		}
		return list
	}, err
}

// floatsOf spares a vector an allocation for each element. It fails unless all the values are floats.
func floatsOf(values []parquet.Value) (any, bool) {
	switch values[0].Kind() {
	case parquet.Float:
		floats := make([]float32, len(values))
		for i := range values {
			if values[i].IsNull() {
				return nil, false
			}
			floats[i] = values[i].Float()
		}
		return floats, true
	case parquet.Double:
		floats := make([]float64, len(values))
		for i := range values {
			if values[i].IsNull() {
				return nil, false
			}
			floats[i] = values[i].Double()
		}
		return floats, true
	}
	return nil, false
}
