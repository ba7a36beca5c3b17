package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/parcelbright/tidewater/client"
)

// This needs a cluster, such as the one that "tidewater up" starts.
func Example() {
	ctx := context.Background()
	c, err := client.Dial("127.0.0.1:19530", "127.0.0.1:19531")
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	listings, err := client.Create[int64](ctx, c, client.Spec{Name: "listings", Dim: 2})
	if err != nil {
		log.Fatal(err)
	}
	if _, err := listings.Insert(ctx,
		client.Row[int64]{Key: 1, Vector: []float32{1, 0}, Fields: map[string]any{"title": "red bicycle"}},
		client.Row[int64]{Key: 2, Vector: []float32{0, 1}, Fields: map[string]any{"title": "oak table"}},
	); err != nil {
		log.Fatal(err)
	}

	switch _, err := listings.Delete(ctx, 1); {
	case errors.Is(err, client.ErrRefused):
		log.Fatal("the listing is still up: ", err)
	case errors.Is(err, client.ErrUnknown):
		log.Fatal("the listing may still be up; delete it again: ", err)
	}

	// The default level is Session, so this sees both of the writes above.
	found, err := listings.Search(ctx, []float32{1, 0}, 10, client.Options{Fields: []string{"title"}})
	if err != nil {
		log.Fatal(err)
	}
	for _, hit := range found.Hits {
		fmt.Println(hit.Key, hit.Fields["title"], hit.Score)
	}
}
