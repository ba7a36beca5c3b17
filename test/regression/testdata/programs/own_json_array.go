//go:build ignore

// Writes [42] to both fields of a row of collection c, as a json.RawMessage or as a named type, and prints the error.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/parcelbright/tidewater/client"
)

// jsonText is the kind of type in which SQL libraries hold a JSON column.
type jsonText json.RawMessage

func (t jsonText) MarshalJSON() ([]byte, error) { return t, nil }

func main() {
	dialled, err := client.Dial(os.Args[1])
	if err != nil {
		panic(err)
	}
	c, err := client.Open[int64](context.Background(), dialled, "c")
	if err != nil {
		panic(err)
	}
	value := map[string]any{"named": jsonText("[42]"), "raw": json.RawMessage("[42]")}[os.Args[2]]
	_, err = c.Insert(context.Background(), client.Row[int64]{Key: 1, Vector: []float32{1, 0, 0, 0}, Fields: map[string]any{"sizes": value, "info": value}})
	fmt.Println(err)
}
