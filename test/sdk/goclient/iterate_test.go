package goclient

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	milvus "github.com/milvus-io/milvus/client/v2/milvusclient"
)

// TestIteratorDriver iterates over a collection for the promise check. It prints each page,
// and then waits for a line of input.
func TestIteratorDriver(t *testing.T) {
	if !*drive {
		t.Skip("it takes its orders from the promise check")
	}
	client, _ := connect(t)
	options := milvus.NewQueryIteratorOption(os.Getenv("TIDEWATER_COLLECTION")).WithBatchSize(50)
	pages := must(client.QueryIterator(t.Context(), options))
	for lines := bufio.NewScanner(os.Stdin); ; lines.Scan() {
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		page, err := pages.Next(ctx)
		cancel()
		switch {
		case errors.Is(err, io.EOF):
			fmt.Println("end: ok")
			return
		case err != nil:
			fmt.Printf("end: %q\n", err)
			return
		}
		fmt.Printf("page: %s\n", must(json.Marshal(values(page.GetColumn("id")))))
	}
}
