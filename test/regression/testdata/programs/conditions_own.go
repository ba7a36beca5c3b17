//go:build ignore

// Makes one call of Tidewater's Go client for each line of JSON, and answers with a line of JSON.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"time"

	"github.com/parcelbright/tidewater/client"
)

type ask struct {
	Op, Name, Filter string
	Key, Version     int64
}

var read client.Result[int64]

func call(ctx context.Context, c *client.Client, a ask) (any, error) {
	listings, err := client.Open[int64](ctx, c, a.Name)
	if err != nil {
		return nil, err
	}
	switch a.Op {
	case "read":
		read, err = listings.Get(ctx, []int64{a.Key}, client.Options{Level: client.Strong, Fields: []string{"*"}})
		return len(read.Hits), err
	case "insert_if_unchanged":
		return listings.InsertIfUnchanged(ctx, read.Snapshot, read.Hits[0].Row)
	case "delete_if_unchanged":
		return listings.DeleteIfUnchanged(ctx, read.Snapshot, read.Hits[0].Key)
	case "delete_versioned":
		return listings.DeleteVersioned(ctx, client.Version{Field: "version", Value: a.Version}, a.Key)
	case "insert_new":
		keys, _, err := listings.InsertNew(ctx, client.Row[int64]{Vector: []float32{1, 1, 0, 0}})
		return keys, err
	case "delete_where":
		return listings.DeleteWhere(ctx, a.Filter)
	case "truncate":
		return true, c.Truncate(ctx, a.Name)
	}
	return nil, errors.New("no such op")
}

func main() {
	c, err := client.Dial(os.Args[1:]...)
	if err != nil {
		log.Fatal(err)
	}
	in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for a := (ask{}); in.Decode(&a) == nil; a = (ask{}) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		if result, err := call(ctx, c, a); err != nil {
			out.Encode(map[string]any{"error": err.Error()})
		} else {
			out.Encode(map[string]any{"result": result})
		}
		cancel()
	}
}
