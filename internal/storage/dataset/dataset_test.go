package dataset

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/parcelbright/tidewater/internal/data/record"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

var shop = schema.Schema{
	Key: schema.Field{Name: "id", Type: schema.Int64}, Vector: "vector", Dim: 2, Dynamic: true,
	Attrs: []schema.Field{
		{Name: "title", Type: schema.String, MaxLength: 99, Nullable: true},
		{Name: "price", Type: schema.Double, Nullable: true},
		{Name: "tags", Type: schema.Array, Element: schema.String, MaxLength: 9, MaxCapacity: 9, Nullable: true},
		{Name: "listed", Type: schema.Timestamp, Nullable: true},
		{Name: "seller", Type: schema.JSON, Nullable: true},
		{Name: "sold", Type: schema.Bool, Nullable: true},
		{Name: schema.DynamicField, Type: schema.JSON, Nullable: true},
	},
}

func show(v schema.Value, t schema.Type) string {
	switch t {
	case schema.Timestamp:
		return string(schema.FormatTimestamp(v, time.UTC))
	case schema.Double:
		return fmt.Sprint(v.Float)
	case schema.Bool, schema.Int64:
		return fmt.Sprint(v.Int)
	case schema.JSON: // Writers differ in their spaces and escapes.
		return strings.NewReplacer(" ", "", "\n", "", `\u00c5`, "Å", `\/`, "/").Replace(string(v.Bytes))
	case schema.Array:
		var elements []string
		for element := range v.Elements() {
			elements = append(elements, show(element, element.Type))
		}
		return fmt.Sprint(elements)
	}
	return string(v.Bytes)
}

// read returns a line for each row, with its values that are not null.
func read(s *schema.Schema, options Options, conversion record.Options, paths ...string) (string, error) {
	d, err := Open(paths, options)
	if err != nil {
		return "", err
	}
	if err := d.Verify(s, conversion); err != nil {
		return "", fmt.Errorf("before any row: %w", err)
	}
	var lines []string
	err = record.Rows(sourceOf(d), s, conversion, func(rows *schema.Rows) error {
		for i := range rows.Len() {
			row := rows.Row(i)
			line := fmt.Sprint(row.Key.Int, " ", row.Vector)
			for j, f := range s.Attrs {
				if v := schema.Attr(row.Attrs, j); !v.Null() {
					line += " | " + show(v, f.Type)
				}
			}
			lines = append(lines, line)
		}
		return nil
	})
	return strings.Join(lines, "\n"), err
}

func sourceOf(d *Dataset) record.Source {
	return func(visit func(record.Record) error) error {
		return d.Records(func(r record.Record, _ float64) error { return visit(r) })
	}
}

func folderOf(t *testing.T, files map[string]string) string {
	folder := t.TempDir()
	for name, text := range files {
		path := filepath.Join(folder, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	return folder
}

func fixture(t *testing.T, name string) string {
	data, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestEachWritersFileGivesTheSameRows(t *testing.T) {
	const tables = `1 [0.5 -1] | Café table | 19.99 | [oak round] | 2026-05-01T09:30:00Z | {"name":"Åsa","stars":[4,5]} | {"category":"home/garden"}
2 [0.25 2] | Say "hi", twice | -0.05 | [] | {"category":"home/garden"}
9007199254740993 [3 4] | 007 | 2026-05-01T09:30:00Z | {"name":null,"stars":[]} | {"category":"toys"}`
	const arrays = `1 [0.5 -1] | Café table | 2026-05-01T09:30:00Z
2 [0.25 2] | Say "hi", twice
9007199254740993 [3 4] | 007 | 2026-05-01T09:30:00Z`
	const nested = `1 [0.5 -1] | {"sizes":{"eu":[42,null],"uk":[]},"offers":[{"by":"a","bids":[[1.5],[],null]},null]}
2 [0.25 2] | {"sizes":{},"offers":[]}
9007199254740993 [3 4] | {"offers":[{"by":null,"bids":null}]}`
	for name, want := range map[string]string{
		"pyarrow.parquet": tables, "polars.parquet": tables, "pandas.parquet": tables, "spark": tables, "pandas.jsonl": tables,
		"pandas.json": tables, "pandas.csv": tables, "numpy": arrays, "numpy.npz": arrays, "nested.parquet": nested,
		"range_index.parquet": "7 [0.5 -1]\n5 [0.25 2]\n3 [3 4]",
	} {
		if got, err := read(&shop, Options{}, record.Options{}, filepath.Join("testdata", name)); got != want || err != nil {
			t.Errorf("%s gave %v and\n%s\nwant\n%s", name, err, got, want)
		}
	}
}

func TestUntidyTextGivesTheCleanRowsOrNamesTheCause(t *testing.T) {
	const clean, want = "id,vector,title,price\n1,\"[1, 2]\",Café,2.5\n", "1 [1 2] | Café | 2.5"
	const object = `{"id": 1, "vector": [1, 2], "title": "Caf\u00e9", "price": 2.5, "note": null}`
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	zipper.Write([]byte(clean))
	zipper.Close()
	edit := func(text, from, to string) string { return strings.Replace(text, from, to, 1) }
	for _, c := range []struct {
		name, text, refusal string
		Options
	}{
		{name: "a.csv", text: "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n")},
		{name: "a.CSV", text: wide},
		{name: "a.csv", text: wide[2:], refusal: "--encoding"},
		{name: "a.csv.gz", text: zipped.String()},
		{name: "a.csv.gz", text: zipped.String()[:zipped.Len()-4], refusal: "unexpected EOF"},
		{name: "a.csv", text: "\n,,,\n id ,vector,title,price,,\n\n 1.0 ,[1 2],Café, 2.5,,\n,,,\n"},
		{name: "a.csv", text: strings.ReplaceAll(clean, "\n", "\r"), refusal: "carriage return"},
		{name: "a.csv", text: "id, vector, title\n1, [1 2], Café", refusal: "space after the delimiter"},
		{name: "a.tsv", text: "id\tvector\ttitle\tprice\n1\t[1,2]\tCafé\t2.5"},
		{name: "a.txt", text: clean, Options: Options{Format: "csv"}},
		{name: "a.txt", text: clean, refusal: "--format"},
		{name: "a.csv", text: "id;vector;title;price\n1;[1,2];Café;2.5", refusal: "--delimiter"},
		{name: "a.csv", text: "id;vector;title;price\n1;[1,2];Café;2.5", Options: Options{Delimiter: ";"}},
		{name: "a.csv", text: edit(clean, "é", "\xe9"), refusal: "line 2: the text is not UTF-8"},
		{name: "a.csv", text: edit(clean, "é", "\xe9"), refusal: "not UTF-8", Options: Options{Encoding: "utf-8"}},
		{name: "a.csv", text: "\ufeff" + edit(clean, "é", "\xe9"), refusal: "not UTF-8"},
		{name: "a.csv", text: edit(clean, "é", "\xe9"), Options: Options{Encoding: "windows-1252"}},
		{name: "a.csv", text: edit(clean, "é", "\x81 "), refusal: "line 2 has bytes", Options: Options{Encoding: "shift_jis"}},
		{name: "a.csv", text: edit(wide, "\xe9\x00", "\x3d\xd8"), refusal: "line 2 has bytes"},
		{name: "a.jsonl", text: edit(object, `\u00e9`, "\x81 "), refusal: "line 1 has bytes", Options: Options{Encoding: "shift_jis"}},
		{name: "a.csv", text: "Listings in May,,,\n" + clean, refusal: "must name the columns"},
		{name: "a.csv", text: edit(clean, ",2.5", ""), refusal: "line 2: it has 3 cells"},
		{name: "a.csv", text: edit(clean, "2.5", `"2,5"`), refusal: `"2,5" does not fit`},
		{name: "a.csv", text: edit(clean, "\n1,", "\n1.23457E+11,"), refusal: "may have lost digits"},
		{name: "a.csv", text: edit(clean, "\n1,", "\n9007199254740992.0,"), refusal: "may have lost digits"},
		{name: "a.csv", text: edit(clean, "\n1,", "\n1.000,"), refusal: "thousands"},
		{name: "a.csv", text: edit(clean, "\n1,", "\n,"), refusal: "is null"},
		{name: "a.csv", text: edit(clean, "1, 2", "1 ... 2"), refusal: "shortened"},
		{name: "a.csv", text: edit(clean, "title", "Title"), refusal: "only in case"},
		{name: "a.csv", text: edit(clean, "title", "price"), refusal: "twice"},
		{name: "a.csv", text: edit(clean, "title", ""), refusal: "no name"},
		{name: "a.csv", text: "id,vector,tags\n1,[1 2],['oak']", refusal: "not a JSON array"},
		{name: "a.csv", text: "id,vector,listed\n1,[1 2],01/02/2026", refusal: "ISO 8601"},
		{name: "a.csv", text: "id,vector\n1,\"" + strings.Repeat("x", 2*maxRowText), refusal: "not be closed"},
		{name: "a.jsonl", text: "\ufeff\r\n" + object + "\r\n\r\n"},
		{name: "a.json", text: `{"rows": [` + object + "]}"},
		{name: "a.json", text: "[" + object, refusal: "EOF"},
		{name: "a.json", text: "[" + object + "] [" + object + "]", refusal: "does not end"},
		{name: "a.jsonl", text: object + "\n" + object[:20], refusal: "row 2"},
		{name: "a.jsonl", text: object + "\n7", refusal: "row 2: it is not a JSON object"},
		{name: "a.jsonl", text: edit(object, "note", "price"), refusal: "duplicate"},
		{name: "a.jsonl", text: edit(object, "00e9", "d83d"), refusal: "surrogate"},
		{name: "a.jsonl", text: edit(object, "2.5", `"2.5"`)},
		{name: "a.jsonl", text: edit(object, "2.5", `"2,5"`), refusal: "does not fit"},
		{name: "a.jsonl", text: edit(object, "2.5", `""`), refusal: "does not fit"},
		{name: "a.jsonl", text: edit(object, "1,", `"1e5",`), refusal: "may have lost digits"},
		{name: "a.jsonl", text: edit(object, "[1, 2]", `["1", "x"]`), refusal: "element 1"},
		{name: "a.jsonl", text: "", refusal: "only empty ones"},
		{name: "a.jsonl", text: edit(object, "[1, 2]", "[[1, 2]]"), refusal: "element 0"},
	} {
		got, err := read(&shop, c.Options, record.Options{}, folderOf(t, map[string]string{c.name: c.text}))
		if c.refusal == "" && (err != nil || got != want) || c.refusal != "" && !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%s with %.200q gave %q and %v; want the refusal %q", c.name, c.text, got, err, c.refusal)
		}
	}
}

func TestAQuotedCellKeepsItsLineEndings(t *testing.T) {
	const title = "a\r\n\r\n\"b\"\r\nc\nd\re\r\r\n"
	line := `1,[1 2],"` + strings.ReplaceAll(title, `"`, `""`) + "\"\r\n"
	got, err := read(&shop, Options{}, record.Options{}, folderOf(t, map[string]string{"a.csv": "id,vector,title\r\n" + strings.Repeat(line, 999)}))
	if got+"\n" != strings.Repeat("1 [1 2] | "+title+"\n", 999) || err != nil {
		t.Errorf("got %.80q and %v", got, err)
	}
}

func TestA16BitVectorMayBeAListOfItsBytes(t *testing.T) {
	for _, c := range []struct {
		precision    schema.Precision
		vector, want string
	}{
		{schema.Float16Vector, "\x00\x3c\x00\xc0", "5 [1 -2]"},
		{schema.BFloat16Vector, "\x80\x3f\x00\xc0", "5 [1 -2]"},
		{schema.Float16Vector, "\xff\xff\x00\xc0", "NaN"},
		{schema.Int8Vector, "\x01\x02\x03\x04", "has dimension 2"},
	} {
		const header = "\x93NUMPY\x01\x00\x3c\x00{'descr': '|u1', 'fortran_order': False, 'shape': (1, 4), }\n"
		narrow := shop
		narrow.Precision = c.precision
		folder := folderOf(t, map[string]string{"a.csv": "id\n5", "vector.npy": header + c.vector})
		if got := fmt.Sprint(read(&narrow, Options{}, record.Options{}, folder)); !strings.Contains(got, c.want) {
			t.Errorf("a %v gave %s, want %s", c.precision, got, c.want)
		}
	}
}

func TestFoldersAndArrays(t *testing.T) {
	row := func(key int) string { return fmt.Sprintf(`{"id": %d, "vector": [0, 0]}`, key) }
	vectors := fixture(t, "numpy/vector.npy")
	for want, files := range map[string]map[string]string{
		"2 [0 0]\n10 [0 0]":                {"part-10.json": row(10), "part-2.json": row(2), "part-3.json": "", "_SUCCESS": "", ".part-2.json.crc": "x"},
		"1 [0 0] | 1\n2 [0 0]":             {"a/sold=true/0.json": row(1), "b/sold=" + nullPartition + "/0.json": row(2)},
		"5 [0.5 -1]\n6 [0.25 2]\n7 [3 4]":  {"vector.npy": vectors, "1.csv": "id\n5\n6", "2.csv": "id\n7"},
		"has 3 rows, but the other files":  {"vector.npy": vectors, "1.csv": "id\n5\n6"},
		"has only 3 rows":                  {"vector.npy": vectors, "1.csv": "id\n5\n6\n7\n8"},
		"before any row":                   {"vector.npy": vectors, "1.csv": "id\n5"},
		"cut short":                        {"vector.npy": vectors[:len(vectors)-1], "id.npy": fixture(t, "numpy/id.npy")},
		"more after the array's last row":  {"vector.npy": vectors + vectors, "id.npy": fixture(t, "numpy/id.npy")},
		"header is damaged":                {"vector.npy": vectors[:20]},
		"astype":                           {"title.npy": fixture(t, "objects.npy")},
		"Fortran":                          {"vector.npy": fixture(t, "transposed.npy")},
		"both the column":                  {"1/vector.npy": vectors, "2/vector.npy": vectors},
		"whose files include deleted rows": {"0.json": row(1), "_delta_log/0.json": "{}"},
		"has no data files":                {"_SUCCESS": ""},
	} {
		got, err := read(&shop, Options{}, record.Options{}, folderOf(t, files))
		if got != want && !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
	}
}

func TestATimesUnitIsNeverGuessed(t *testing.T) {
	counted := shop
	counted.Attrs = []schema.Field{shop.Attrs[0], {Name: "listed", Type: schema.Int64, Nullable: true}}
	counted.Dynamic = false
	integers := folderOf(t, map[string]string{"a.csv": "id,vector,listed\n1,[1 2],20574"})
	for unit, want := range map[time.Duration][2]string{
		0:                {"--time-unit", "--time-unit"},
		24 * time.Hour:   {"| 20574\n", "2026-05-01T00:00:00Z"},
		time.Second:      {"| 1777627800\n", "1970-01-01T05:42:54Z"},
		time.Microsecond: {"| 1777627800000000\n", "1970-01-01T00:00:00.020574Z"},
	} {
		conversion := record.Options{TimeUnit: record.TimeUnit(unit)}
		if got := fmt.Sprint(read(&counted, Options{}, conversion, "testdata/numpy")); !strings.Contains(got, want[0]) {
			t.Errorf("times counted in %v gave %s", unit, got)
		}
		if got := fmt.Sprint(read(&shop, Options{}, conversion, integers)); !strings.Contains(got, want[1]) {
			t.Errorf("a count of %v gave %s", unit, got)
		}
	}
}

func TestAnInferredSchemaHoldsEveryRow(t *testing.T) {
	const typed = "id:Int64 vector:2 title:VarChar price:Double tags:Array listed:Timestamptz seller:JSON category:VarChar"
	file := func(name, text string) string { return folderOf(t, map[string]string{name: text}) }
	two := file("a.jsonl", `{"sku": "a", "photo": [0.5], "text": [1.0, 2.0]}`)
	for _, c := range []struct {
		path, want string
		record.Choices
	}{
		{path: "testdata/pandas.parquet", want: typed},
		{path: "testdata/spark", want: typed},
		{path: "testdata/pandas.jsonl", want: strings.Replace(typed, "Timestamptz", "VarChar", 1)},
		{path: "testdata/numpy", want: "id:Int64 vector:2 listed:Timestamptz title:VarChar"},
		{
			path: file("a.csv", "id,v,zip,n,x,ok,big,unit price,true\n007,[0.5],10001,1,1,True,9007199254740993,1,1\n8,[1],01234,,2.5,false,0.5,1,1"),
			want: "id:VarChar v:1 zip:VarChar n:Int64 x:Double ok:Bool big:VarChar",
		},
		{
			path: file("a.jsonl", `{"id": 1, "v": [0.5], "sizes": [40], "mixed": 1} {"id": 2, "v": [1], "sizes": [41], "mixed": "a", "late": [1, null]}`),
			want: "id:Int64 v:1 sizes:Array late:JSON",
		},
		{path: two, want: "name one with --vector"},
		{path: two, want: "--key", Choices: record.Choices{Vector: "text"}},
		{path: two, want: "sku:VarChar text:2 photo:Array", Choices: record.Choices{Vector: "text", Key: "sku"}},
		{path: two, want: "id:Int64 text:2 sku:VarChar photo:Array", Choices: record.Choices{Vector: "text", AutoID: true}},
	} {
		d, err := Open([]string{c.path}, Options{})
		if err != nil {
			t.Fatal(err)
		}
		s, err := record.Infer(sourceOf(d), c.Choices)
		if err != nil && strings.Contains(err.Error(), c.want) {
			continue
		}
		got := fmt.Sprintf("%s:%v %s:%d", s.Key.Name, s.Key.Type, s.Vector, s.Dim)
		for _, f := range s.Attrs {
			got += fmt.Sprintf(" %s:%v", f.Name, f.Type)
		}
		if err == nil {
			s.Attrs = append(s.Attrs, shop.Attrs[shop.DynamicAttr()])
			_, err = read(&s, Options{}, record.Options{WithoutKeys: c.AutoID}, c.path)
		}
		if got != c.want || err != nil {
			t.Errorf("%s gave %q and %v, want %q", c.path, got, err, c.want)
		}
	}
}
