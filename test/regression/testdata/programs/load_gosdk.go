//go:build ignore

// Calls through one client of the Go SDK 2.6 at a steady rate. Every twentieth call is a takedown.
// It prints a line when it begins, and then a line of JSON with what became of the calls of each second.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/milvus-io/milvus/client/v2/column"
	"github.com/milvus-io/milvus/client/v2/entity"
	sdk "github.com/milvus-io/milvus/client/v2/milvusclient"
)

type second struct{ Done, Deleted, Failed, SlowestMs, SlowestDeleteMs int }

func vector() []float32 {
	v := make([]float32, 128)
	for i := range v {
		v[i] = rand.Float32()
	}
	return v
}

// reprice gives new prices to ten neighbouring keys, by an edit.
func reprice(first int) sdk.UpsertOption {
	var keys, prices []int64
	for i := range 10 {
		keys, prices = append(keys, int64(first+i)), append(prices, rand.Int64N(1000))
	}
	return sdk.NewColumnBasedInsertOption("c", column.NewColumnInt64("id", keys), column.NewColumnInt64("price", prices)).WithPartialUpdate(true)
}

func main() {
	rate, seconds := flag.Int("rate", 1000, "calls a second"), flag.Int("seconds", 20, "")
	op, rows := flag.String("op", "search", "search or edit"), flag.Int("rows", 0, "that the collection has")
	burst := flag.Int("burst", 0, "calls that are made at once, as the second second begins")
	flag.Parse()
	c, err := sdk.New(context.Background(), &sdk.ClientConfig{Address: flag.Arg(0)})
	if err != nil {
		log.Fatal(err)
	}
	var mu sync.Mutex
	var calls sync.WaitGroup
	series, reasons := make([]second, *seconds), map[string]int{}
	call := func(n, at int) {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		began, count, slowest := time.Now(), &series[at].Done, &series[at].SlowestMs
		var err error
		switch {
		case n%20 == 0:
			_, err = c.Delete(ctx, sdk.NewDeleteOption("c").WithInt64IDs("id", []int64{int64(*rows + n)}))
			count, slowest = &series[at].Deleted, &series[at].SlowestDeleteMs
		case *op == "search":
			_, err = c.Search(ctx, sdk.NewSearchOption("c", 10, []entity.Vector{entity.FloatVector(vector())}).WithOutputFields("title"))
		default:
			_, err = c.Upsert(ctx, reprice(n*10%*rows))
		}
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			count = &series[at].Failed
			reasons[fmt.Sprintf("%.130s", err)]++
		}
		*count++
		*slowest = max(*slowest, int(time.Since(began).Milliseconds()))
	}
	fmt.Println("begun")
	start := time.Now()
	for n := range *rate * *seconds {
		time.Sleep(time.Until(start.Add(time.Duration(n) * time.Second / time.Duration(*rate))))
		calls.Go(func() { call(n, n / *rate) })
		for i := 0; n == *rate && i < *burst; i++ {
			calls.Go(func() { call(*rate**seconds+i, 1) })
		}
	}
	calls.Wait()
	json.NewEncoder(os.Stdout).Encode(map[string]any{"series": series, "reasons": reasons})
}
