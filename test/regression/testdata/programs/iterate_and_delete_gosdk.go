//go:build ignore

// Iterates over collection c with the Go SDK, and takes down the last key of the first page. It prints each key, and any error.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	sdk "github.com/milvus-io/milvus/client/v2/milvusclient"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	c := must(sdk.New(ctx, &sdk.ClientConfig{Address: os.Args[1]}))
	pages, err := c.QueryIterator(ctx, sdk.NewQueryIteratorOption("c").WithBatchSize(must(strconv.Atoi(os.Args[2]))))
	for first := true; err == nil; first = false {
		var page sdk.ResultSet
		page, err = pages.Next(ctx)
		for i := range page.ResultCount {
			key := must(page.GetColumn("id").GetAsString(i))
			fmt.Println(key)
			if first && i == page.ResultCount-1 {
				must(c.Delete(ctx, sdk.NewDeleteOption("c").WithExpr(fmt.Sprintf("id == %q", key))))
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		fmt.Println(err)
	}
}
