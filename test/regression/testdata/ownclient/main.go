// Command ownclient makes one call with Tidewater's own Go client for each line of its input: VERB [KEY or FILTER].
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/client"
)

func main() {
	c, err := client.Dial(os.Args[1:]...)
	if err != nil {
		panic(err)
	}
	listings, err := client.Open[int64](context.Background(), c, "c")
	fmt.Println(err)
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		verb, arg, _ := strings.Cut(in.Text(), " ")
		key, _ := strconv.ParseInt(arg, 10, 64)
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		switch verb {
		case "insert":
			_, err = listings.Insert(ctx, client.Row[int64]{Key: key, Vector: []float32{1, 1, 0, 0}})
		case "delete":
			_, err = listings.Delete(ctx, key)
		case "deletewhere":
			_, err = listings.DeleteWhere(ctx, arg)
		case "get":
			_, err = listings.Get(ctx, []int64{key}, client.Options{})
		case "restart":
			c, _ = client.Dial(os.Args[1:]...)
			listings, err = client.Open[int64](ctx, c, "c")
		case "drop":
			err = c.Drop(ctx, "c")
		}
		cancel()
		fmt.Println(err)
	}
}
