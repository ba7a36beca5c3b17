//go:build ignore

// Makes one call of test_every_client.py for each line of JSON, and answers with a line of JSON. It is built with one client's file.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"time"
)

type ask struct {
	Op, Name, Where, Level string
	Keys                   []int64
	Rows                   []map[string]json.RawMessage
}

type record = map[string]any

// A search has both vectors, so the hits for origin begin in the middle of each column.
var far, origin = []float32{99, 0, 0, 0}, []float32{0, 0, 0, 0}

// failed tells an error that a client returned from a panic inside it.
type failed struct{ error }

func must[T any](v T, err error) T {
	if err != nil {
		panic(failed{err})
	}
	return v
}

func each[A, B any](values []A, convert func(A) B) []B {
	converted := []B{}
	for _, v := range values {
		converted = append(converted, convert(v))
	}
	return converted
}

// notNull keeps an empty array from being printed as null.
func notNull(v any) any {
	if list := reflect.ValueOf(v); list.Kind() == reflect.Slice && list.IsNil() {
		return []any{}
	}
	return v
}

// valuesOf returns a field's values that are not null, and which rows have one.
func valuesOf[T any](a ask, field string) (values []T, valid []bool) {
	for _, row := range a.Rows {
		var v *T
		must(0, json.Unmarshal(row[field], &v))
		if valid = append(valid, v != nil); v != nil {
			values = append(values, *v)
		}
	}
	return values, valid
}

func answer(a ask) (reply record) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	defer func() {
		switch p := recover().(type) {
		case nil:
		case failed:
			reply = record{"error": p.Error()}
		default:
			reply = record{"error": fmt.Sprint("panic: ", p)}
		}
	}()
	return record{"result": call(ctx, a)}
}

func main() {
	connect(os.Args[1])
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for a := (ask{}); in.Decode(&a) == nil; a = (ask{}) {
		must(0, out.Encode(answer(a)))
	}
}
