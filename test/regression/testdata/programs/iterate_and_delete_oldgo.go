//go:build ignore

// Iterates over collection c with Go SDK 2.4, and takes down the last key of the first page. It prints each key, and any error.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	sdk "github.com/milvus-io/milvus-sdk-go/v2/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	c := must(sdk.NewClient(ctx, sdk.Config{Address: os.Args[1]}))
	pages, err := c.QueryIterator(ctx, sdk.NewQueryIteratorOption("c").WithBatchSize(must(strconv.Atoi(os.Args[2]))))
	for first := true; err == nil; first = false {
		var page sdk.ResultSet
		page, err = pages.Next(ctx)
		for i := range page.Len() {
			key := must(page.GetColumn("id").GetAsString(i))
			fmt.Println(key)
			if first && i == page.Len()-1 {
				must(0, c.Delete(ctx, "c", "", fmt.Sprintf("id == %q", key)))
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		fmt.Println(err)
	}
}
