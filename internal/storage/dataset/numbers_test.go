package dataset

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/data/record"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Bug 1022.
func TestAQuotedNumberFillsAFieldOfNumbersAndOtherwiseStaysText(t *testing.T) {
	s := shop
	s.Attrs = append([]schema.Field{{Name: "sizes", Type: schema.Array, Element: schema.Int64, MaxCapacity: 9}}, shop.Attrs...)
	const want = `9007199254740993 [0.5 -1] | [40 41] | 007 | 2.5 | [1.0] | 1970-01-01T00:01:00Z | "7" | 1 | {"code":"12"}`
	folder := folderOf(t, map[string]string{
		"a.jsonl": `{"id": "9007199254740993", "vector": ["0.5", -1], "sizes": ["40", 41], "title": "007", "price": "2.5", "tags": ["1.0"],
			"listed": "60", "seller": "7", "sold": "true", "code": "12"}`,
		"a.csv": "id,vector,sizes,title,price,tags,listed,seller,sold,code\n" +
			`"9007199254740993","[""0.5"", ""-1""]","[""40"", 41]",007,2.5,"[""1.0""]",60,"""7""",true,12`,
	})
	type texts struct {
		ID     string   `parquet:"id"`
		Vector []string `parquet:"vector,list"`
		Sizes  []string `parquet:"sizes,list"`
		Title  string   `parquet:"title"`
		Price  string   `parquet:"price"`
		Tags   []string `parquet:"tags,list"`
		Listed string   `parquet:"listed"`
		Seller string   `parquet:"seller"`
		Sold   string   `parquet:"sold"`
		Code   string   `parquet:"code"`
	}
	row := texts{"9007199254740993", []string{"0.5", "-1"}, []string{"40", "41"}, "007", "2.5", []string{"1.0"}, "60", `"7"`, "true", "12"}
	if err := parquet.WriteFile(filepath.Join(folder, "a.parquet"), []texts{row}); err != nil {
		t.Fatal(err)
	}
	var seconds record.Options
	if err := seconds.TimeUnit.Set("s"); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"a.jsonl", "a.csv", "a.parquet"} {
		if got, err := read(&s, Options{}, seconds, filepath.Join(folder, name)); got != want || err != nil {
			t.Errorf("%s gave %v and\n%s\nwant\n%s", name, err, got, want)
		}
	}
}

func TestInferringTakesWholeKeysAndNamesTheCellThatMakesAColumnText(t *testing.T) {
	for _, c := range []struct{ name, text, want string }{
		{"a.csv", "id,v,price,title\n1.0,[0.5],1.5,7\n2.0,[1],n/a,oak\n3,[1],2,elm", "price 2 n/a; Int64"},
		{"a.jsonl", `{"id": 1.0, "v": [0.5], "codes": ["0.5"]}`, "Int64"},
		{"a.jsonl", `{"id": "1", "v": [0.5]}`, "VarChar"},
		{"a.csv", "id,v\n1.0,[0.5]\n1.5,[1]", "cannot be the key"},
		{"a.csv", "id,v\n9007199254740992.0,[0.5]", "cannot be the key"},
	} {
		d, err := Open([]string{folderOf(t, map[string]string{c.name: c.text})}, Options{})
		if err != nil {
			t.Fatal(err)
		}
		var got string
		s, err := record.Infer(sourceOf(d), record.Choices{MadeText: func(column string, row int, cell string) {
			got += fmt.Sprintf("%s %d %s; ", column, row, cell)
		}})
		got += s.Key.Type.String()
		if err == nil && got != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gave %q and %v, want %q", c.text, got, err, c.want)
		}
	}
}

func TestAFileOfNoBytesIsRefusedUnlessItIsOnePartInAFolder(t *testing.T) {
	folder := folderOf(t, map[string]string{"part-1.jsonl": "", "part-2.jsonl": `{"id": 1, "vector": [1, 2]}`})
	if _, err := read(&shop, Options{}, record.Options{}, filepath.Join(folder, "part-1.jsonl")); !strings.Contains(fmt.Sprint(err), "has no bytes") {
		t.Errorf("the empty file gave %v", err)
	}
	if got, err := read(&shop, Options{}, record.Options{}, folder); got != "1 [1 2]" || err != nil {
		t.Errorf("the folder gave %q and %v", got, err)
	}
}
