package dataset

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"strconv"
	"unicode/utf8"

	"codeberg.org/sbinet/npyio/npy"
	"github.com/x448/float16"

	"github.com/parcelbright/tidewater/internal/data/record"
)

// array reads a NumPy array one row at a time. The library reads only whole arrays, which may not fit in memory.
type array struct {
	body    io.Reader
	rows    int
	isList  bool // It has two dimensions.
	kind    byte
	size    int // of an element, in bytes
	order   binary.ByteOrder
	unit    record.TimeUnit // of a datetime64
	encoded []byte          // the row in hand
}

// dataType matches the types that can be read: Booleans, integers, floats, text, bytes and times.
var dataType = regexp.MustCompile(`^'?([<>|])(b1|[iu][1248]|f[248]|[US]\d{1,6}|M8\[(D|s|ms|us|ns)\])'?$`)

func openArray(r io.Reader) (_ *array, err error) {
	defer func() {
		if recover() != nil { // The library indexes a header without checking it.
			err = errors.New("the NumPy header is damaged")
		}
	}()
	body := bufio.NewReaderSize(r, 1<<16)
	reader, err := npy.NewReader(body)
	if err != nil {
		return nil, fmt.Errorf("not a readable NumPy file: %w", err)
	}
	header := reader.Header.Descr
	parts := dataType.FindStringSubmatch(header.Type)
	switch {
	case parts == nil:
		return nil, fmt.Errorf("the type %.80s is not one of numbers, text or times; convert the array with astype, as in astype(str)", header.Type)
	case len(header.Shape) != 1 && len(header.Shape) != 2 || header.Shape[0] < 0:
		return nil, fmt.Errorf("the shape is %v, and must be (rows) or (rows, width)", header.Shape)
	case header.Fortran && len(header.Shape) == 2:
		return nil, errors.New("the array is in Fortran order; save numpy.ascontiguousarray of it")
	}
	a := &array{body: body, rows: header.Shape[0], isList: len(header.Shape) == 2, kind: parts[2][0], size: 8, order: binary.LittleEndian}
	if parts[1] == ">" {
		a.order = binary.BigEndian
	}
	if a.kind != 'M' {
		a.size, err = strconv.Atoi(parts[2][1:])
	} else if parts[3] == "D" {
		err = a.unit.Set("days")
	} else {
		err = a.unit.Set(parts[3])
	}
	if a.kind == 'U' {
		a.size *= 4
	}
	width := 1
	if a.isList {
		width = header.Shape[1]
	}
	if a.size == 0 || width < 1 || width > maxRowText/a.size {
		return nil, fmt.Errorf("a row of the shape %v is empty, or over %d MiB", header.Shape, maxRowText>>20)
	}
	a.encoded = make([]byte, width*a.size)
	return a, err
}

func (a *array) next() (any, error) {
	if _, err := io.ReadFull(a.body, a.encoded); err != nil {
		return nil, fmt.Errorf("the array is cut short: %v", err)
	}
	if !a.isList {
		return a.element(a.encoded), nil
	}
	if a.kind == 'f' && a.size == 4 {
		floats := make([]float32, len(a.encoded)/4)
		_, err := binary.Decode(a.encoded, a.order, floats)
		return floats, err
	}
	if a.kind == 'f' {
		floats := make([]float64, len(a.encoded)/a.size)
		for i := range floats {
			floats[i] = a.float(a.encoded[i*a.size:])
		}
		return floats, nil
	}
	list := make([]any, len(a.encoded)/a.size)
	for i := range list {
		list[i] = a.element(a.encoded[i*a.size:][:a.size])
	}
	return list, nil
}

// end checks that the array has no more rows. In an archive, reading to the end also verifies its checksum.
func (a *array) end() error {
	extra, err := io.CopyN(io.Discard, a.body, 1)
	if extra > 0 {
		return errors.New("there is more after the array's last row; save each array to a file of its own")
	}
	if err == io.EOF {
		return nil
	}
	return err
}

func (a *array) element(encoded []byte) any {
	switch a.kind {
	case 'b':
		return encoded[0] != 0
	case 'f':
		if a.size < 8 {
			return float32(a.float(encoded))
		}
		return a.float(encoded)
	case 'S':
		return record.Binary(bytes.TrimRight(encoded, "\x00"))
	case 'U':
		return a.text(encoded)
	}
	bits, unused := a.bits(encoded), 64-8*a.size
	signed := int64(bits) << unused >> unused
	switch {
	case a.kind == 'M' && signed == math.MinInt64: // NaT
		return nil
	case a.kind == 'M':
		return record.Time{At: a.unit.Time(signed), Kind: record.LocalTime}
	case a.kind == 'i':
		return signed
	case bits > math.MaxInt64:
		return record.Decimal(strconv.FormatUint(bits, 10))
	}
	return int64(bits)
}

func (a *array) bits(encoded []byte) uint64 {
	switch a.size {
	case 1:
		return uint64(encoded[0])
	case 2:
		return uint64(a.order.Uint16(encoded))
	case 4:
		return uint64(a.order.Uint32(encoded))
	}
	return a.order.Uint64(encoded)
}

func (a *array) float(encoded []byte) float64 {
	switch bits := a.bits(encoded); a.size {
	case 2:
		return float64(float16.Frombits(uint16(bits)).Float32())
	case 4:
		return float64(math.Float32frombits(uint32(bits)))
	default:
		return math.Float64frombits(bits)
	}
}

// text reads UTF-32 that is padded with zeros. A code that is no character makes the result invalid, so that it is refused.
func (a *array) text(encoded []byte) string {
	var text []byte
	for ; len(encoded) > 0; encoded = encoded[4:] {
		if r := rune(a.order.Uint32(encoded)); utf8.ValidRune(r) {
			text = utf8.AppendRune(text, r)
		} else {
			text = append(text, 0xff)
		}
	}
	return string(bytes.TrimRight(text, "\x00"))
}
