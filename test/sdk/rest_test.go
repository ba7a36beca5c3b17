package sdk_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// testREST sends testdata/rest.txt through curl, to each gateway in turn.
func testREST(t *testing.T, gateways []string, scheme string, options ...string) {
	story, err := os.ReadFile("testdata/rest.txt")
	if err != nil {
		t.Fatal(err)
	}
	for i, step := range regexp.MustCompile(`(?m)^(\w+/\w+) (.*)\n(.*\n)`).FindAllStringSubmatch(string(story), -1) {
		route, request, want := step[1], step[2], step[3]
		url := scheme + "://" + gateways[i%len(gateways)] + "/v2/vectordb/" + route
		got := run(t, gateways, "curl", append(options, "-sS", "--noproxy", "*", url, "-d", request)...)
		if !regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(want), `\.\.\.`, ".*") + "$").MatchString(got) {
			t.Fatalf("%s %s\n got %swant %s", route, request, got, want)
		}
	}
}

// testCurlExample runs the examples in the documents, whose comments are their output.
func testCurlExample(t *testing.T, gateways []string) {
	for _, document := range []string{"docs/compatibility.md", "docs/guide/bans.md"} {
		example, want := documented(t, document, "sh", `(?m)^# (.*\n)`)
		if got := run(t, gateways, "sh", "-ec", strings.ReplaceAll(example, "127.0.0.1:19530", gateways[0])); got != want {
			t.Errorf("the example prints\n%s\nbut its comments say\n%s", got, want)
		}
	}
}

// testRESTUnderLoad has many clients write through one gateway and read through
// another: a Strong search finds each new row, and a Bounded one no deleted row.
func testRESTUnderLoad(t *testing.T, gateways []string) {
	const clients, rounds = 16, 25
	web := http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: clients}}
	defer web.CloseIdleConnections()
	call := func(gateway int, route, options, want string) error {
		url := "http://" + gateways[gateway%len(gateways)] + "/v2/vectordb/" + route
		response, err := web.Post(url, "application/json", strings.NewReader(`{"collectionName": "rest_load", `+options+`}`))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if got, _ := io.ReadAll(response.Body); !strings.Contains(string(got), want) {
			return fmt.Errorf("%s %s: got %s, want %s", route, options, got, want)
		}
		return nil
	}
	if err := call(0, "collections/create", `"dimension": 1, "metricType": "L2"`, `"code":0`); err != nil {
		t.Fatal(err)
	}
	var group errgroup.Group
	group.SetLimit(clients)
	for id := range clients * rounds {
		search := fmt.Sprintf(`"data": [[%d]], "filter": "id == %[1]d", "consistencyLevel": `, id)
		group.Go(func() error {
			return errors.Join(
				call(id, "entities/insert", fmt.Sprintf(`"data": {"id": %d, "vector": [%[1]d]}`, id), `"insertCount":1`),
				call(id+1, "entities/search", search+`"Strong"`, `"topks":[1]`),
				call(id, "entities/delete", fmt.Sprintf(`"filter": "id == %d"`, id), `"deleteCount":1`),
				call(id+1, "entities/search", search+`"Bounded"`, `"topks":[0]`))
		})
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}
